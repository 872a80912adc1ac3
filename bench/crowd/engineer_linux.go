package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/ticket"
	"lull.example/lull/internal/token"
)

const (
	// attemptLimit is how long an engineer waits for one snapshot.
	attemptLimit = 2 * time.Minute
	// firstOrder begins the numbers that tell the engineers' requests apart.
	firstOrder = 7_000_000
)

// An engineer has a user of her own, and sends her requests to a gateway.
type engineer struct {
	name, gateway string
	lull          *rpc.Client
}

// An attempt is one snapshot. Its times count from `break`, and are zero for what never happened.
type attempt struct {
	hit                 string
	armed, listed, read time.Duration
	printing            time.Duration // by itself
	flaw                error         // why it is not whole
}

func hire(ctx context.Context, admin *rpc.Client, name, gateway string) (engineer, error) {
	invited, err := api.Invite.Call(ctx, admin, api.InviteRequest{User: api.User{Name: name, Role: api.RoleDebug}})
	if err != nil {
		return engineer{}, err
	}
	parsed, err := ticket.Parse(invited.Ticket)
	if err != nil {
		return engineer{}, err
	}
	return engineer{name, gateway, parsed.Client()}, nil
}

func findGateway(processes []api.Process) (string, error) {
	for _, p := range processes {
		if p.Group != "gateway" {
			continue
		}
		sockets, err := doctor.Sockets(map[int]string{p.PID: p.Group})
		if err != nil {
			return "", err
		}
		for _, s := range sockets {
			if s.Remote.Port() == 0 {
				return s.Local.String(), nil
			}
		}
	}
	return "", errors.New("no gateway listens")
}

func (e engineer) takeSnapshot(ctx context.Context) (a attempt) {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	a.flaw = e.try(ctx, &a)
	return a
}

func (e engineer) try(ctx context.Context, a *attempt) error {
	began := time.Now()
	breakpoint, err := api.Break.Call(ctx, e.lull, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true, Snapshot: true})
	if err != nil {
		return err
	}
	a.armed = time.Since(began)
	order := firstOrder + breakpoint.ID
	go e.sendRequest(ctx, order)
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
	for _, group := range fleettest.FreightRoute {
		if !slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Group == group && f.Gap == "" && len(f.Locals) > 0 }) {
			return fmt.Errorf("its stack has no variables of %s", group)
		}
	}
	return nil
}

// sendRequest reports nothing, since a request that fails before its breakpoint shows as a missing hit.
func (e engineer) sendRequest(ctx context.Context, order int) {
	body := fmt.Sprintf(`{"ID":%d,"Customer":%q,"Lane":1,"Weight":5,"Unit":"kg"}`, order, e.name)
	request, err := http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodPost, "http://"+e.gateway+"/Freight", strings.NewReader(body))
	if err != nil {
		return
	}
	request.Header.Set(token.TagHeader, e.name)
	reply, err := http.DefaultClient.Do(request)
	if err == nil {
		_, _ = io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
}
