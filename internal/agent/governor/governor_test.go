package governor

import (
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/hostapi"
)

// A host is simulated in steps of a millisecond.
type host struct {
	*Governor
	now     time.Time
	cpu     time.Duration
	crowded bool
	flooded bool
}

func (h *host) Now() time.Time       { return h.now }
func (h *host) CPU() time.Duration   { return h.cpu }
func (h *host) Sense(int) brake.Load { return brake.Load{Cores: 2, Limit: 2, Queued: h.crowded} }

// noteUse gives the governor a reading of the cores, taken at some rate of the clock.
func (h *host) noteUse(use, rate float64) {
	load := h.Sense(0)
	load.Use = use
	h.brake.Sensed(h.now, load, rate)
}

// A line is passed once in so many milliseconds.
type line struct {
	every             int
	list, read, delay time.Duration // the cost of each pass, and of each that is read

	passes, admitted int
}

const seconds = 30

func simulate(crowded bool, lines ...*line) *host {
	h := &host{now: time.Unix(1e9, 0), crowded: crowded}
	h.Governor = New(h, nil)
	h.flood.watching.Store(true)
	for ms := range seconds * 1000 {
		if h.now = h.now.Add(time.Millisecond); ms%100 == 0 {
			h.flooded = h.review(period) > 1
		}
		for id, l := range lines {
			if ms%l.every != 0 {
				continue
			}
			h.Passed(Key{Breakpoint: id}, Seat{PID: 1}, 0)
			l.passes, h.cpu = l.passes+1, h.cpu+l.list
			if h.Admit(Key{Breakpoint: id}) == 0 {
				l.admitted, h.cpu = l.admitted+1, h.cpu+l.read
				h.Delayed(Key{Breakpoint: id}, l.delay)
			}
		}
	}
	return h
}

func (h *host) share() float64 { return h.cpu.Seconds() / seconds / 2 }

func TestOrdinaryUseIsNeverRefused(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		l := &line{every: 20, read: 2 * time.Millisecond, delay: 5 * time.Millisecond}
		if h := simulate(crowded, l); l.admitted != l.passes || h.flooded {
			t.Errorf("crowded %v: %d of %d were read, flooded %v", crowded, l.admitted, l.passes, h.flooded)
		}
	}
}

// On a starved machine, each capture takes long.
func TestQuietLinesAreAlwaysRead(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		hot := &line{every: 1, read: 4 * time.Millisecond, delay: 50 * time.Millisecond}
		steady := &line{every: 110, read: 20 * time.Millisecond, delay: 50 * time.Millisecond}
		h := simulate(crowded, hot, steady)
		if steady.admitted != steady.passes {
			t.Errorf("crowded %v: %d of %d were read", crowded, steady.admitted, steady.passes)
		}
		for request := range 90 { // each as soon as the last is answered
			const id, takes = 7, 8 * time.Millisecond
			h.Passed(Key{Breakpoint: id}, Seat{PID: 1}, 0)
			admitted := h.Admit(Key{Breakpoint: id})
			h.now, h.cpu = h.now.Add(takes), h.cpu+takes
			if away := h.Delayed(Key{Breakpoint: id}, takes); admitted != 0 || away != 0 {
				t.Fatalf("crowded %v: request %d is told to wait %v, and then %v", crowded, request, admitted, away)
			}
		}
	}
}

func TestManyQuietLinesStayWithinTheirShare(t *testing.T) {
	var lines []*line
	for range 250 {
		lines = append(lines, &line{every: 200, read: time.Millisecond})
	}
	if got := simulate(true, lines...).share(); got > 1.3*cpuAllowed[true].share {
		t.Errorf("they took %.3f of the cores", got)
	}
}

