package hitcount

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lull.example/lull/internal/base/must"
)

var forms = map[string]func(count, n uint64) bool{
	"":   func(c, n uint64) bool { return c == n },
	"==": func(c, n uint64) bool { return c == n },
	"!=": func(c, n uint64) bool { return c != n },
	"<":  func(c, n uint64) bool { return c < n },
	"<=": func(c, n uint64) bool { return c <= n },
	">":  func(c, n uint64) bool { return c > n },
	">=": func(c, n uint64) bool { return c >= n },
	"%":  func(c, n uint64) bool { return c%n == 0 },
}

// drawTest returns a test, and which of the first total passes should meet it.
func drawTest(t *rapid.T) (Test, func(total uint64) []uint64) {
	form := rapid.SampledFrom([]string{"", "==", "!=", "<", "<=", ">", ">=", "%", "%", "%"}).Draw(t, "form")
	n := rapid.SampledFrom([]uint64{1, 2, 7, 100, 333, 1000}).Draw(t, "n")
	times := rapid.SampledFrom([]int{0, 0, 1, 3, 200}).Draw(t, "times")
	return must.Get(Parse(fmt.Sprint(form, n), times)), func(total uint64) (met []uint64) {
		for count := uint64(1); count <= total && (times == 0 || len(met) < times); count++ {
			if forms[form](count, n) {
				met = append(met, count)
			}
		}
		return met
	}
}

func TestBadTestsAreRefused(t *testing.T) {
	for _, text := range []string{"0", "% 0", "== 0", "-1", "five", "> ", "1 2", "1234567890123456789"} {
		if _, err := Parse(text, 0); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if _, err := Parse("", -1); err == nil {
		t.Error("-1 times was accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add("% 999999999999999999", 1<<40, uint32(7))
	f.Add(" != 3", 3, uint32(2))
	f.Fuzz(func(t *testing.T, text string, times int, count uint32) {
		test, err := Parse(text, times)
		if err != nil {
			return
		}
		n := uint64(count) + 1
		if end := test.runEnd(n); end < n || end < forever && test.Met(end) != test.Met(n) {
			t.Errorf("the run from %d ends at %d", n, end)
		}
	})
}

// A host is a counter, and the passes that left its processes.
type host struct {
	name string
	*Account
	waiting []uint64
	hits    int
}

// pass does what the stub does.
func (h *host) pass() {
	c := h.counter
	n, from := c.Passes.Add(1), c.From.Load()
	if c.Version.Load()%2 == 1 || n < c.First.Load() || n > c.Last.Load() || n >= from && n <= c.To.Load() && (n-from)%c.Period.Load() == 0 {
		h.waiting = append(h.waiting, n)
	}
}

func (h *host) judge() (met []uint64) {
	h.waiting = slices.DeleteFunc(h.waiting, func(pass uint64) bool {
		verdict, _ := h.Verdict(pass)
		if verdict == Met {
			h.hits, met = h.hits+1, append(met, pass)
		}
		return verdict != Undecided
	})
	return met
}

type fleet struct {
	test  Test
	book  *Book
	hosts []*host
	total uint64
}

func newFleet(test Test, hosts int) *fleet {
	f := &fleet{test: test, book: &Book{}}
	for i := range hosts {
		counter := new(Counter)
		counter.Reset(uint64(i + 1))
		f.hosts = append(f.hosts, &host{name: fmt.Sprint(i), Account: Open(counter, test)})
	}
	return f
}

func (f *fleet) ask(h *host, sharers int, arrives bool) {
	if f.book.Recalled(h.counter.Epoch.Load()) {
		h.GiveBack()
		sharers = 0
	}
	r := h.Report()
	f.book.Note(f.test, h.name, r)
	if grant, ok := f.book.Answer(f.test, r, sharers); ok && arrives {
		h.Apply(grant)
	}
}

// settle returns the passes that were met meanwhile.
func (f *fleet) settle(t interface{ Fatal(...any) }) (met []uint64) {
	for range 100 {
		waiting := 0
		for _, h := range f.hosts {
			met = append(met, h.judge()...)
			if waiting += len(h.waiting); len(h.waiting) > 0 || f.book.Recalled(h.counter.Epoch.Load()) {
				f.ask(h, len(f.hosts), true)
			}
		}
		if waiting == 0 {
			return met
		}
	}
	t.Fatal("passes wait for ever")
	return nil
}

func TestPassesInTurnMeetTheTestExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		test, want := drawTest(t)
		f := newFleet(test, rapid.IntRange(1, 4).Draw(t, "hosts"))
		var got []uint64
		for range 30 {
			h := rapid.SampledFrom(f.hosts).Draw(t, "host")
			for range rapid.IntRange(1, 200).Draw(t, "passes") {
				h.pass()
				if f.total++; len(f.settle(t)) > 0 {
					got = append(got, f.total)
				}
			}
		}
		if !slices.Equal(got, want(f.total)) {
			t.Fatalf("passes %v were met, and not %v", got, want(f.total))
		}
	})
}

