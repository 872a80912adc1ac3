package sim

import (
	"fmt"
	"testing"
	"time"
)

// inquest is how long after a loss the coordinator drops a host: it must find it silent, wait, and ask.
const inquest = 4 * sec

func TestStopsReturnOnceALostHostIsDropped(t *testing.T) {
	const hit, resume = 4 * sec, 4500 * ms
	for _, hosts := range []int{7, 60} {
		for name, lost := range map[string]time.Duration{"running": hit - 100*ms, "paused": hit + 200*ms, "resuming": resume + 100*time.Microsecond} {
			t.Run(fmt.Sprint(hosts, " ", name), func(t *testing.T) {
				t.Parallel()
				r := clean(t, fleet(hosts, Link{}, 14*sec,
					Step{At: hit, Op: Hit, Host: 2}, Step{At: resume, Op: Resume},
					Step{At: lost, Op: PowerLoss, Host: 1, For: 7 * sec}, Step{At: lost + inquest, Op: Drop, Host: 1, For: time.Hour},
					Step{At: lost + inquest + sec, Op: Hit, Host: 3}, Step{At: lost + inquest + 2*sec, Op: Resume},
					Step{At: 13 * sec, Op: Hit, Host: 1}))
				if !r.Status.Paused || !r.Status.Confirmed || r.Status.Pause != 3 {
					t.Errorf("it ends %+v", r.Status)
				}
				atMost(t, "skew, the host's return included", r.WorstSkew, 15*ms)
			})
		}
	}
}

// This is why silence alone does not show that a host with services is gone.
func TestADroppedHostThatWasOnlyCutOffReturnsAhead(t *testing.T) {
	t.Parallel()
	skew := func(more ...Step) time.Duration {
		s := fleet(7, Link{}, 28*sec, append(more,
			Step{At: 4 * sec, Op: Isolate, Host: 7, For: 22 * sec}, Step{At: 20 * sec, Op: Hit, Host: 1}, Step{At: 25 * sec, Op: Resume})...)
		s.Persist = true
		return Run(s).FinalSkew
	}
	atMost(t, "skew if it is kept", skew(), 15*ms)
	dropped := skew(Step{At: 19 * sec, Op: Drop, Host: 7, For: 7 * sec})
	if t.Log("skew if it is dropped:", dropped); dropped < 4*sec {
		t.Error("the simulator does not show the hazard")
	}
}
