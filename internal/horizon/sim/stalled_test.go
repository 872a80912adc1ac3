package sim

import "testing"

// The coordinator wakes around the moment at which the hosts thaw, and reads the reports that have waited for it.
func TestAStalledCoordinatorConfirmsNoPauseThatHasLapsed(t *testing.T) {
	t.Parallel()
	for stall := 2450 * ms; stall <= 2750*ms; stall += 10 * ms {
		s := fleet(3, Link{}, 18*sec, Step{At: armedBy, Op: Hit, Host: 1}, Step{At: armedBy + 50*ms, Op: Stall, For: stall})
		s.Links = map[int]Link{3: delayed(30 * ms)}
		clean(t, s)
	}
}
