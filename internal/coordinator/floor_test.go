package coordinator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// An instantClock stops and resumes at once.
type instantClock struct{ status pacer.Status }

func (c *instantClock) Pause() (uint32, error) {
	if !c.status.Paused {
		c.status = pacer.Status{Paused: true, Confirmed: true, Pause: c.status.Pause + 1}
	}
	return c.status.Pause, nil
}

func (c *instantClock) Resume(pause uint32, _ pacer.Pace) {
	c.status.Paused = c.status.Paused && pause != c.status.Pause
}

func (c *instantClock) Status() pacer.Status { return c.status }

const clearedBreakpoint = 7

// floorWith admits hits whose owners are the first letters of their ids.
func floorWith(t *testing.T, ids ...string) (*floor, *instantClock) {
	t.Helper()
	clock := &instantClock{}
	f := newFloor(clock, time.Minute, func(breakpoint int) bool { return breakpoint != clearedBreakpoint })
	for _, id := range ids {
		if _, _, err := f.admit(newStoppedHit(api.Hit{ID: id, Owner: id[:1]}, holder{user: id[:1]}, hostapi.Start{})); err != nil {
			t.Fatal(err)
		}
	}
	return f, clock
}

func ownedBy(user string) func(hold) bool { return func(h hold) bool { return h.user == user } }

func TestWaitingHitsTakeTurnsAndComeOnce(t *testing.T) {
	f, clock := floorWith(t, "a1", "a2", "a3", "a1", "b1", "b2", "c1")
	var shown []string
	for state := f.state(); state.Hit != nil; state = f.state() {
		shown = append(shown, state.Hit.ID)
		f.release(ownedBy(state.Hit.Owner), false, "")
	}
	if got, want := strings.Join(shown, " "), "a1 b1 c1 a2 b2 a3"; got != want || clock.status.Paused {
		t.Errorf("shown %q, then paused = %v; want %q", got, clock.status.Paused, want)
	}
}

func TestFleetResumesWithTheLastHold(t *testing.T) {
	f, clock := floorWith(t, "a1")
	if _, err := f.hold(holder{user: "b"}, "", 0); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		user   string
		paused bool
	}{{"c", true}, {"a", true}, {"b", false}} {
		if f.release(ownedBy(step.user), false, ""); clock.status.Paused != step.paused {
			t.Errorf("after %s continued, paused = %v", step.user, clock.status.Paused)
		}
	}
}

func TestVanishedOwnersHitsAreSkipped(t *testing.T) {
	f, _ := floorWith(t, "a1", "a2", "b1")
	f.release(ownedBy("a"), true, "")
	if state := f.state(); state.Hit.ID != "b1" || state.Queued != 0 {
		t.Errorf("got hit %s with %d queued", state.Hit.ID, state.Queued)
	}
}

func TestLapsedPauseDropsItsHolds(t *testing.T) {
	f, _ := floorWith(t, "a1", "a2")
	f.follow(pacer.Status{Pause: 1, Lapsed: 1}, func(pacer.Status) string { return "no answer from h2" })
	if state := f.state(); state.State != api.Running || !strings.Contains(state.Notice, "h2") {
		t.Errorf("got %+v", state)
	}
}

func TestClearedBreakpointStopsNobody(t *testing.T) {
	f, clock := floorWith(t)
	_, _, err := f.admit(newStoppedHit(api.Hit{ID: "a1", Breakpoint: clearedBreakpoint}, holder{user: "a"}, hostapi.Start{}))
	if !errors.Is(err, errCleared) || clock.status.Paused {
		t.Errorf("got %v, and paused = %v", err, clock.status.Paused)
	}
}

func TestFailedStepsHoldDoesNotEndAnothersHit(t *testing.T) {
	f, _ := floorWith(t, "a1", "b1")
	s, err := f.beginStep(api.User{Name: "a"}, api.StepOver)
	if err != nil {
		t.Fatal(err)
	}
	f.failStep(s, "its process exited")
	if _, err := f.hold(holder{user: "c"}, "", 0); err != nil {
		t.Fatal(err)
	}
	f.release(ownedBy("c"), false, "")
	f.release(ownedBy("a"), false, "")
	if hit := f.state().Hit; hit == nil || hit.ID != "b1" {
		t.Errorf("b holds the fleet, and is shown %+v", hit)
	}
}

func TestStepKeepsAnExtendedHold(t *testing.T) {
	for _, runsFleet := range []bool{false, true} {
		f, _ := floorWith(t, "a1")
		must.Get(f.hold(holder{user: "a"}, "", time.Hour))
		want := f.state().Holds[0].Expires
		s := must.Get(f.beginStep(api.User{Name: "a"}, api.StepOver))
		if runsFleet {
			f.runForStep(s)
		}
		f.arrive(s.Step, hostapi.Announcement{Hit: hostapi.HitRecord{Hit: api.Hit{ID: "a2"}}})
		if state := f.state(); state.Hit.ID != "a2" || !state.Holds[0].Expires.Equal(want) {
			t.Errorf("the fleet ran: %v; got %+v, want a hold until %v", runsFleet, state, want)
		}
	}
}
