package dap

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
)

// A restorable is a coordinator that lists every breakpoint that was ever set, as a backup may.
type restorable struct {
	outage  chan struct{}
	cleared chan int
	changed []string        // each breakpoint's number and new message
	shown   strings.Builder // to the editor
}

func attachToRestorable(t *testing.T) (*adapter, *restorable) {
	c, mux := &restorable{outage: make(chan struct{}), cleared: make(chan int, 100)}, http.NewServeMux()
	var last atomic.Int32
	api.WhoAmI.Handle(mux, 1<<10, anyone, func(context.Context, api.None) (api.User, error) { return api.User{}, nil })
	api.GetHits.Handle(mux, 1<<10, anyone, func(ctx context.Context, asked api.HitsRequest) (api.HitList, error) {
		if asked.Wait {
			<-ctx.Done()
		}
		return api.HitList{}, nil
	})
	api.Watch.Handle(mux, 1<<10, anyone, func(ctx context.Context, asked api.WatchRequest) (api.FleetState, error) {
		if asked.After != 1 {
			return api.FleetState{Version: 1}, nil
		}
		select {
		case <-c.outage:
		case <-ctx.Done():
		}
		return api.FleetState{}, rpc.Errorf(rpc.Unavailable, "it is being restored")
	})
	api.Break.Handle(mux, 1<<10, anyone, func(context.Context, api.BreakpointSpec) (api.Breakpoint, error) {
		return api.Breakpoint{ID: int(last.Add(1)), Armed: 1}, nil
	})
	api.GetBreakpoints.Handle(mux, 1<<10, anyone, func(context.Context, api.None) (list api.BreakpointList, _ error) {
		for id := int(last.Load()); id > 0; id-- {
			list.Breakpoints = append(list.Breakpoints, api.Breakpoint{ID: id, Armed: 1, InSession: true})
		}
		return list, nil
	})
	api.Change.Handle(mux, 1<<10, anyone, func(_ context.Context, asked api.ChangeRequest) (api.Breakpoint, error) {
		c.changed = append(c.changed, fmt.Sprint(asked.ID, " ", *asked.Log))
		return api.Breakpoint{ID: asked.ID, Armed: 1}, nil
	})
	api.Clear.Handle(mux, 1<<10, anyone, func(_ context.Context, asked api.ClearRequest) (api.BreakpointList, error) {
		c.cleared <- asked.ID
		return api.BreakpointList{Breakpoints: []api.Breakpoint{{ID: asked.ID}}}, nil
	})
	session := must.Get(client.Open(t.Context(), clientOf(t, mux)))
	t.Cleanup(session.Close)
	return &adapter{session: session, out: &c.shown, breakpoints: map[string][]*breakpoint{}}, c
}

// Two versions of a logpoint that were set at once would both show a pass.
func TestAnEditOfALogpointChangesItInPlace(t *testing.T) {
	for _, edit := range []struct{ messages, changed []string }{
		{[]string{"a", "new b"}, []string{"2 new b"}},
		{[]string{"new b", "a"}, []string{"2 new b"}},
		{[]string{"new a", "new b"}, []string{"1 new a", "2 new b"}},
	} {
		a, c := attachToRestorable(t)
		for _, messages := range [][]string{{"a", "b"}, edit.messages} {
			must.Get(a.replace(t.Context(), "file", []api.BreakpointSpec{{Location: "a.go:1", Log: messages[0]}, {Location: "a.go:1", Log: messages[1]}}))
		}
		if armed := a.armed(); !slices.Equal(c.changed, edit.changed) || len(armed) != 2 || armed[0].fleetID+armed[1].fleetID != 3 || len(c.cleared) > 0 {
			t.Errorf("for %q, the changes are %q, and %d breakpoints are cleared", edit.messages, c.changed, len(c.cleared))
		}
		for _, id := range []int{1, 2} {
			a.reportHit(t.Context(), api.Hit{Kind: api.HitLog, Breakpoint: id, Message: "logged"})
		}
		if n := strings.Count(c.shown.String(), "logged"); n != 2 {
			t.Errorf("two logpoints show a pass %d times", n)
		}
	}
}

func TestABreakpointThatARestoreBringsBackIsClearedAgain(t *testing.T) {
	a, c := attachToRestorable(t)
	for _, location := range []string{"a.go:1", "a.go:2"} {
		must.Get(a.replace(t.Context(), "file", []api.BreakpointSpec{{Location: location, Log: "here"}}))
	}
	c.outage <- struct{}{}
	for _, when := range []string{"at first", "after the restore"} {
		select {
		case id := <-c.cleared:
			if id != 1 {
				t.Errorf("breakpoint %d is cleared %s", id, when)
			}
		case <-time.After(time.Minute): // only ends a test that has failed
			t.Fatal("nothing is cleared", when)
		}
	}
}
