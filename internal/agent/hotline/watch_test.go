package hotline

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A sharedLooper has the breakpoints of several users.
type sharedLooper struct {
	looper
	mu    sync.Mutex
	armed map[int]Breakpoint
}

func (l *sharedLooper) Breakpoints() map[int]Breakpoint {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.armed)
}

func (l *sharedLooper) Suspend(id int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.armed, id)
}

func (l *sharedLooper) pass(times [3]uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, b := range l.armed {
		l.armed[id] = Breakpoint{b.Passes + times[id], b.IsRationed}
		l.passes.Add(int64(times[id]))
	}
}

func TestARationedBreakpointsBurstEndsWithNoHold(t *testing.T) {
	for name, c := range map[string]struct {
		perMillisecond [3]uint32 // the first is of a user who may hold the fleet
		rests, holds   bool
		left           []int
	}{
		"a rationed one is hot":      {perMillisecond: [3]uint32{1, 500, 1}, left: []int{0, 2}},
		"two share the burst":        {perMillisecond: [3]uint32{1, 100, 100}, left: []int{0}},
		"a colleague's is hot":       {perMillisecond: [3]uint32{500, 20, 1}, holds: true, left: []int{0, 1, 2}},
		"both kinds are hot":         {perMillisecond: [3]uint32{250, 250, 1}, holds: true, left: []int{0, 2}},
		"nothing more can be erased": {perMillisecond: [3]uint32{250, 250, 1}, rests: true, left: []int{0, 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var e Eraser
			var budget Budget
			if c.rests {
				e.restUntil = time.Now().Add(restTime)
			}
			l := sharedLooper{armed: map[int]Breakpoint{0: {}, 1: {IsRationed: true}, 2: {IsRationed: true}}}
			held := false
			for range 400 {
				l.pass(c.perMillisecond)
				e.Look(t.Context(), &l, &budget)
				time.Sleep(time.Millisecond)
				held = held || l.isHeld.Load()
			}
			time.Sleep(time.Second)
			if left := slices.Sorted(maps.Keys(l.Breakpoints())); held != c.holds || !slices.Equal(left, c.left) {
				t.Errorf("%s: held is %v, and breakpoints %v are left", name, held, left)
			}
		})
	}
}
