package requests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/taking"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/token"
)

const (
	// maxProcesses bounds a snapshot of a group, or of a pause by hand.
	maxProcesses = 128
	// stuckAge is how old a request must be for such a snapshot to open in it. A younger one would often have ended.
	stuckAge = time.Second
)

// TakeSnapshot answers api.TakeSnapshot.
func (c *Service) TakeSnapshot(ctx context.Context, request api.TakeRequest) (taken api.Taken, err error) {
	switch {
	case (request.Request == "") == (request.Group == ""):
		err = rpc.Errorf(rpc.Invalid, "name either a request or a group")
	case request.Group != "":
		taken.Hit, err = c.takeGroup(ctx, request.Group)
	default:
		taken.Hit, err = c.takeRequest(ctx, request.Request)
	}
	return taken, err
}

// KeepPause stores a snapshot of the whole fleet, which must stay paused until all of it is copied.
func (c *Service) KeepPause(ctx context.Context, stop uint64) (api.Hit, error) {
	opening, members, err := c.planGroup(ctx, api.AnyGroup)
	if err != nil {
		return api.Hit{}, err
	}
	return c.Taking.KeepPause(ctx, access.CallerOf(ctx).Holder(), stop, c.hitAt(ctx, opening), append([]taking.Root{opening.root()}, members...))
}

// A flawError says why a copy does not show its request.
type flawError struct{ error }

// takeRequest tries again if a copy does not show the request. Nothing holds that, so its goroutine may serve the
// next by then. And a copy does not wait for a thread that has no core, so it may lack the place of one that computes.
func (c *Service) takeRequest(ctx context.Context, id string) (hit api.Hit, err error) {
	const attempts = 10
	for range attempts {
		hit, err = c.copyRequest(ctx, id)
		if !errors.As(err, new(flawError)) {
			return hit, err
		}
	}
	return api.Hit{}, rpc.Errorf(rpc.Conflict, "none of %d copies showed request %s (%v); `lull pause` first, or use `break --snapshot`", attempts, id, err)
}

// checkCopy makes sure that the request was still in a stage when that was copied. A goroutine that works for
// many requests may have gone on to another's job, so its stack must lead to this one's handler.
func (c *Service) checkCopy(ctx context.Context, hit api.Hit, at stage) error {
	isServed, err := stacks.ReadKept(ctx, c.Stacks, hit.ID, readerapi.Serves, at.ID)
	if !isServed {
		return flawError{cmp.Or(err, fmt.Errorf("it left %s just before that was copied", hit.Process))}
	}
	stack, err := c.Stacks.GetStack(ctx, api.StackRequest{Hit: hit.ID})
	if err != nil {
		return flawError{err}
	}
	isHandlers := func(frame api.Frame) bool {
		return frame.Place.Incarnation == at.process.Incarnation && frame.Place.Goroutine == int64(at.Workers[0].Goroutine.ID)
	}
	if !at.isHandler() && !slices.ContainsFunc(stack.Frames, isHandlers) {
		return flawError{fmt.Errorf("its goroutine in %s went on to other work just before that was copied", hit.Process)}
	}
	return nil
}

func (c *Service) copyRequest(ctx context.Context, id string) (api.Hit, error) {
	named, err := c.survey(ctx).find(id)
	if err != nil {
		return api.Hit{}, err
	}
	way := named.descend()
	innermost := way.innermost()
	hit := c.hitAt(ctx, innermost)
	hit.Trace = c.describe(way).Trace
	check := func() error { return c.checkCopy(ctx, hit, innermost) }
	return c.Taking.TakeNow(ctx, access.CallerOf(ctx).Holder(), hit, check, innermost.root())
}

// find returns the request with an id, or the call that is made for one.
func (s survey) find(id string) (*hop, error) {
	for _, root := range s.roots {
		if found := root.find(func(h *hop) bool { return h.ID.String() == id }); found != nil {
			return found, nil
		}
	}
	if i := slices.IndexFunc(s.unlisted, func(u api.Unlisted) bool { return u.Process == "" }); i >= 0 {
		return nil, rpc.Errorf(rpc.NotFound, "request %.80q was not found, and host %s does not answer", id, s.unlisted[i].Host)
	}
	return nil, rpc.Errorf(rpc.NotFound, "no request %.80q is in flight; it may have ended, and `lull requests` lists the others", id)
}

