package floor

import (
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/api"
)

func TestAHoldThatRunsOutSkipsAllOfItsUsersHitsAndNoOthers(t *testing.T) {
	s := newStage()
	s.do("hit ada 1")
	s.do("hit ada 2")
	s.send(Announce{&Hit{Holder: Holder{User: "ada"}, Hit: api.Hit{ID: "other", Owner: "ada", Breakpoint: 9, Kind: api.HitStop}}})
	s.do("hit bob 3")
	s.do("after 16m")
	if state := s.State(); state.Hit == nil || state.Hit.ID != "bob3" || state.Queued != 0 {
		t.Fatal(s.describe())
	}
}

func TestWhoIsAbsent(t *testing.T) {
	s := newStage()
	s.do("hit ada 1")
	s.do("pause ada 1m")
	s.do("pause bob")
	s.do("pause cy 1m")
	s.do("pause dee 1h")
	if absent := s.Absent(s.time.Add(16 * time.Minute)); !slices.Equal(absent, []string{"ada", "bob"}) {
		t.Errorf("absent: %q", absent)
	}
}
