package floor

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestWhoseHoldIsIdle(t *testing.T) {
	for _, c := range []struct{ commands, expecting, want string }{
		{"hit ada 1, after 3m", "ada", " []"},
		{"hit ada 1, after 3m", "bob ada bob", "ada [bob]"},
		{"hit ada 1, after 1m", "bob", " []"},
		{"hit ada 1, hit bob 2, after 3m", "", "ada [bob]"},
		{"pause ada, continue bob, after 3m", "", "ada [bob]"},
		{"pause ada, continue bob, continue ada, pause ada, after 3m", "", " []"},
		{"hit ada 1, after 90s, active ada, after 90s", "bob", " []"},
		{"hit ada 1, after 90s, active bob, after 90s", "bob", "ada [bob]"},
		{"hit ada 1, hit bob 2, after 90s, continue ada, after 90s", "ada", " []"},
		{"hit ada 1, pause ada 10m, after 9m", "bob", " []"},
		{"hit ada 1, pause ada 10m, step ada, run, arrive step 1, after 9m", "bob", " []"},
		{"hit ada/vim 1, pause ada 10m, step ada/vim, arrive step 1, after 9m", "bob", " []"},
		{"hit ada 1, pause ada 10m, step ada, arrive step 1, after 11m", "bob", "ada [bob]"},
		{"hit ada 1, pause bob, after 3m, active ada", "ada", " []"},
		{"hit ada 1, pause bob, after 3m, active ada, step ada", "ada", "bob [ada]"},
	} {
		s := newStage()
		for command := range strings.SplitSeq(c.commands, ", ") {
			s.do(command)
		}
		user, waiting := s.Idle(s.time, 2*time.Minute, strings.Fields(c.expecting))
		if got := fmt.Sprint(user, " ", waiting); got != c.want {
			t.Errorf("%s: got %q, want %q", c.commands, got, c.want)
		}
	}
}

func TestAnIdleHoldBecomesASnapshotAndTheNextHitIsShown(t *testing.T) {
	s := newStage()
	for _, command := range []string{"hit ada 1", "hit ada 2", "hit bob 3", "yield ada", "copied ada 1", "stored ada 1"} {
		s.do(command)
	}
	state := s.State()
	if state.Hit.ID != "bob3" || state.Queued != 0 || state.Yielded != "ada1" || !strings.Contains(state.Notice, "reads with --hit ada1") {
		t.Errorf("the state is %+v", state)
	}
}
