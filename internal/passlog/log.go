// Package passlog is a host's log of the passes that have left their rings while they still waited on its disk, for a reader or
// for a number. It does no I/O: each change adds frames to Unwritten, and Replay reads them again.
//
// A pass has one Record, under its Key. Whatever happens to the pass is a later write under that Key. The log is kept beside the rings,
// apart from the disk, so that it can tell what an old or empty disk lacks: losses are the gaps between the two, and no sum is stored.
package passlog

import (
	"fmt"
	"maps"
	"strconv"
	"strings"

	"lull.example/lull/internal/hitlog"
)

// A Key names a pass for good: by its process's incarnation, and its number in that process's ring.
type Key struct{ Incarnation, Number uint64 }

// ID is the id under which the pass is listed.
func (k Key) ID() string { return fmt.Sprintf("%012x-%d", k.Incarnation, k.Number) }

// KeyOf is the reverse of ID. It returns the zero Key, which no pass has, for any other text.
func KeyOf(id string) Key {
	process, place, _ := strings.Cut(id, "-")
	incarnation, badProcess := strconv.ParseUint(process, 16, 64)
	number, badPlace := strconv.ParseUint(place, 10, 64)
	if badProcess != nil || badPlace != nil {
		return Key{}
	}
	return Key{incarnation, number}
}

// A State says where a pass is. Frames hold these numbers.
type State uint8

const (
	// Ended is for a pass that is no hit, or that the coordinator has. Its Record is dropped, unless it has Marks.
	Ended State = iota
	// Waiting is for one in a queue on the disk.
	Waiting
	// Logged is for a hit in the disk's log of hits.
	Logged
)

// Marks qualify a State. Frames hold these bits.
type Marks uint8

const (
	// Unsure says that the coordinator may have listed the pass, though this log has not heard of that.
	Unsure Marks = 1 << iota
	// Missing says that the present disk lacks the pass.
	Missing
	// Overtaken says that its count went on while it was Missing, so it may have lost its turn.
	Overtaken
)

// A Write is the range of writes to the log of hits that a pass was among.
type Write struct {
	Run         hitlog.Run
	First, Last uint64
}

// A Record is all that the log knows of a pass.
type Record struct {
	Breakpoint int
	State      State
	Marks      Marks
	Write      Write // if it is Logged
}

// A Gap is some passes of a breakpoint that count as lost. IsUnsure says that some of them may be listed all the same.
type Gap struct {
	Breakpoint int
	IsUnsure   bool
}

func (r Record) gap() (_ Gap, isLost bool) {
	return Gap{r.Breakpoint, r.Marks&Missing == 0 || r.Marks&Unsure != 0}, r.Marks&(Missing|Overtaken) != 0
}

func (r Record) mayBeOvertaken() bool {
	return r.State == Waiting && r.Marks&(Missing|Overtaken) == Missing
}

// A Log is for one goroutine at a time.
type Log struct {
	records map[Key]Record
	frames  framer

	// These are derived from the records.
	gaps          map[Gap]int
	logged        map[Key]bool
	notOvertaken  map[int]int     // by breakpoint, see mayBeOvertaken
	knownToBeHere hitlog.Versions // writes that the disk has, whatever an exchange that began before them says
}

func newLog() *Log {
	return &Log{records: map[Key]Record{}, gaps: map[Gap]int{}, logged: map[Key]bool{}, notOvertaken: map[int]int{}, knownToBeHere: hitlog.Versions{}}
}

func add[K comparable](sums map[K]int, key K, change int) {
	if sums[key] += change; sums[key] == 0 {
		delete(sums, key)
	}
}

func (l *Log) count(r Record, sign int) {
	if gap, isLost := r.gap(); isLost {
		add(l.gaps, gap, sign)
	}
	if r.mayBeOvertaken() {
		add(l.notOvertaken, r.Breakpoint, sign)
	}
}

// set makes a record the pass's latest.
func (l *Log) set(key Key, next Record) {
	l.count(l.records[key], -1)
	l.count(next, +1)
	if delete(l.logged, key); next.State == Logged {
		l.logged[key] = true
	}
	if l.records[key] = next; next.State == Ended && next.Marks == 0 {
		delete(l.records, key)
	}
}

