package inspect

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/logformat"
)

// logpoints has messages that a subject's stub reads, each with a stop at the same place. A reader reads them there too.
type logpoints struct {
	*subject
	messages map[uint32]string
}

// armLog returns why the message takes the slow path, or "".
func (x logpoints) armLog(location, message string) (whySlow string) {
	found := must.Get(x.ResolveLog(location, "", message))
	if found.WhySlow != "" {
		return found.WhySlow
	}
	x.ids++
	x.messages[x.ids] = message
	must.Succeed(x.t, x.traps.Arm(trap.Breakpoint{ID: x.ids, Places: found.Places, Mode: trap.Capture, Whole: true}))
	return ""
}

// nextUntilExit is next for a program that may print anything, or nothing.
func (x logpoints) nextUntilExit() (trap.Hit, bool) {
	for {
		bell := x.page.Bell()
		if hits := x.fresh(); len(hits) > 0 {
			x.queue = hits[1:]
			return hits[0], true
		}
		select {
		case _, isOpen := <-x.out:
			if !isOpen {
				return trap.Hit{}, false
			}
		default:
			x.freeClock()
			x.page.WaitBell(bell, time.Millisecond)
		}
	}
}

// compare takes the stop of a pass. It returns the messages that the stub has read, and those for which it has parked.
func (x logpoints) compare(stop trap.Hit) (read, parked []string) {
	x.freeze()
	hits := x.queue
	for _, hit := range hits {
		message := x.messages[hit.Breakpoint]
		note, isNoted := x.traps.AppendNote(nil, hit)
		if !isNoted {
			parked = append(parked, message)
			continue
		}
		got, goroutine, err := must.Get(logformat.Parse(x.traps.Format(note.Format))).Write(note.Values)
		want := must.Get(x.Log(stop, message))
		describe := func(m logformat.Message) string { return fmt.Sprintln(m.Text(), m.Inferred, m.Fills) }
		if err != nil || describe(got) != describe(want) {
			x.t.Errorf("%s at %#x: the stub has\n%s(%v), and a reader\n%s", message, stop.PC, describe(got), err, describe(want))
		}
		equal(x.t, "its goroutine", fmt.Sprint(goroutine), must.Get(x.Log(stop, "{runtime.curg.goid}")).Text())
		read = append(read, message)
	}
	x.queue = nil
	x.thaw()
	for _, hit := range hits {
		x.traps.Release(hit)
	}
	x.release(stop)
	return read, parked
}

func TestTheStubWritesMessagesAsAReaderDoes(t *testing.T) {
	t.Parallel()
	sources := strings.Fields(`n text o err s.small s.ratio s.single s.ok s.data s.numbers s.words s.at s.wait s.any served
		o.ID o.State o.Flags o.To o.To.City o.Home o.Items o.Err o.Seen o.mu *o.To len(o.Items) len(text) cap(s.data) len(s.prices)
		s.prices[text] s.prices["tea"] s.byID[7] s.byID[n].To.Zip n*2+1 s.ratio/2 float32(n) n>5&&s.ok o==nil "literal" 1.5 string(s.data) s.words[2]`)
	messages := []string{"no values", "{{ {n} of { text } for {o.To.City}: {err}."}
	for _, source := range sources {
		messages = append(messages, "{"+source+"}")
	}
	for _, build := range []string{"default", "unoptimised"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, written("logged").Write(r.dir))
			r.compile()
			at := markIn("logged", "stop")
			for sample, wantParked := range [][]string{nil, nil, nil, nil, {messages[1], "{err}", "{s.any}"}} {
				x := logpoints{r.start(t), map[uint32]string{}}
				x.arm(trap.Stop, at, "")
				for _, message := range messages {
					if why := x.armLog(at, message); why != "" {
						t.Errorf("%s: %s", message, why)
					}
				}
				for message, why := range map[string]string{"{s.prices}": "map[string]int", "{text+text}": "only a reader", "{n} {nope}": "no variable nope"} {
					if got := x.armLog(at, message); !strings.Contains(got, why) {
						t.Errorf("%s is slow because %q, which lacks %q", message, got, why)
					}
				}
				x.send(sample)
				stop, _ := x.nextUntilExit()
				if read, parked := x.compare(stop); !slices.Equal(parked, wantParked) || len(read)+len(parked) != len(messages) {
					t.Errorf("sample %d: %d messages were read, and these parked: %q", sample, len(read), parked)
				}
			}
		})
	}
}

func TestAValueThatTheStubCannotReadIsLeftOutIfItsThreadMayNotPark(t *testing.T) {
	t.Parallel()
	x := logpoints{startWritten(t, "logged", "default"), map[uint32]string{}}
	x.armLog(markIn("logged", "stop"), "{n} {s.any} {s.numbers[3]} {o}")
	x.traps.Postpone(x.ids, 0, math.MaxInt64/2)
	x.run(4)
	note, _ := x.traps.AppendNote(nil, x.traps.Hits(0)[0])
	got, _, _ := must.Get(logformat.Parse(x.traps.Format(note.Format))).Write(note.Values)
	equal(t, "the message", got.Text(), fmt.Sprintf("0 (unavailable: %v) (unavailable: %[1]v) *main.order nil", errNotCopied))
}

func TestTheStubReadsGRPCsErrorsAndTimesInZones(t *testing.T) {
	t.Parallel()
	x, at := logpoints{startCalls(t, "own", pie, true), map[uint32]string{}}, ownMark("names.go", "names")
	x.arm(trap.Stop, at, "")
	for i := range 18 {
		equal(t, "why it is slow", x.armLog(at, fmt.Sprintf("{moments[%d]}", i))+x.armLog(at, fmt.Sprintf("{failures[%d]}", i)), "")
	}
	x.send("names")
	stop, _ := x.nextUntilExit()
	if read, _ := x.compare(stop); !slices.Contains(read, "{failures[4]}") || !slices.Contains(read, "{moments[17]}") {
		t.Errorf("the stub has read only %q", read)
	}
}

// These programs were written to make a reader wrong, with stores that the optimiser moves or drops, and pointers that are no longer in use.
func TestTheStubAgreesWithAReaderOnEveryLocalOfEveryLine(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"doubted", "dropped", "generic", "loops", "pointers", "ranged", "spent", "stores", "sunk"} {
		for _, build := range []string{"default", "plain"} {
			t.Run(name+"/"+build, func(t *testing.T) {
				t.Parallel()
				x := logpoints{startWritten(t, name, build), map[uint32]string{}}
				tables, armed := must.Get(x.tables()), map[uint64]bool{}
				for line := range strings.Count(written(name).Files["main.go"], "\n") {
					at := fmt.Sprint("main.go:", line+1)
					placed, err := x.finder(tables).Find(at)
					if err != nil || len(placed.Sites) != 1 || armed[placed.Sites[0].PC] {
						continue
					}
					armed[placed.Sites[0].PC] = true
					x.arm(trap.Stop, at, "")
					for _, b := range x.scopeAt(tables, placed.Sites[0]).bindings() {
						x.armLog(at, "{"+b.Name+"}")
						x.armLog(at, "{*"+b.Name+"}")
					}
				}
				compared := 0
				x.send(1)
				for range 400 {
					stop, ok := x.nextUntilExit()
					if !ok {
						break
					}
					read, _ := x.compare(stop)
					compared += len(read)
				}
				if t.Log(compared, "messages were compared"); compared == 0 {
					t.Error("the stub read none")
				}
			})
		}
	}
}
