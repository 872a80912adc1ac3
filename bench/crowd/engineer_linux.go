package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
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
	hit, owner, host    string
	began               time.Time
	armed, listed, read time.Duration
	printing            time.Duration // by itself
	flaw                error         // why it is not whole
	resent              []string      // why, each time that its request was sent again
	steps, order        int           // that it is to have
}

func (o options) hire(ctx context.Context, fleet *stage.Stage, name string) (engineer, error) {
	invited, err := insist(ctx, api.Invite, fleet.Admin, api.InviteRequest{User: api.User{Name: name, Role: api.RoleDebug}})
	if err != nil {
		return engineer{}, err
	}
	parsed, err := ticket.Parse(invited.Ticket)
	if err != nil {
		return engineer{}, err
	}
	return engineer{name, fleet, o.pause, parsed.Client()}, nil
}

// takeSnapshot makes a record, unless steps is zero.
func (e engineer) takeSnapshot(ctx context.Context, steps int) attempt {
	a := attempt{steps: steps, owner: e.name}
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	a.flaw = e.try(ctx, &a)
	return a
}

// breakAndRead sets a breakpoint, sends a request that meets it, and reads the hit's stack.
func (e engineer) breakAndRead(ctx context.Context, a *attempt, spec api.BreakpointSpec) (api.Hit, api.Stack, error) {
	a.began = time.Now()
	breakpoint, err := insist(ctx, api.Break, e.lull, spec)
	if err != nil {
		return api.Hit{}, api.Stack{}, err
	}
	a.armed = time.Since(a.began)
	a.order = firstOrder + breakpoint.ID
	senders.Store(strconv.Itoa(a.order), e.name)
	hit, err := e.sendUntilHit(ctx, a, breakpoint.ID)
	if err != nil {
		return hit, api.Stack{}, fmt.Errorf("no hit was listed: %w", err)
	}
	a.hit, a.host, a.listed = hit.ID, hit.Host, time.Since(a.began)
	stack, err := insist(ctx, api.GetStack, e.lull, api.StackRequest{Hit: hit.ID, Detail: api.Detail{Locals: true}})
	if err == nil {
		a.read = time.Since(a.began)
	}
	return hit, stack, err
}

func (e engineer) try(ctx context.Context, a *attempt) error {
	spec := api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true, Snapshot: true, Pause: e.pauses, Record: a.steps}
	hit, stack, err := e.breakAndRead(ctx, a, spec)
	if err != nil {
		return err
	}
	err = a.checkOrder(ctx, e.lull)
	a.printing = time.Since(a.began) - a.read
	switch {
	case !stack.Snapshot:
		return fmt.Errorf("the hit is a %s: %s", hit.Kind, hit.Note)
	case len(stack.Lacks) > 0:
		return errors.New(stack.Lacks[0])
	case err != nil:
		return err
	case a.steps > 0:
		err = a.checkSteps(ctx, e.lull)
	}
	return errors.Join(err, stage.CheckFreightStack(stack.Frames))
}

// sendUntilHit sends the request again if it fails before its breakpoint, or if its hit leaves that for the next pass.
func (e engineer) sendUntilHit(ctx context.Context, a *attempt, breakpoint int) (api.Hit, error) {
	const mostResends = 5
	request := api.HitsRequest{Breakpoint: breakpoint, Mine: true, Wait: true}
	for {
		answered := make(chan error, 1)
		go func() { answered <- e.fleet.SendFreight(context.WithoutCancel(ctx), e.name, a.order) }()
		list, err := e.awaitHits(ctx, request, answered)
		if err != nil {
			return api.Hit{}, err
		}
		if len(list.Hits) == 0 && <-answered == nil && list.Incomplete == "" {
			return api.Hit{}, fmt.Errorf("its request has passed breakpoint %d", breakpoint)
		}
		why := cmp.Or(list.Incomplete, "its request failed")
		for _, hit := range list.Hits {
			if !hit.LetGo || len(a.resent) >= mostResends {
				return hit, nil
			}
			why = hit.Note
		}
		request.After, a.resent = list.Next, append(a.resent, why)
		time.Sleep(time.Duration(len(a.resent)) * time.Second)
	}
}

// awaitHits gives up if none has come a while after the request was answered, and no snapshot is on its way.
func (e engineer) awaitHits(ctx context.Context, request api.HitsRequest, answered <-chan error) (api.HitList, error) {
	for isOver := false; ; {
		list, err := insist(ctx, api.GetHits, e.lull, request)
		if err != nil || len(list.Hits) > 0 || isOver {
			return list, err
		}
		if len(answered) > 0 {
			status, err := insist(ctx, api.GetStatus, e.lull, api.None{})
			isOver = err == nil && !slices.ContainsFunc(status.Jobs, func(j api.Job) bool { return j.Owner == e.name })
		}
	}
}

// senders has the name of the engineer who sent each order.
var senders sync.Map

var errAnothers = errors.New("it is of another request")

func (a *attempt) checkOrder(ctx context.Context, lull *rpc.Client) error {
	shown, err := insist(ctx, api.Eval, lull, api.EvalRequest{Scope: api.Scope{Hit: a.hit}, Expr: "parcel.Order"})
	if err == nil && shown.Value != strconv.Itoa(a.order) {
		if sender, _ := senders.Load(shown.Value); sender == a.owner { // which --mine rightly matches
			return errors.New("it is of another of its owner's requests")
		}
		return fmt.Errorf("%w, with the order %s", errAnothers, shown.Value)
	}
	return err
}

// checkSteps fails unless a record has all its steps, and the last of them is of the same request.
func (a *attempt) checkSteps(ctx context.Context, lull *rpc.Client) error {
	list, err := insist(ctx, api.GetSteps, lull, api.HitRequest{Hit: a.hit})
	if err != nil {
		return err
	}
	if len(list.Steps) != 1+a.steps {
		return fmt.Errorf("its record is short: %s", list.Steps[0].Note)
	}
	last := list.Steps[a.steps].ID
	stack, err := insist(ctx, api.GetStack, lull, api.StackRequest{Hit: last})
	if err != nil {
		return err
	}
	front := slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return strings.HasSuffix(f.Function, ".acceptFreight") })
	if front < 0 {
		return errors.New("its last step's stack does not reach the gateway")
	}
	shown, err := insist(ctx, api.Eval, lull, api.EvalRequest{Scope: api.Scope{Hit: last, Frame: front}, Expr: "order.ID"})
	if err == nil && shown.Value != strconv.Itoa(a.order) {
		return fmt.Errorf("its last step is of another request, with the order %s", shown.Value)
	}
	return err
}

// insist asks again while no coordinator or reader answers, as a person would.
func insist[Request, Reply any](ctx context.Context, method rpc.Method[Request, Reply], lull *rpc.Client, request Request) (Reply, error) {
	for {
		reply, err := method.Call(ctx, lull, request)
		if rpc.CodeOf(err) != rpc.Unavailable || fleettest.Sleep(ctx, 100*time.Millisecond) != nil {
			return reply, err
		}
	}
}
