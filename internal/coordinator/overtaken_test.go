package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

func TestRevocationOvertakesABreakpoint(t *testing.T) {
	orders := must.Get(openOrderBook(newTestDB(t), "fleet"))
	orders.change(func(o *hostapi.Orders) { o.Revocations = map[string]int{inAnyCase("Ada"): 1} })
	c := &coordinator{orders: orders}
	admitted := context.WithValue(t.Context(), callerKey{}, caller{Claim: ticket.Claim{User: api.User{Name: "ada"}}})
	if _, _, err := c.addIntent(admitted, hostapi.Intent{Owner: "ada"}); rpc.CodeOf(err) != rpc.Unauthenticated || c.stands(1) {
		t.Errorf("got %v, and the breakpoints %v", err, orders.get().Intents)
	}
}

func TestReaderOvertakesTheStoringOfAStack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &coordinator{ctx: t.Context(), hits: hits.New(newTestDB(t))}
		hit := newStoppedHit(api.Hit{ID: "a1"}, hostapi.Start{})
		c.storing.Store(hit.ID, hit)
		go func() {
			synctest.Wait()
			defer close(hit.stored)
			frames := []api.Frame{{Function: "main.serve"}}
			if !c.storeStack(hit, hostapi.StoredStack{First: hostapi.Pack(api.Segment{Frames: frames})}, frames) {
				t.Error("the stack was not stored")
			}
		}()
		if stack, err := c.recordedStack(t.Context(), hit.ID); err != nil || len(stack.Frames) != 1 {
			t.Errorf("got %+v, %v", stack, err)
		}
	})
}

// In a bubble, a wait that nothing can end fails the test.
func TestNobodyWaitsForTheRecordingOfAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &coordinator{floor: floorWith(newStoppedHit(api.Hit{ID: "a1", Owner: "a"}, hostapi.Start{}))}
		s, err := c.floor.BeginStep(floor.BeginStep{Holder: floor.Holder{User: "a"}}, api.StepOver, nil)
		if err != nil || c.arrive(s, s.Step, hostapi.Announcement{Hit: hostapi.HitRecord{Hit: api.Hit{ID: "a2"}}}) == 0 {
			t.Fatal("the step did not arrive: ", err)
		}
		c.awaitRecordings(t.Context())
	})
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
	f := floor.New(new(instantClock), time.Minute, func(_, _, _ string) {})
	for _, hit := range hits {
		hit.pause = f.Tell(floor.Announce{Hit: hit.forFloor(floor.Holder{User: hit.Owner})}).Pause
	}
	return f
}

func TestClearedBreakpointStopsNobody(t *testing.T) {
	c := &coordinator{floor: floorWith(), orders: must.Get(openOrderBook(newTestDB(t), "fleet"))}
	pause, note := c.stopFor("h1", hostapi.Announcement{Hit: hostapi.HitRecord{Hit: api.Hit{ID: "a1", Breakpoint: 7}}})
	if state := c.floor.State(); pause != 0 || note != errCleared.Error() || state.State != api.Running {
		t.Errorf("got pause %d, %q and %+v", pause, note, state)
	}
}
