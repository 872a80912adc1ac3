package hotline

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type brakingLooper struct {
	looper
	brake    Brake
	isBraked atomic.Bool
}

func (l *brakingLooper) Hold() func() {
	l.brake.Prolong(true, func() func() {
		l.isBraked.Store(true)
		return func() { l.isBraked.Store(false) }
	})
	return l.looper.Hold()
}

func TestShortBurstsThatRepeatDoNotKeepTheBrakeOn(t *testing.T) {
	const length = 300_000 // in milliseconds
	for _, period := range []int{1000, 4000, 12000} {
		synctest.Test(t, func(t *testing.T) {
			var e Eraser
			var l brakingLooper
			braked := 0
			for now := range length {
				if now%period < 20 {
					l.passes.Add(500)
					e.Look(t.Context(), &l, &l.brake.Budget)
				}
				if time.Sleep(time.Millisecond); l.isBraked.Load() {
					braked++
				}
			}
			if time.Sleep(2 * brakeTime); braked < 3000 || braked > length/9 {
				t.Errorf("with a burst each %d ms, the brake was on for %d ms of %d", period, braked, length)
			}
		})
	}
}
