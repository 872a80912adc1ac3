package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/web"
	"lull.example/lull/internal/ticket"
)

// A scripted coordinator gives the real clients answers that a fleet gives only under rare faults. It has room for one breakpoint.
type scripted struct {
	user
	mux    *http.ServeMux
	ticket ticket.Ticket

	isSet, losesReply atomic.Bool
	holdsReply        atomic.Bool // until its client gives up
	losesClear        atomic.Bool // the next one
	hits              atomic.Pointer[api.HitList]
	listed            notify.Signal
	state             atomic.Pointer[api.FleetState] // for Watch
}

func serve[Request, Reply any](c *scripted, method rpc.Method[Request, Reply], handle func(context.Context, Request) (Reply, error)) {
	method.Handle(c.mux, 1<<20, func(r *http.Request) (context.Context, error) { return r.Context(), nil }, handle)
}

func always[Request, Reply any](c *scripted, method rpc.Method[Request, Reply], reply Reply) {
	serve(c, method, func(context.Context, Request) (Reply, error) { return reply, nil })
}

func startScripted(t *testing.T) *scripted {
	t.Parallel()
	c := &scripted{user: newUser(t), mux: http.NewServeMux()}
	c.list(api.HitList{})
	web.Register(c.mux)
	running := api.FleetState{Version: 1, State: api.Running}
	c.state.Store(&running)
	always(c, api.WhoAmI, api.User{Name: "ada", Role: api.RoleDebug})
	always(c, api.GetStatus, api.Status{FleetState: running})
	serve(c, api.Watch, func(ctx context.Context, request api.WatchRequest) (api.FleetState, error) {
		if request.After == c.state.Load().Version {
			notify.Sleep(ctx, api.WatchPeriod)
		}
		return *c.state.Load(), nil
	})
	serve(c, api.GetHits, c.getHits)
	c.answerForBreakpoints()
	listener := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	identity := rig.Must(rpc.NewIdentity(rig.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	go func() { _ = rpc.Serve(t.Context(), listener, identity, c.mux) }() // it ends with the test
	c.ticket = ticket.Ticket{Address: listener.Addr().String(), Coordinator: identity.Fingerprint, Secret: "open"}
	c.Do("login", c.ticket.String())
	return c
}

func (c *scripted) answerForBreakpoints() {
	var last atomic.Pointer[api.Breakpoint]
	serve(c, api.Break, func(ctx context.Context, spec api.BreakpointSpec) (api.Breakpoint, error) {
		last.Store(&api.Breakpoint{ID: 1, BreakpointSpec: spec, Owner: "ada", File: "/build/main.go", Line: 3, Armed: 1, InSession: true})
		if c.isSet.Store(true); c.losesReply.Load() {
			return api.Breakpoint{}, rpc.Errorf(rpc.Unavailable, "the lead was lost")
		}
		if c.holdsReply.Load() {
			<-ctx.Done()
			return api.Breakpoint{}, ctx.Err()
		}
		return *last.Load(), nil
	})
	serve(c, api.GetBreakpoints, func(context.Context, api.None) (list api.BreakpointList, _ error) {
		if c.isSet.Load() {
			list.Breakpoints = append(list.Breakpoints, *last.Load())
		}
		return list, nil
	})
	serve(c, api.Clear, func(context.Context, api.ClearRequest) (api.BreakpointList, error) {
		if c.losesClear.Swap(false) {
			return api.BreakpointList{}, rpc.Errorf(rpc.Unavailable, "the lead was lost")
		}
		c.isSet.Store(false)
		return api.BreakpointList{}, nil
	})
}

func (c *scripted) list(hits api.HitList) {
	hits.Next.Index = uint64(len(hits.Hits))
	c.hits.Store(&hits)
	c.listed.Broadcast()
}

func (c *scripted) getHits(ctx context.Context, request api.HitsRequest) (page api.HitList, err error) {
	err = c.listed.Until(ctx, func() bool {
		page = *c.hits.Load()
		page.Hits = page.Hits[request.After.Index:]
		return len(page.Hits) > 0 || !request.Wait
	})
	return page, err
}
