package floor

import (
	"testing"

	"lull.example/lull/internal/api"
)

func TestAHoldThatRunsOutSkipsOnlyItsOwnBreakpointsHits(t *testing.T) {
	s := newStage()
	s.do("hit ada 1")
	s.do("hit ada 2")
	s.send(Announce{&Hit{Holder: Holder{User: "ada"}, Hit: api.Hit{ID: "other", Owner: "ada", Breakpoint: 9, Kind: api.HitStop}}})
	s.do("after 16m")
	if state := s.State(); state.Hit == nil || state.Hit.ID != "other" || state.Queued != 0 {
		t.Fatal(s.describe())
	}
}
