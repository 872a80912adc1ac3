package pauses

import (
	"errors"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/intents"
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

func (c *instantClock) Resume(uint32, pacer.Pace) { c.status.Paused = false }

func (c *instantClock) Status() pacer.Status { return c.status }

func TestClearedBreakpointStopsNobody(t *testing.T) {
	c := &Service{
		Orders: must.Get(intents.Open(storetest.Open(t), "fleet", [2]uint64{})),
		Floor:  floor.New(t.Context(), new(instantClock), nil, time.Minute, func(_, _, _ string) {}),
	}
	pause, err := c.stopFor("h1", hostapi.Intent{}, hostapi.Announcement{Hit: hostapi.HitRecord{Hit: api.Hit{ID: "a1", Breakpoint: 7}}})
	if state := c.Floor.State(); pause != 0 || !errors.Is(err, errCleared) || state.State != api.Running {
		t.Errorf("got pause %d, %v and %+v", pause, err, state)
	}
}
