package hotline

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type looper struct {
	passes atomic.Int64
	isHeld atomic.Bool
}

func (l *looper) Passes() int64 { return l.passes.Load() }

func (l *looper) Hold() func() {
	l.isHeld.Store(true)
	return func() { l.isHeld.Store(false) }
}

func (l *looper) Breakpoints() map[int]Breakpoint {
	return map[int]Breakpoint{1: {Passes: uint32(l.Passes())}}
}

func (l *looper) Suspend(int) { panic("its breakpoint is not rationed") }

func TestOnlyBurstsOfTrapsAreErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e Eraser
		var l looper
		var budget Budget
		const ms = time.Millisecond
		for i, phase := range []struct {
			perMillisecond      int64
			length, least, most time.Duration // the last two bound what is erased
		}{
			{20, time.Second, 0, 0},
			{500, 400 * ms, 360 * ms, 400 * ms},
			{0, time.Second, 0, 5 * ms},
			{500, time.Minute, time.Second, 2005 * ms},
			{0, 2 * restTime, 0, 0},
			{500, 400 * ms, 360 * ms, 400 * ms},
			{0, time.Second, 0, 5 * ms},
		} {
			var erased time.Duration
			for range phase.length / ms {
				l.passes.Add(phase.perMillisecond)
				e.Look(t.Context(), &l, &budget)
				if time.Sleep(ms); l.isHeld.Load() {
					erased += ms
				}
			}
			if erased < phase.least || erased > phase.most {
				t.Errorf("phase %d: %v of %v were erased", i, erased, phase.length)
			}
		}
	})
}

func TestBurstsThatRepeatTakeASmallShareOfTheFleetsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget Budget
		var erasers [3]Eraser
		var loopers [3]looper
		const length, turn = 600_000, 1200 // in milliseconds
		erased := 0
		for now := range length {
			if i := now / turn % len(loopers); now%turn < 1000 {
				loopers[i].passes.Add(500)
				erasers[i].Look(t.Context(), &loopers[i], &budget)
			}
			if time.Sleep(time.Millisecond); loopers[now/turn%len(loopers)].isHeld.Load() {
				erased++
			}
		}
		if erased < 4000 || erased > length/15 {
			t.Errorf("%d ms of %d were erased", erased, length)
		}
	})
}

func TestABurstIsErasedOnAMachineWithSlowTraps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e Eraser
		var l looper
		var budget Budget
		const trap, length = 14300 * time.Nanosecond, 400 * time.Millisecond
		var erased time.Duration
		for range length / trap {
			l.passes.Add(1)
			e.Look(t.Context(), &l, &budget)
			if time.Sleep(trap); l.isHeld.Load() {
				erased += trap
			}
		}
		if time.Sleep(time.Second); erased < length-burstTime || l.isHeld.Load() {
			t.Errorf("%v of %v were erased, and held is %v", erased, length, l.isHeld.Load())
		}
	})
}
