package governor

import (
	"testing"
	"time"
)

func TestAStalePaceHoldsOnlyWhileItsBreakpointIsBusy(t *testing.T) {
	h, key := rationedHost(5 * time.Second)
	h.MissRation()
	readsOf := func(passes int, gap time.Duration) (reads int) {
		for range passes {
			h.now = h.now.Add(gap)
			if h.Passed(key, Seat{}, 0); h.AdmitRationed(key) == 0 {
				reads++
			}
		}
		return reads
	}
	readsOf(500, 10*time.Millisecond)
	if reads := readsOf(1000, 10*time.Millisecond); reads > 2 {
		t.Errorf("%d passes of a busy breakpoint were read in 10 s", reads)
	}
	readsOf(20, time.Second/5)
	if reads := readsOf(20, time.Second/5); reads != 20 {
		t.Errorf("%d of 20 quiet passes were read", reads)
	}
}
