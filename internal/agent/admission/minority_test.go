package admission

import (
	"testing"

	"lull.example/lull/internal/agent/peers"
)

// Most of a fleet may drop an idle host, so one starts a service only if some of any such majority have heard of that.
func TestHostsThatAreCutOffTogetherStartNothing(t *testing.T) {
	for hosts := 2; hosts <= 9; hosts++ {
		for answers := 1; answers < hosts; answers++ {
			for _, hasClock := range []bool{false, true} {
				standing := Standing{Enrolled: true, HasClock: hasClock}
				others := peers.Poll{Others: hosts - 1, Answers: answers, HasClock: true, Timed: true}
				unaware := hosts - 1 - answers
				if clock, why := Decide(standing, others); (clock == None) != (2*unaware > hosts) {
					t.Errorf("with %d answers in %d hosts: %v, %q", answers, hosts, clock, why)
				}
			}
		}
	}
}

func TestOnePeerThatHearsTheCoordinatorIsEnough(t *testing.T) {
	if clock, why := Decide(Standing{Enrolled: true, HasClock: true}, peers.Poll{Others: 99, Answers: 1, Current: true}); clock != Own {
		t.Error(why)
	}
}
