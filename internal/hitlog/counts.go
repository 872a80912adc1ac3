package hitlog

import (
	"slices"
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// Tallies has each breakpoint's Tally, at its id.
var Tallies = store.Log[Tally]("tallies")

// byCounter has, for each breakpoint, how many hits each counter has numbered.
var byCounter = store.Logs[int]("hits-by-counter")

// HitsOf counts the hits that one of a breakpoint's counters has numbered.
func HitsOf(tx *store.Tx, breakpoint int, epoch uint64) int {
	return byCounter.At(tx, strconv.Itoa(breakpoint), epoch)
}

// closedCounters has, for each breakpoint and each counter whose host has left, the most hits that the breakpoint may have.
var closedCounters = store.Logs[uint64]("closed-counters")

// CloseCounters says that later passes take the places of whatever hits of some counters are not in the log.
func CloseCounters(tx *store.Tx, breakpoint int, epochs []uint64, most uint64) {
	for _, epoch := range epochs {
		closedCounters.Put(tx, strconv.Itoa(breakpoint), epoch, most)
	}
}

// DropSurplus makes Unmet the new hits of closed counters for which their breakpoints have no place left. It returns the others.
func (l *Log) DropSurplus(tx *store.Tx, host string, added []Record) []Record {
	var surplus []Record
	dropped := map[int]int{}
	for i, record := range slices.Backward(added) {
		if record.Epoch == 0 || record.Verdict != Met {
			continue
		}
		most := closedCounters.At(tx, strconv.Itoa(record.Breakpoint), record.Epoch)
		if most == 0 {
			continue
		}
		if tally, _ := Tallies.Get(tx, uint64(record.Breakpoint)); uint64(tally.Hits-dropped[record.Breakpoint]) > most {
			dropped[record.Breakpoint]++
			surplus = append(surplus, Record{Hit: record.Hit, Judgement: Judgement{Verdict: Unmet}})
			added = slices.Delete(added, i, i+1)
		}
	}
	if len(surplus) > 0 {
		l.Add(tx, host, surplus...)
	}
	return added
}

type counter struct {
	breakpoint int
	epoch      uint64
}

// A Tally counts what happened at one breakpoint, hits that have since been dropped included.
type Tally struct {
	Passes   int `json:"passes"`             // that have reached the log
	Numbered int `json:"numbered,omitempty"` // the highest number that a pass was given
	Hits     int `json:"hits"`
	Skipped  int `json:"skipped"`
	// LetGo is how many of the hits were.
	LetGo int `json:"let_go,omitempty"`
	// Undecided passes are in none of the other counts.
	Undecided int `json:"undecided,omitempty"`
}

// add counts a record once more, or once less.
func (t *Tally) add(record *Record, times int) {
	if record.Kind == api.HitUndecided {
		t.Undecided += times
		return
	}
	t.Passes += times
	t.Numbered = max(t.Numbered, record.Pass)
	if record.Verdict != Unmet {
		t.Hits += times
		t.LetGo += times * count(record.LetGo)
		t.Skipped += times * count(record.Skipped)
	}
}

// A Verdict says whether a pass met its breakpoint's hit count.
type Verdict uint8

// A pass that is Unmet is never listed.
const (
	Undecided Verdict = iota
	Met
	Unmet
)

// A Judgement is a pass's verdict, and the number that it follows from.
type Judgement struct {
	Verdict Verdict `json:"verdict,omitempty"`
	Pass    int     `json:"pass,omitempty"` // in the fleet-wide count; 0 in files of format 1, or if not known
	// Epoch names the counter that numbered a hit.
	Epoch uint64 `json:"epoch,omitempty"`
	// Waits is set while there is no verdict.
	Waits Place `json:"waits,omitzero"`
}

// A Place is where a pass stands in its host's own count.
type Place struct {
	Key   uint64 `json:"key"`
	Times int    `json:"times,omitempty"`
	Epoch uint64 `json:"epoch"`
	Pass  uint64 `json:"pass"`
}

// AwaitsVerdict reports whether the record is a pass that is not yet known to be a hit.
func (r *Record) AwaitsVerdict() bool {
	return r.HitCondition != "" && r.Verdict == Undecided && !r.Uncounted
}

// GiveUpVerdict makes a pass that awaits one a hit, which says so. A copy with a verdict still replaces it.
func (r *Record) GiveUpVerdict() {
	if r.AwaitsVerdict() {
		r.Uncounted, r.Note = true, "it is not known whether this pass met the hit count "+r.HitCondition
	}
}
