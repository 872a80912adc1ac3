package hitcount

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lull.example/lull/internal/base/must"
)

// A host is a counter, and the passes that left its processes.
type host struct {
	name string
	*Account
	waiting []waiting
}

// A waiting pass has an id, which is also its time.
type waiting struct{ id, epoch, place uint64 }

// A fleet does with a Book what the coordinator and the agents do.
type fleet struct {
	book   *Book
	hosts  []*host
	total  uint64          // passes
	epochs uint64          // the last
	listed map[uint64]bool // by id
	left   int             // passes that left their processes
}

func newFleet(test Test, hosts int) *fleet {
	f := &fleet{book: &Book{Test: test}, listed: map[uint64]bool{}}
	for i := range hosts {
		f.hosts = append(f.hosts, &host{name: fmt.Sprint(i)})
		f.boot(f.hosts[i])
	}
	return f
}

func (f *fleet) boot(h *host) {
	counter := new(Counter)
	f.epochs++
	counter.Reset(f.epochs)
	h.Account = Open(counter, f.book.Test)
}

// pass does what the stub does.
func (f *fleet) pass(h *host) {
	c := h.counter
	n, from := c.Passes.Add(1), c.From.Load()
	f.total++
	if c.Version.Load()%2 == 1 || n < c.First.Load() || n > c.Last.Load() || n >= from && n <= c.To.Load() && (n-from)%c.Period.Load() == 0 {
		h.waiting, f.left = append(h.waiting, waiting{f.total, c.Epoch.Load(), n}), f.left+1
	}
}

// judge ends the passes that have verdicts.
func (f *fleet) judge(h *host) {
	var still []waiting
	for _, p := range h.waiting {
		verdict := Void
		if epoch := h.counter.Epoch.Load(); p.epoch == epoch {
			verdict, _ = h.Verdict(p.place)
		} else if e := f.book.Hosts[p.epoch]; e != nil {
			verdict, _ = Past{Through: e.Through, Met: e.Met}.Verdict(f.book.Test, p.place)
		}
		switch {
		case f.listed[p.id]:
		case verdict == Void:
			still = append(still, waiting{p.id, h.counter.Epoch.Load(), h.counter.Passes.Add(1)})
		case verdict == Undecided:
			still = append(still, p)
		case verdict == Met && f.book.Admit():
			f.listed[p.id] = true
		}
	}
	h.waiting = still
	slices.SortFunc(h.waiting, func(a, b waiting) int { return int(a.place) - int(b.place) })
}

func (f *fleet) ask(h *host, sharers int, arrives bool) {
	f.judge(h)
	epoch := h.counter.Epoch.Load()
	if f.book.Hosts[epoch] != nil && f.book.Recalled(epoch) {
		h.GiveBack()
		sharers = 0
	}
	r := h.Report()
	f.book.Note(h.name, r)
	e := f.book.Hosts[epoch]
	f.book.Skip(epoch, r.Wanted, 0)
	for _, p := range h.waiting {
		if p.place <= e.Through || e.Closed {
			continue
		}
		hit, ok := f.book.Number(Pass{Epoch: epoch, Place: p.place, Time: int64(p.id)})
		if !ok {
			break
		}
		if hit != 0 {
			f.listed[p.id] = true
		}
	}
	spans := slices.Clone(e.Unheard)
	if sharers > 0 && e.Through >= r.Wanted {
		if share, given := f.book.Share(epoch, sharers, 0); given {
			spans = append(spans, share)
		}
	}
	if arrives {
		h.Apply(spans)
	}
}

func (f *fleet) settle(t interface{ Fatal(...any) }) {
	for range 100 {
		waiting := 0
		for _, h := range f.hosts {
			f.judge(h)
			if waiting += len(h.waiting); len(h.waiting) > 0 || f.book.Recalled(h.counter.Epoch.Load()) {
				f.ask(h, len(f.hosts), true)
			}
		}
		if waiting == 0 {
			return
		}
	}
	t.Fatal("passes wait for ever")
}

// finish has every pass that is left counted.
func (f *fleet) finish(t *rapid.T) {
	f.settle(t)
	for _, h := range f.hosts {
		f.ask(h, 0, true)
	}
	f.settle(t)
}

func (f *fleet) hits() (ids []uint64) {
	for id := range f.listed {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// restart reads the book back as it was stored.
func (f *fleet) restart() {
	stored := &Book{Test: f.book.Test, Kept: len(f.listed)}
	must.Get(0, json.Unmarshal(must.Get(json.Marshal(f.book)), stored))
	f.book = stored
}

func TestPassesInTurnMeetTheTestExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		test, want := drawTest(t)
		f := newFleet(test, rapid.IntRange(1, 4).Draw(t, "hosts"))
		for range 30 {
			h := rapid.SampledFrom(f.hosts).Draw(t, "host")
			for range rapid.IntRange(1, 200).Draw(t, "passes") {
				f.pass(h)
				f.settle(t)
			}
		}
		if !slices.Equal(f.hits(), want(f.total)) {
			t.Fatalf("passes %v were met, and not %v", f.hits(), want(f.total))
		}
	})
}

