package tally

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/verify/layout"
)

// A gate turns HTTP into gRPC.
type gate struct {
	*service
	routers peers
	send    Sender
}

func runGate(s *service) error {
	routers, err := dial(s.layout.TierHosts(), layout.RouterPort)
	if err != nil {
		return err
	}
	g := &gate{service: s, routers: routers}
	if s.layout.Wide {
		if g.send, err = s.queue.Sender(s.broker()); err != nil {
			return err
		}
	}
	return http.ListenAndServe(layout.Address(s.Host, layout.GatePort), g)
}

func (g *gate) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	var r request
	if err := json.NewDecoder(in.Body).Decode(&r); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	answer, err := g.handle(in.Context(), r.Ticket, r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	_ = json.NewEncoder(w).Encode(answer) // the client notices a broken reply
}

func (g *gate) handle(ctx context.Context, ticket uint64, r request) (reply, error) {
	r = g.arrive(r)
	g.pass(ticket, r.Trail)
	ctx, cancel := context.WithDeadline(ctx, time.Unix(0, r.Deadline))
	defer cancel()
	if r.Mail {
		err := g.mail(ctx, r)
		return reply{}, g.blame(ticket, err)
	}
	answer, err := g.routers.call(ctx, scatter(r), r)
	return answer, g.blame(ticket, err)
}

// blame says where a request failed. It also keeps the ticket alive in each handler's frame.
func (s *service) blame(ticket uint64, err error) error {
	if err != nil {
		return fmt.Errorf("%s, ticket %d: %w", s.Name, ticket, err)
	}
	return nil
}

// A router sends a request to another router, from a child goroutine, or to the store's leader.
type router struct {
	*service
	routers, stores peers
	leader          atomic.Uint64
	tap             *tap
}

func runRouter(s *service) (err error) {
	r := &router{service: s}
	if r.routers, err = dial(s.layout.TierHosts(), layout.RouterPort); err != nil {
		return err
	}
	if r.stores, err = dial(s.layout.StoreHosts(), layout.StorePort); err != nil {
		return err
	}
	if r.tap, err = openTap(s.record); err != nil {
		return err
	}
	return serveGRPC(layout.Address(s.Host, layout.RouterPort), r)
}

func (ro *router) handle(ctx context.Context, ticket uint64, r request) (answer reply, err error) {
	r = ro.arrive(r)
	if r.Detours > 0 {
		r.Detours--
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			answer, err = ro.routers.call(ctx, scatter(r), r)
			return err
		})
		err = group.Wait()
		return answer, ro.blame(ticket, err)
	}
	ro.pass(ticket, r.Trail)
	if r.Linger {
		ro.linger(ticket, r.Trail)
	}
	if ticket%tapEvery == 1 {
		if err := ro.tap.call(ctx, len(r.Trail)); err != nil {
			return reply{}, err
		}
	}
	answer, err = ro.askLeader(ctx, r)
	return answer, ro.blame(ticket, err)
}

// askLeader never repeats a request that may have been done.
func (ro *router) askLeader(ctx context.Context, r request) (reply, error) {
	first := ro.leader.Load()
	for member := first; member < first+uint64(len(ro.stores)); member++ {
		answer, err := ro.stores.call(ctx, member, r)
		if err == nil && !answer.NotLeader {
			ro.leader.Store(member)
			return answer, nil
		}
		if err != nil {
			ro.leader.Store(member + 1)
			return reply{}, err
		}
	}
	return reply{}, errors.New("the store has no leader")
}
