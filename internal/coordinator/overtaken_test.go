package coordinator

import (
	"context"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

func TestRevocationOvertakesABreakpoint(t *testing.T) {
	c := newTestCoordinator(t).breakpoints
	orders := c.orders
	orders.Change(func(o *hostapi.Orders) { o.Revocations = map[string]int{inAnyCase("Ada"): 1} })
	admitted := context.WithValue(t.Context(), callerKey{}, caller{Claim: ticket.Claim{User: api.User{Name: "ada"}}})
	if _, _, err := c.addIntent(admitted, hostapi.Intent{Owner: "ada"}); rpc.CodeOf(err) != rpc.Unauthenticated || c.orders.Stands(1) {
		t.Errorf("got %v, and the breakpoints %v", err, orders.Get().Intents)
	}
}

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

func floorWith(hits ...*stoppedHit) *floor.Floor {
	f := floor.New(context.Background(), new(instantClock), nil, time.Minute, func(_, _, _ string) {})
	for _, hit := range hits {
		f.Tell(floor.Announce{Hit: hit.forFloor(floor.Holder{User: hit.Owner})})
	}
	return f
}

func TestClearedBreakpointStopsNobody(t *testing.T) {
	c := newTestCoordinator(t).pauses
	pause, note := c.stopFor("h1", hostapi.Intent{}, hostapi.Announcement{Hit: hostapi.HitRecord{Hit: api.Hit{ID: "a1", Breakpoint: 7}}})
	if state := c.floor.State(); pause != 0 || note != errCleared.Error() || state.State != api.Running {
		t.Errorf("got pause %d, %q and %+v", pause, note, state)
	}
}