// disturb makes passes, and loses answers, agents and the coordinator. Worse is called for one event in ten.
func (f *fleet) disturb(t *rapid.T, worse func(*host)) {
	for range 60 {
		switch h := rapid.SampledFrom(f.hosts).Draw(t, "host"); rapid.IntRange(0, 9).Draw(t, "event") {
		case 0, 1, 2:
			for range rapid.IntRange(1, 300).Draw(t, "passes") {
				f.pass(h)
			}
		case 3, 4, 5:
			f.ask(h, rapid.IntRange(0, 4).Draw(t, "sharers"), rapid.IntRange(0, 3).Draw(t, "lost") != 3)
		case 6:
			h.Account = Open(h.counter, f.book.Test)
		case 7:
			h.GiveBack()
		case 8:
			f.restart()
		case 9:
			worse(h)
		}
	}
}

func checkOften(t *testing.T, property func(*rapid.T)) {
	for range 10 {
		rapid.Check(t, property)
	}
}

func TestFaultsChangeNoCount(t *testing.T) {
	checkOften(t, func(t *rapid.T) {
		test, want := drawTest(t)
		f := newFleet(test, rapid.IntRange(1, 4).Draw(t, "hosts"))
		f.disturb(t, func(*host) {})
		if f.finish(t); len(f.listed) != len(want(f.total)) || f.book.Total != f.total {
			t.Fatalf("%d passes counted as %d and gave %d hits, not %d", f.total, f.book.Total, len(f.listed), len(want(f.total)))
		}
	})
}

// Passes go with their hosts, so the count may be lower than the truth. The hits must fit it.
func TestLostPassesUseUpNoHit(t *testing.T) {
	checkOften(t, func(t *rapid.T) {
		test, want := drawTest(t)
		f := newFleet(test, rapid.IntRange(2, 4).Draw(t, "hosts"))
		var wasAlone bool  // a lone host numbers "% N" by itself
		var wasClosed bool // such a counter's own hits are listed, and not counted
		var lost int       // passes that had left their processes
		f.disturb(t, func(h *host) {
			for _, e := range f.book.Hosts {
				wasAlone = wasAlone || e.Share.Number != 0
			}
			loss := rapid.SampledFrom([]string{"disk", "some passes", "boot", "boot and disk", "forgotten"}).Draw(t, "loss")
			if epoch := h.counter.Epoch.Load(); loss != "disk" && loss != "some passes" && f.book.Hosts[epoch] != nil {
				f.book.Close(epoch)
			}
			lost += len(h.waiting)
			wasClosed = wasClosed || loss != "disk" && loss != "some passes"
			switch loss {
			case "some passes":
				h.waiting = slices.DeleteFunc(h.waiting, func(p waiting) bool { return p.id%3 == 0 })
			case "disk":
				h.waiting = nil
			case "boot and disk":
				h.waiting = nil
				f.boot(h)
			case "boot":
				f.boot(h)
			}
			lost -= len(h.waiting)
		})
		f.finish(t)
		if f.book.Total > f.total {
			t.Fatalf("%d passes were counted as %d", f.total, f.book.Total)
		}
		switch due := len(want(f.book.Total)); {
		case test.times > 0 && len(f.listed) > test.times:
			t.Fatalf("--times %d gave %d hits", test.times, len(f.listed))
		case wasAlone, test.times == 0 && test.period == 1 && test.to == forever: // their hits are under shares, and may be lost
			if len(f.listed) < due-lost || len(f.listed) > due && !wasClosed {
				t.Fatalf("%d passes, of which %d were counted and %d lost, gave %d hits", f.total, f.book.Total, lost, len(f.listed))
			}
		case len(f.listed) != due:
			t.Fatalf("%d passes gave %d hits, not %d", f.book.Total, len(f.listed), due)
		}
	})
}

func TestFewPassesLeaveTheirProcess(t *testing.T) {
	for _, c := range []struct {
		test        string
		hosts, most int
	}{{"% 100", 1, 1001}, {"100000", 1, 2}, {"100000", 10, 400}, {"1000000000", 10, 10}, {"% 10000", 3, 1000}, {"< 5", 3, 10}} {
		f := newFleet(must.Get(Parse(c.test, 0)), c.hosts)
		for i := range 100_000 {
			h := f.hosts[i%c.hosts]
			if f.pass(h); len(h.waiting) > 0 {
				f.settle(t)
			}
		}
		if t.Logf("%q on %d hosts: %d of 100,000", c.test, c.hosts, f.left); f.left > c.most {
			t.Errorf("that is over %d", c.most)
		}
	}
}

func TestNoPassIsCountedFromTheEndOn(t *testing.T) {
	f := newFleet(must.Get(Parse("% 2", 0)), 2)
	for i := range 20 {
		f.pass(f.hosts[i%2])
	}
	r := f.hosts[0].Report()
	r.End = 11
	f.book.Note("0", r)
	f.settle(t)
	for range 10 {
		f.pass(f.hosts[0])
		f.settle(t)
	}
	if hits := f.hits(); f.book.Total != 10 || len(hits) != 5 || slices.Max(hits) >= 11 {
		t.Errorf("%d passes were counted, and the hits are %v", f.book.Total, hits)
	}
}

func TestALaterPassTakesThePlaceOfAHitThatWasLetGo(t *testing.T) {
	for text, want := range map[string][]uint64{"2": {2, 4}, "% 2": {2, 4}, ">= 2": {2, 4}, "": {1, 4}} {
		f := newFleet(must.Get(Parse(text, 1)), 1)
		for pass := 1; pass <= 9; pass++ {
			if pass == 4 {
				f.book.Kept--
			}
			f.pass(f.hosts[0])
			f.ask(f.hosts[0], 0, true)
		}
		if !slices.Equal(f.hits(), want) {
			t.Errorf("%q has the hits %v", text, f.hits())
		}
	}
}