func TestCPUStaysWithinItsShareWhateverWorkCosts(t *testing.T) {
	for _, cost := range []time.Duration{time.Millisecond, 4 * time.Millisecond} {
		for crowded, allowed := range cpuAllowed {
			hot, quiet := &line{every: 1, read: cost}, &line{every: 500, read: cost}
			h := simulate(crowded, hot, quiet)
			if got := h.share(); got > 1.1*allowed.share || got < allowed.share/2 || h.flooded {
				t.Errorf("work of %v, crowded %v: it took %.3f of the cores, flooded %v", cost, crowded, got, h.flooded)
			}
			if quiet.admitted != quiet.passes {
				t.Errorf("the quiet line had %d of %d read", quiet.admitted, quiet.passes)
			}
		}
	}
}

func TestHotLineDelaysFewRequests(t *testing.T) {
	for crowded, share := range hotDelayShare {
		l := &line{every: 2, delay: 4 * time.Millisecond}
		simulate(crowded, l)
		sustained := (time.Duration(l.admitted-hotBurst[crowded]*5/4) * l.delay).Seconds() / seconds
		if sustained > 1.1*share || l.admitted < seconds {
			t.Errorf("crowded %v: %d were read, delaying requests for %.3f of the time", crowded, l.admitted, sustained)
		}
	}
}

func TestWorkThatCannotBeRefusedIsAFlood(t *testing.T) {
	hot, quiet := &line{every: 1, list: 500 * time.Microsecond, read: time.Millisecond}, &line{every: 500, read: time.Millisecond}
	if h := simulate(false, hot, quiet); !h.flooded || quiet.admitted != quiet.passes {
		t.Errorf("flooded %v, and the quiet line had %d of %d read", h.flooded, quiet.admitted, quiet.passes)
	}
}

func TestAnotherHostCanPostponeABreakpoint(t *testing.T) {
	h := simulate(false)
	h.Postpone(Key{Breakpoint: 1}, time.Second)
	if first, second := h.Admit(Key{Breakpoint: 1}), h.Admit(Key{Breakpoint: 2}); first != time.Second || second != 0 {
		t.Errorf("the waits are %v and %v", first, second)
	}
}

func TestFullHostIsOverdrawnByABurstButNotByOneCapture(t *testing.T) {
	h := simulate(false)
	overdrawnAfter := func(work time.Duration) bool {
		h.now, h.cpu = h.now.Add(fullPeriod), h.cpu+work
		_, overdrawn := h.strain()
		return overdrawn
	}
	if overdrawnAfter(30 * time.Millisecond) {
		t.Error("a host with room is overdrawn")
	}
	h.now = h.now.Add(time.Second)
	h.noteUse(0.9, 1)
	if one, burst := overdrawnAfter(4*time.Millisecond), overdrawnAfter(15*time.Millisecond); one || !burst {
		t.Errorf("overdrawn by one capture: %v; by a burst: %v", one, burst)
	}
	if h.noteUse(0.3, 0.25); !overdrawnAfter(0) {
		t.Error("a host that only looks idle does not keep a brake that is on")
	}
	if h.noteUse(0.3, 1); overdrawnAfter(15 * time.Millisecond) {
		t.Error("a host that has room now begins to brake")
	}
	h.noteUse(0.9, 1)
	if h.now = h.now.Add(time.Second); overdrawnAfter(0) {
		t.Error("the debt is never paid")
	}
}

func TestAFloodIsChargedToThoseWhoCauseIt(t *testing.T) {
	h := simulate(false)
	for i := range 1000 {
		h.Passed(Key{Breakpoint: 1, Owner: "ada"}, Seat{}, 0)
		if i%4 == 0 {
			h.Passed(Key{Breakpoint: 2 + i%5, Owner: "bob"}, Seat{}, 0)
		}
	}
	want := []hostapi.Payer{{User: "ada", Breakpoint: 1, Weight: 0.8}, {User: "bob", Weight: 0.2}}
	if got := h.payers(); !slices.Equal(got, want) {
		t.Errorf("the payers are %+v", got)
	}
}