// takeGroup opens in a request's handler if the goroutine that worked for that has gone on.
func (c *Service) takeGroup(ctx context.Context, group string) (api.Hit, error) {
	unheard := c.Stacks.Reach.Unheard() // first, since a host may call meanwhile
	opening, members, err := c.planGroup(ctx, group)
	if err != nil {
		return api.Hit{}, err
	}
	for {
		hit := c.hitAt(ctx, opening)
		hit.Note = unheard
		check := func() error {
			if opening.isHandler() {
				return nil
			}
			return c.checkCopy(ctx, hit, opening)
		}
		taken, err := c.Taking.TakeNow(ctx, access.CallerOf(ctx).Holder(), hit, check, append([]taking.Root{opening.root()}, members...)...)
		if !errors.As(err, new(flawError)) {
			return taken, err
		}
		opening.worker = &opening.Workers[0]
	}
}

// planGroup returns where a snapshot of a group opens, and its members.
func (c *Service) planGroup(ctx context.Context, group string) (_ stage, roots []taking.Root, _ error) {
	members, _, err := c.Stacks.Reach.Pick(ctx, "", group)
	if err != nil {
		return stage{}, nil, err
	}
	first := slices.IndexFunc(members, func(m hosts.Resident) bool { return m.Build != "" })
	switch {
	case first < 0:
		return stage{}, nil, rpc.Errorf(rpc.Failed, "%s cannot be read: %s", members[0].Name, members[0].Note)
	case len(members) > maxProcesses:
		return stage{}, nil, rpc.Errorf(rpc.Invalid, "a snapshot has at most %d processes, and not %d; take one of a smaller --group, or of a --request", maxProcesses, len(members))
	}
	const mainGoroutine = 1
	opening := stage{&hop{process: members[first]}, &hostapi.FlightWorker{Worker: token.Worker{Goroutine: token.Goroutine{ID: mainGoroutine}}}}
	if stuck, found := c.survey(ctx).oldestIn(group); found {
		opening = stuck
	}
	for _, member := range members {
		roots = append(roots, taking.Root{Incarnation: member.Incarnation})
	}
	return opening, roots, nil
}

// oldestIn returns the deepest stage in a group of the oldest request that is stuck there.
func (s survey) oldestIn(group string) (_ stage, found bool) {
	for _, root := range s.roots {
		for _, at := range slices.Backward(root.descend()) {
			if at.age() >= stuckAge && !at.IsStream && (at.process.Group == group || group == api.AnyGroup) {
				return at, true
			}
		}
	}
	return stage{}, false
}

// isHandler is also true of a goroutine that works for no request.
func (s stage) isHandler() bool {
	return len(s.Workers) == 0 || s.worker.Goroutine == s.Workers[0].Goroutine
}

func (s stage) root() taking.Root {
	return taking.Root{Incarnation: s.process.Incarnation, G: s.worker.Goroutine.Addr}
}

// hitAt describes a hit of no breakpoint. Its id has the form of the others, and is random.
func (c *Service) hitAt(ctx context.Context, at stage) api.Hit {
	sites := callSites{}
	sites.need(at.process, at.worker.Calls)
	sites.read(ctx) // on a failure, only the hit lacks its place
	place := placeOf(sites.frames(at.process, at.worker.Calls))
	return api.Hit{
		ID: token.NewIncarnation().String() + "-0", Owner: access.CallerOf(ctx).Name, Time: time.Now().Add(-c.Clock.Status().Lag).UTC(),
		Process: at.process.Name, Group: at.process.Group, Host: at.process.Host, Goroutine: int64(at.worker.Goroutine.ID),
		Function: place.Function, File: place.File, Line: place.Line,
	}
}