// write is set for a change that must be stored.
func (l *Log) write(key Key, next Record) {
	if next != l.records[key] {
		l.set(key, next)
		l.frames.add(key, next)
	}
}

// Has reports whether the log answers for a pass, so that its entry in a ring is only a leftover.
func (l *Log) Has(key Key) bool {
	_, has := l.records[key]
	return has
}

// Waits reports whether a pass is Waiting.
func (l *Log) Waits(key Key) bool { return l.records[key].State == Waiting }

// Len is the number of records.
func (l *Log) Len() int { return len(l.records) }

// Gaps counts the passes that are lost, as far as is known now.
func (l *Log) Gaps() map[Gap]int { return maps.Clone(l.gaps) }

// Wait takes up a pass that waits on the disk. Store it before the pass leaves its ring.
func (l *Log) Wait(key Key, breakpoint int, marks Marks) {
	if !l.Has(key) {
		l.write(key, Record{Breakpoint: breakpoint, State: Waiting, Marks: marks})
	}
}

// Offer says that a pass is about to be sent for its number. Store it first, since the coordinator lists a hit as it numbers it.
func (l *Log) Offer(key Key) {
	if r := l.records[key]; r.State == Waiting {
		r.Marks |= Unsure
		l.write(key, r)
	}
}

// Log says that a pass which has waited is a hit in the disk's log. The coordinator is not known to have it.
func (l *Log) Log(key Key, breakpoint int, write Write) {
	l.knownToBeHere[write.Run] = max(l.knownToBeHere[write.Run], write.Last)
	l.write(key, Record{breakpoint, Logged, l.records[key].Marks &^ Missing, write})
}

// End says that a pass needs the disk no more. Store it before the disk drops the pass, or a kill would leave a false gap.
func (l *Log) End(key Key) {
	if r := l.records[key]; r.Marks&Overtaken != 0 {
		l.write(key, Record{Breakpoint: r.Breakpoint, Marks: Overtaken})
	} else {
		l.write(key, Record{})
	}
}

// Overtake says that a breakpoint's count is about to go on without its missing passes.
func (l *Log) Overtake(breakpoint int) {
	if l.notOvertaken[breakpoint] == 0 {
		return
	}
	for _, key := range sortedKeys(l.records) {
		if r := l.records[key]; r.Breakpoint == breakpoint && r.mayBeOvertaken() {
			r.Marks |= Overtaken
			l.write(key, r)
		}
	}
}

// Recover compares the log with the disk on which an agent starts. Find returns Ended for a pass that the disk lacks.
func (l *Log) Recover(find func(Key) (State, hitlog.Stamp)) {
	for _, key := range sortedKeys(l.records) {
		r := l.records[key]
		if r.State == Ended {
			continue
		}
		switch state, at := find(key); {
		case state == Logged:
			l.Log(key, r.Breakpoint, Write{at.Run, at.Number, at.Number})
		case state == Waiting && r.State == Logged: // the disk is from before that
			l.write(key, Record{Breakpoint: r.Breakpoint, State: Waiting, Marks: r.Marks&^Missing | Unsure})
		case state == Waiting:
			r.Marks &^= Missing
			l.write(key, r)
		case r.State == Waiting: // a Logged one may be with the coordinator, which Compare finds out
			r.Marks |= Missing
			l.write(key, r)
		}
	}
}

// Compare takes the writes that the disk and the coordinator had in one exchange.
func (l *Log) Compare(here, there hitlog.Versions) {
	for _, key := range sortedKeys(l.logged) {
		r := l.records[key]
		switch run := r.Write.Run; {
		case there[run] >= r.Write.Last:
			l.End(key)
			continue
		case max(here[run], l.knownToBeHere[run]) >= r.Write.Last:
			r.Marks &^= Missing
		case there[run] >= r.Write.First:
			r.Marks |= Missing | Unsure
		default:
			r.Marks |= Missing
		}
		l.write(key, r)
	}
}