func TestFaultsChangeNoCount(t *testing.T) {
	property := func(t *rapid.T) {
		test, want := drawTest(t)
		f := newFleet(test, rapid.IntRange(1, 4).Draw(t, "hosts"))
		disks := [][]byte{[]byte("{}")}
		restart := func(disk []byte) {
			f.book = &Book{}
			must.Get(0, json.Unmarshal(disk, f.book))
			for _, h := range f.hosts {
				f.book.Note(f.test, h.name, h.Report())
			}
		}
		for range 60 {
			switch h := rapid.SampledFrom(f.hosts).Draw(t, "host"); rapid.IntRange(0, 9).Draw(t, "event") {
			case 0, 1, 2:
				for range rapid.IntRange(1, 300).Draw(t, "passes") {
					h.pass()
					f.total++
				}
			case 3, 4, 5:
				h.judge()
				f.ask(h, rapid.IntRange(0, 4).Draw(t, "sharers"), rapid.IntRange(0, 3).Draw(t, "lost") != 3)
			case 6:
				h.Account = Open(h.counter, test)
			case 7:
				h.GiveBack()
			case 8:
				disks = append(disks, must.Get(json.Marshal(f.book)))
				restart(disks[len(disks)-1])
			case 9: // with no answer on its way, an old or empty disk loses nothing
				f.settle(t)
				restart(rapid.SampledFrom(disks).Draw(t, "disk"))
			}
		}
		f.settle(t)
		hits := 0
		for _, h := range f.hosts {
			f.ask(h, 0, true)
			hits += h.hits
		}
		if hits != len(want(f.total)) || f.book.Count() != f.total {
			t.Fatalf("%d passes counted as %d and gave %d hits, not %d", f.total, f.book.Count(), hits, len(want(f.total)))
		}
	}
	for range 10 {
		rapid.Check(t, property)
	}
}

func TestFewPassesLeaveTheirProcess(t *testing.T) {
	for _, c := range []struct {
		test        string
		hosts, most int
	}{{"% 100", 1, 1001}, {"100000", 1, 2}, {"100000", 10, 400}, {"1000000000", 10, 10}, {"% 10000", 3, 1000}, {"< 5", 3, 10}} {
		f, left := newFleet(must.Get(Parse(c.test, 0)), c.hosts), 0
		for i := range 100_000 {
			h := f.hosts[i%c.hosts]
			if h.pass(); len(h.waiting) > 0 {
				left++
				f.settle(t)
			}
		}
		if t.Logf("%q on %d hosts: %d of 100,000", c.test, c.hosts, left); left > c.most {
			t.Errorf("that is over %d", c.most)
		}
	}
}

// reboot gives a host a new counter. Its passes that wait are on its disk, unless that is lost too.
func (f *fleet) reboot(h *host, epoch uint64, disk bool) (hits int) {
	old, stored, listed := h.counter.Epoch.Load(), h.waiting, h.hits
	counter := new(Counter)
	counter.Reset(epoch)
	*h = host{name: h.name, Account: Open(counter, f.test)}
	f.ask(h, 0, true)
	for _, pass := range stored {
		switch past := f.book.Lose(old); {
		case !disk:
		case pass > past.Through:
			h.waiting = append(h.waiting, counter.Passes.Add(1))
		default:
			if verdict, _ := past.Verdict(f.test, pass); verdict == Met {
				listed++
			}
		}
	}
	for _, epoch := range f.book.Unsettled(func(host string) bool { return host == h.name }) {
		f.book.Settle(f.test, epoch, uint64(listed), 0)
	}
	return listed
}

// The passes that a host never reported go with it, so the count may be lower than the truth. The hits must fit it.
func TestRebootsSkipNoHit(t *testing.T) {
	property := func(t *rapid.T) {
		test, want := drawTest(t)
		f := newFleet(test, rapid.IntRange(2, 4).Draw(t, "hosts"))
		hits := 0
		for step := range 60 {
			switch h := rapid.SampledFrom(f.hosts).Draw(t, "host"); rapid.IntRange(0, 6).Draw(t, "event") {
			case 0, 1, 2:
				for range rapid.IntRange(1, 100).Draw(t, "passes") {
					h.pass()
				}
			case 3, 4, 5:
				h.judge()
				f.ask(h, rapid.IntRange(0, 4).Draw(t, "sharers"), rapid.Bool().Draw(t, "arrives"))
			case 6:
				f.ask(h, 0, false) // so that no hit is listed which the count lacks
				hits += f.reboot(h, uint64(100+step), rapid.Bool().Draw(t, "disk"))
			}
		}
		for f.settle(t); f.book.Owed > 0; f.settle(t) {
			f.hosts[0].pass()
		}
		for _, h := range f.hosts {
			f.ask(h, 0, true)
			hits += h.hits
		}
		if due := len(want(f.book.Count())); hits != due {
			t.Fatalf("%d passes gave %d hits, not %d", f.book.Count(), hits, due)
		}
	}
	for range 10 {
		rapid.Check(t, property)
	}
}
