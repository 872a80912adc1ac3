package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/ticket"
)

const (
	// attemptLimit is how long an engineer waits for one snapshot.
	attemptLimit = 2 * time.Minute
	// firstOrder begins the numbers that tell the engineers' requests apart.
	firstOrder = 7_000_000
)

// An engineer has a user of her own.
type engineer struct {
	name   string
	fleet  *stage.Stage
	pauses bool
	lull   *rpc.Client
}

// An attempt is one snapshot. Its times count from `break`, and are zero for what never happened.
type attempt struct {
	hit                 string
	armed, listed, read time.Duration
	printing            time.Duration // by itself
	flaw                error         // why it is not whole
}

func (o options) hire(ctx context.Context, fleet *stage.Stage, name string) (engineer, error) {
	invited, err := api.Invite.Call(ctx, fleet.Admin, api.InviteRequest{User: api.User{Name: name, Role: api.RoleDebug}})
	if err != nil {
		return engineer{}, err
	}
	parsed, err := ticket.Parse(invited.Ticket)
	if err != nil {
		return engineer{}, err
	}
	return engineer{name, fleet, o.pause, parsed.Client()}, nil
}

func (e engineer) takeSnapshot(ctx context.Context) (a attempt) {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	a.flaw = e.try(ctx, &a)
	return a
}

func (e engineer) try(ctx context.Context, a *attempt) error {
	began := time.Now()
	breakpoint, err := api.Break.Call(ctx, e.lull, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true, Snapshot: true, Pause: e.pauses})
	if err != nil {
		return err
	}
	a.armed = time.Since(began)
	order := firstOrder + breakpoint.ID
	go e.fleet.SendFreight(context.WithoutCancel(ctx), e.name, order) //nolint:errcheck // one that fails before its breakpoint shows as a missing hit
	var list api.HitList
	for len(list.Hits) == 0 {
		list, err = api.GetHits.Call(ctx, e.lull, api.HitsRequest{Breakpoint: breakpoint.ID, Mine: true, Wait: true})
		if err != nil {
			return fmt.Errorf("no hit was listed: %w", err)
		}
	}
	hit := list.Hits[0]
	a.hit, a.listed = hit.ID, time.Since(began)
	stack, err := api.GetStack.Call(ctx, e.lull, api.StackRequest{Hit: hit.ID, Detail: api.Detail{Locals: true}})
	if err != nil {
		return err
	}
	a.read = time.Since(began)
	shown, err := api.Eval.Call(ctx, e.lull, api.EvalRequest{Scope: api.Scope{Hit: hit.ID}, Expr: "parcel.Order"})
	a.printing = time.Since(began) - a.read
	switch {
	case !stack.Snapshot:
		return fmt.Errorf("the hit is a %s: %s", hit.Kind, hit.Note)
	case len(stack.Lacks) > 0:
		return errors.New(stack.Lacks[0])
	case err != nil:
		return err
	case shown.Value != strconv.Itoa(order):
		return fmt.Errorf("it is of another request, with the order %s", shown.Value)
	}
	return stage.CheckFreightStack(stack.Frames)
}
