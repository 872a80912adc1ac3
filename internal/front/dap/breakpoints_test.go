package dap

import (
	"context"
	"net/http"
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
	api.Clear.Handle(mux, 1<<10, anyone, func(_ context.Context, asked api.ClearRequest) (api.BreakpointList, error) {
		c.cleared <- asked.ID
		return api.BreakpointList{Breakpoints: []api.Breakpoint{{ID: asked.ID}}}, nil
	})
	session := must.Get(client.Open(t.Context(), clientOf(t, mux)))
	t.Cleanup(session.Close)
	return &adapter{session: session, out: &c.shown, breakpoints: map[string][]*breakpoint{}, traces: map[int]client.Traces{}}, c
}

func TestAnEditOfALogpointShowsNoPassTwice(t *testing.T) {
	a, c := attachToRestorable(t)
	for _, message := range []string{"old", "new"} {
		must.Get(a.replace(t.Context(), "file", []api.BreakpointSpec{{Location: "a.go:1", Log: "other"}, {Location: "a.go:1", Log: message}}))
	}
	for pass, breakpoints := range [][]int{{1, 2}, {1, 2, 3}, {3, 1, 2}, {1, 3}} {
		c.shown.Reset()
		for _, id := range breakpoints {
			a.reportHit(t.Context(), api.Hit{Kind: api.HitLog, Breakpoint: id, Time: time.Unix(int64(pass), int64(id)), Message: "logged"})
		}
		if n := strings.Count(c.shown.String(), "logged"); n != 2 {
			t.Errorf("two logpoints show pass %d %d times", pass, n)
		}
	}
}

func TestTwoLogpointsOfALineThatAreEditedTogetherBothShow(t *testing.T) {
	a, c := attachToRestorable(t)
	for _, version := range []string{"old", "new"} {
		must.Get(a.replace(t.Context(), "file", []api.BreakpointSpec{{Location: "a.go:1", Log: version + " a"}, {Location: "a.go:1", Log: version + " b"}}))
	}
	for pass, breakpoints := range [][]int{{1, 2}, {1, 2, 3}, {1, 2, 3, 4}, {2, 3, 4}, {3, 4}} {
		c.shown.Reset()
		for _, id := range breakpoints {
			a.reportHit(t.Context(), api.Hit{Kind: api.HitLog, Breakpoint: id, Time: time.Unix(int64(pass), int64(id)), Message: "logged"})
		}
		if n := strings.Count(c.shown.String(), "logged"); n != 2 {
			t.Errorf("two logpoints show pass %d %d times", pass, n)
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
