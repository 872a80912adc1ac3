package coordinator

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/token"
)

const calleeIncarnation, callerIncarnation = 1, 2

// A patchyAgent runs a callee and its caller, and does not answer for one of them.
type patchyAgent struct {
	away    atomic.Uint64 // its incarnation
	fetched atomic.Bool
}

func (a *patchyAgent) segment(_ context.Context, about readerapi.About[hostapi.SegmentRequest]) (hostapi.Part, error) {
	request := about.Request
	segment := api.Segment{Frames: []api.Frame{{Function: "main.call"}}}
	switch request.Incarnation {
	case a.away.Load():
		return hostapi.Part{}, rpc.Errorf(readerapi.HostSilent, "restarting")
	case calleeIncarnation:
		segment = api.Segment{Frames: []api.Frame{{Function: "main.serve"}}, Caller: token.Link{Incarnation: callerIncarnation}}
	}
	for i := range segment.Frames {
		segment.Frames[i].Place.Incarnation = request.Incarnation
	}
	return hostapi.PartOf(segment, hostapi.Pack), nil
}

func (a *patchyAgent) link(t *testing.T) *hostLink {
	mux := http.NewServeMux()
	hostapi.FetchStops.Handle(mux, hostapi.MaxRequestBytes, admitAll, func(context.Context, api.None) (api.None, error) {
		a.fetched.Store(true)
		return api.None{}, nil
	})
	return &hostLink{id: 1, name: "h1", ctx: t.Context(), client: serveAgent(t, mux)}
}

// reader returns a pool with one reader, which reads only this agent.
func (a *patchyAgent) reader(t *testing.T) *readers.Pool {
	mux := http.NewServeMux()
	readerapi.Segment.Handle(mux, hostapi.MaxRequestBytes, admitAll, a.segment)
	pool := readers.New(t.Context(), builds.Open(t.TempDir()))
	request := readerapi.JoinRequest{Protocol: hostapi.Protocol, Contact: serveDaemon(t, mux)}
	go func() { _ = pool.Join(t.Context(), request, "") }()
	return pool
}

func TestRecordingIsMendedOnceAnAgentIsBack(t *testing.T) {
	show := func(c *coordinator, hit *stoppedHit) { must.Get(c.stack(c.ctx, api.StackRequest{Hit: hit.ID})) }
	for name, test := range map[string]struct {
		away uint64
		then func(*coordinator, *stoppedHit)
	}{
		"the hit's, and it is shown":     {calleeIncarnation, show},
		"the hit's, and it is announced": {calleeIncarnation, (*coordinator).recordAgain},
		"the caller's, and it is shown":  {callerIncarnation, show},
	} {
		t.Run(name, func(t *testing.T) {
			agent := new(patchyAgent)
			c := &coordinator{ctx: t.Context(), hits: hits.New(newTestDB(t)), hosts: newHostTable(), readers: agent.reader(t)}
			c.hosts.add(agent.link(t), hostapi.Inventory{Processes: []api.Process{{Incarnation: calleeIncarnation, Build: "b"}, {Incarnation: callerIncarnation, Build: "b"}}})
			hit := newStoppedHit(api.Hit{ID: "a1", Host: "h1", Kind: api.HitStop}, hostapi.Start{Incarnation: calleeIncarnation})
			c.floor = floorWith(hit)
			if err := c.hits.Keep("h1", hostapi.HitRecord{Hit: hit.Hit}); err != nil {
				t.Fatal("cannot announce the hit: ", err)
			}
			agent.away.Store(test.away)
			c.recordStop(hit, hostapi.Origin{})
			_, _ = c.recordedStack(c.ctx, hit.ID) // so that the first stack is cached, if there is one

			agent.away.Store(0)
			test.then(c, hit)
			c.floor.Tell(floor.Continue{ContinueRequest: api.ContinueRequest{Force: true}})
			expectWhole(t, c)
			must.Happen(t, "the agent to be told", agent.fetched.Load)
		})
	}
}

func expectWhole(t *testing.T, c *coordinator) {
	t.Helper()
	stack, err := c.recordedStack(c.ctx, "a1")
	var functions []string
	for _, frame := range stack.Frames {
		functions = append(functions, frame.Function)
	}
	if err != nil || !slices.Equal(functions, []string{"main.serve", "main.call"}) {
		t.Errorf("the recording has %+v, %v", stack.Frames, err)
	}
}
