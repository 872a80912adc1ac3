package pauses

import (
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
)

func TestOwnStallIsNotASessionsSilence(t *testing.T) {
	const housekeepingPeriod = 250 * time.Millisecond
	for stall := time.Duration(0); stall < 3*sessionTimeout; stall += housekeepingPeriod {
		synctest.Test(t, func(t *testing.T) {
			var s Sessions
			keepHouse := func(length time.Duration) (expired int) {
				for range length / housekeepingPeriod {
					expired += len(s.takeExpired())
					time.Sleep(housekeepingPeriod)
				}
				return expired
			}
			s.Touch(floor.Holder{User: "ada", Session: "prompt"})
			keepHouse(api.WatchPeriod)
			time.Sleep(stall)
			if keepHouse(time.Second) > 0 {
				t.Errorf("after a stall of %v, a session had no time to call", stall)
			}
			if keepHouse(sessionTimeout) != 1 {
				t.Errorf("after a stall of %v, a dead session stayed", stall)
			}
		})
	}
}
