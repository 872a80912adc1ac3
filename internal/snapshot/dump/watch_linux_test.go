package dump

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAForkEndsBeforeASuddenGrowthReachesTheLimit(t *testing.T) {
	const leastSpare, perMillisecond = 64 << 20, 10 << 20
	for _, room := range []int64{200 << 20, 1 << 30, 3 << 30, 64 << 30} {
		for _, calm := range []time.Duration{0, 101 * time.Millisecond, 7 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				grows := time.Now().Add(calm)
				spare := func() int64 { return room - perMillisecond*max(0, time.Since(grows).Milliseconds()) }
				isShort := memoryWatch{spare: spare, leastSpare: leastSpare, isFatal: true}.awaitShortage(t.Context(), func() {})
				if !isShort || spare() < leastSpare/2 || spare() >= leastSpare {
					t.Errorf("with %d MiB of room, and growth after %v, the fork ends with %d MiB to spare", room>>20, calm, spare()>>20)
				}
			})
		}
	}
}
