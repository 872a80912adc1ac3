package pass

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A world is the truth about one pass, and the choices that the rest of the system makes.
type world struct {
	Arrival
	met, own, counted bool
	choices           []int // those not listed are 0, which is never a fault
	widths            []int // of the choices that were made

	story   []string
	faults  int
	numbers int
}

func (w *world) choose(width int) int {
	w.widths = append(w.widths, width)
	if len(w.widths) > len(w.choices) {
		return 0
	}
	return w.choices[len(w.widths)-1]
}

// either takes the first outcome unless a fault is chosen.
func (w *world) either(outcomes ...func()) {
	choice := w.choose(len(outcomes))
	w.faults += min(choice, 1)
	outcomes[choice]()
}

func (w *world) whose() Answer {
	if w.Selects && w.choose(2) == 1 {
		return Unknown
	}
	return Known(w.own)
}

// run returns the action that ends the pass.
func (w *world) run(t *testing.T) (Action, *Pass) {
	p := Arrive(w.Arrival)
	unreadable := func() { p.Unreadable("no copy") }
	refused := func() { p.Refused("not now") }
	read := func() { p.Read(w.met && w.own, "") }
	noValue := func() { p.Read(false, "it panics") }
	w.either(func() {}, unreadable)
	for len(w.story) < 20 {
		action := p.Next()
		w.story = append(w.story, action.String())
		switch action {
		case Trace:
			w.either(func() { p.Traced(w.whose()) }, unreadable)
		case Count:
			if w.numbers++; !w.met || !w.own {
				t.Fatalf("%+v: a pass that does not count took a number", w)
			}
			w.either(func() { p.Counted(Known(w.counted)) }, func() { p.Counted(Unknown) })
		case Test:
			w.either(read, refused, noValue)
		case Stop:
			if !w.isHit() {
				t.Fatalf("%+v: the fleet is stopped for no hit", w)
			}
			w.either(p.Handed, refused)
		case Capture:
			w.either(func() { p.Captured(w.whose(), w.choose(2) == 1) }, unreadable)
		case Ask:
			stored := func() { p = Resume(p.NeedsVerdict(), w.Counts); w.story = append(w.story, "stored") }
			if slices.Contains(w.story, "stored") {
				w.either(read, noValue, func() { p.ReaderFailed("no binary") })
			} else {
				w.either(read, noValue, stored, unreadable)
			}
		default:
			return action, &p
		}
	}
	t.Fatalf("%+v: it does not end", w)
	return 0, nil
}

func (w *world) isHit() bool { return w.met && w.own && w.counted }

// next returns the choices that follow these in a walk of all of them, or nil.
func (w *world) next() []int {
	choices := append(slices.Clone(w.choices), make([]int, len(w.widths))...)[:len(w.widths)]
	for i := len(choices) - 1; i >= 0; i-- {
		if choices[i]++; choices[i] < w.widths[i] {
			return choices[:i+1]
		}
	}
	return nil
}

func TestEveryFaultInEveryOrder(t *testing.T) {
	runs := 0
	for bits := range 1 << 8 {
		bit := func(n int) bool { return bits>>n&1 == 1 }
		truth := world{Arrival: Arrival{Holds: bit(0), Untested: bit(1), Selects: bit(2), Counts: bit(3), Handles: bit(7)}}
		truth.met, truth.own, truth.counted = bit(4) || !truth.Untested, bit(5) || !truth.Selects || truth.Handles, bit(6) || !truth.Counts
		for choices := []int{}; choices != nil; runs++ {
			w := truth
			w.choices = choices
			end, p := w.run(t)
			if wrong := w.judge(end, p); wrong != "" {
				t.Fatalf("%s: %+v", wrong, w)
			}
			choices = w.next()
		}
	}
	t.Log(runs, "runs")
}

func (w *world) judge(end Action, p *Pass) (wrong string) {
	switch {
	case end == Drop && w.isHit():
		return "a hit was dropped"
	case end == ListUndecided && (w.faults == 0 || p.Problem() == ""):
		return "it was given up for no reason"
	case end == List && (!w.met || !w.own || !w.counted && p.Outcome() == Yes && !slices.Contains(w.story, "stored")):
		return "a pass that is no hit was listed as one"
	case end == List && w.Holds && p.Refusal()+p.Unread() == "" && !slices.Contains(w.story, "stored"):
		return "nothing says why it did not stop the fleet"
	case w.numbers > 1, (end == List || end == Done) && w.Counts && w.numbers == 0:
		return fmt.Sprint("it took ", w.numbers, " numbers")
	case w.faults == 0 && w.isHit() && w.Holds != (end == Done):
		return "with no fault, it did not do what the breakpoint asks"
	}
	return ""
}

func TestStories(t *testing.T) {
	for want, w := range map[string]world{
		"stop done":                              {Arrival: Arrival{Holds: true}},
		"capture list":                           {},
		"trace test count stop done":             {Arrival: Arrival{Holds: true, Untested: true, Selects: true, Counts: true}},
		"count capture list":                     {Arrival: Arrival{Holds: true, Counts: true}, choices: []int{0, 1}},
		"test capture ask stored ask count list": {Arrival: Arrival{Holds: true, Untested: true, Counts: true}, choices: []int{0, 1, 0, 0, 2}},
		"list-undecided":                         {Arrival: Arrival{Untested: true}, choices: []int{1}},
	} {
		w.met, w.own, w.counted = true, true, true
		if w.run(t); strings.Join(w.story, " ") != want {
			t.Errorf("got %v, want %s", w.story, want)
		}
	}
}
