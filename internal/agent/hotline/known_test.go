package hotline

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/knownbug"
)

func TestALongBurstIsErasedToItsEnd(t *testing.T) {
	const perMillisecond, length = 500, 3 * time.Second
	var seen time.Duration
	synctest.Test(t, func(t *testing.T) {
		var e Eraser
		var l looper
		var budget Budget
		for range length / time.Millisecond {
			l.passes.Add(perMillisecond)
			e.Look(t.Context(), &l, &budget)
			if time.Sleep(time.Millisecond); !l.isHeld.Load() {
				seen += time.Millisecond
			}
		}
		time.Sleep(time.Second)
	})
	if seen > length-mostPasses/perMillisecond*time.Millisecond+burstTime {
		t.Errorf("even the first million passes were not erased: the loop saw %v", seen)
	}
	var err error
	if seen > burstTime {
		err = fmt.Errorf("the loop saw %v of its %v in traps", seen, length)
	}
	knownbug.Expect(t, "long-burst-is-felt", err)
}
