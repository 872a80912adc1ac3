package coordinator

import (
	"cmp"
	"context"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

func (c *readService) getStack(ctx context.Context, request api.StackRequest) (api.Stack, error) {
	if request.Wait {
		if err := cmp.Or(c.floor.AwaitHit(ctx), c.tickets.checkRevoked(ctx)); err != nil {
			return api.Stack{}, err
		}
	}
	found, err := c.stack(ctx, request)
	stack := found.Stack
	stack.Frames = slices.Clone(stack.Frames)
	for i, frame := range stack.Frames {
		switch {
		case !request.Locals:
			stack.Frames[i].Locals = nil
		case frame.Locals == nil && frame.Gap == "":
			stack.Frames[i].Locals = []api.Variable{} // scripts get the field in every frame
		}
	}
	return stack, err
}

// stack returns the stack that a request names. It may have more variables than
// were asked for, and its frames must not be changed.
func (c *readService) stack(ctx context.Context, request api.StackRequest) (r recording, err error) {
	if request.Process != "" {
		r.Stack, err = c.goroutineStack(ctx, request)
		return r, err
	}
	hit, err := c.liveHit(request.Hit)
	if err != nil {
		return r, err
	}
	if hit == nil {
		return c.images.openRecording(ctx, request.Hit, request.Detail)
	}
	if err := notify.Await(ctx, hit.recorded); err != nil {
		return r, err
	}
	hit.seen.Store(true)
	if r.Hit, r.Live = hit.describe(), true; request.Locals && request.Library {
		r.Frames, err = c.readStack(ctx, hit.at, hostapi.Origin{}, request.Detail)
	} else {
		r.Frames, err = c.liveFrames(ctx, hit)
	}
	if rpc.CodeOf(err) == rpc.NotFound {
		return c.images.openRecording(ctx, hit.ID, request.Detail) // the process that hit has been killed since
	}
	return r, err
}

// allLive reports whether no process in a stack has exited since it was read.
func (c *readService) allLive(frames []api.Frame) bool {
	return !slices.ContainsFunc(frames, func(frame api.Frame) bool {
		return frame.Gap == "" && c.hosts.Find(frame.Place.Incarnation).Link == nil
	})
}

// liveHit returns the parked hit with an id, which is nil if it has moved on. No id means the current hit.
func (c *readService) liveHit(id string) (*stoppedHit, error) {
	if id != "" {
		return c.parked(id), nil
	}
	if current, _ := c.parkedHits(); current != nil {
		return current, nil
	}
	return nil, cmp.Or(c.needPause(), rpc.Errorf(rpc.Conflict, "the fleet was paused by hand, so there is no current hit; pick a goroutine (`lull goroutines`) with --process and --goroutine"))
}

func (c *readService) goroutineStack(ctx context.Context, request api.StackRequest) (api.Stack, error) {
	process, err := c.hosts.Only(request.Process)
	if err = cmp.Or(err, c.needPause()); err != nil {
		return api.Stack{}, err
	}
	if request.Goroutine == 0 {
		return api.Stack{}, rpc.Errorf(rpc.Invalid, "say which goroutine of %s with --goroutine; `lull goroutines` lists them", process.Name)
	}
	frames, err := c.readStack(ctx, hostapi.Start{Incarnation: process.Incarnation, Goroutine: request.Goroutine}, hostapi.Origin{}, request.Detail)
	return api.Stack{Frames: frames, Live: true}, err
}

func (c *readService) getSource(ctx context.Context, request api.SourceRequest) (api.Source, error) {
	process, err := c.hosts.Named(request.Process)
	if err != nil {
		return api.Source{}, err
	}
	return read(ctx, c.fleet, readerapi.Source, process, request)
}

func (c *readService) getHits(ctx context.Context, request api.HitsRequest) (api.HitList, error) {
	owner := ""
	if request.Mine {
		owner = callerOf(ctx).Name
	}
	list, err := c.hits.List(ctx, request, owner)
	return list, cmp.Or(err, c.tickets.checkRevoked(ctx))
}
