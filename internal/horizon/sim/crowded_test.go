package sim

import (
	"testing"
	"time"

	"lull.example/lull/internal/horizon"
)

// The fleet's round is about 15 ms.
func TestAnAgentThatIsLostInASlowedFleetStaysWithinTheTolerance(t *testing.T) {
	t.Parallel()
	for _, slowing := range []Op{Crowd, Brake} {
		for moment := range 6 {
			s := fleet(50, Link{}, 13*sec,
				Step{At: 2 * sec, Op: slowing, Host: 1, For: 20 * sec},
				Step{At: 3100*ms + time.Duration(moment)*300*ms, Op: Crash, Host: 15 + moment, For: 6 * sec})
			for host := range s.Hosts {
				s.Links[host+1] = Link{Jitter: 5 * ms}
			}
			atMost(t, "skew", clean(t, s).WorstSkew, horizon.DefaultTolerance)
		}
	}
}
