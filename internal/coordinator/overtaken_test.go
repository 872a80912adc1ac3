package coordinator

import (
	"context"
	"testing"
	"testing/synctest"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

func TestRevocationOvertakesABreakpoint(t *testing.T) {
	orders, err := openOrderBook(newTestDB(t), "fleet")
	if err == nil {
		_, err = orders.change(func(o *hostapi.Orders) { o.Revocations = map[string]int{"ada": 1} })
	}
	if err != nil {
		t.Fatal(err)
	}
	c := &coordinator{orders: orders}
	admitted := context.WithValue(t.Context(), callerKey{}, caller{Claim: ticket.Claim{User: api.User{Name: "ada"}}})
	if _, _, err := c.addIntent(admitted, hostapi.Intent{Owner: "ada"}); rpc.CodeOf(err) != rpc.Unauthenticated || c.stands(1) {
		t.Errorf("got %v, and the breakpoints %v", err, orders.get().Intents)
	}
}

func TestReaderOvertakesTheStoringOfAStack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &coordinator{ctx: t.Context(), hits: hits.New(newTestDB(t))}
		hit := newStoppedHit(api.Hit{ID: "a1"}, holder{}, hostapi.Start{})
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
		f, _ := floorWith(t, "a1")
		s, err := f.beginStep(api.User{Name: "a"}, api.StepOver)
		if err != nil || f.arrive(s.Step, hostapi.Announcement{Hit: hostapi.HitRecord{Hit: api.Hit{ID: "a2"}}}) == 0 {
			t.Fatal("the step did not arrive: ", err)
		}
		(&coordinator{floor: f}).awaitRecordings(t.Context())
	})
}
