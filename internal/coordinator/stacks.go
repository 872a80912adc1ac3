package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
)

// hostTimeout is how long one read may take before its host counts as unreachable.
const hostTimeout = 10 * time.Second

// ask calls the agent of a process.
func ask[Request, Reply any](ctx context.Context, method rpc.Method[Request, Reply], process resident, request Request) (reply Reply, err error) {
	if process.link == nil {
		return reply, exited(process)
	}
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	defer context.AfterFunc(process.link.ctx, cancel)()
	reply, err = method.Call(ctx, process.link.client, request)
	if code := rpc.CodeOf(err); code == rpc.Unavailable || code == rpc.Unauthenticated || err != nil && ctx.Err() != nil {
		err = silent(process)
	}
	return reply, err
}

// readStack reads the stack that begins at a parked hit or a goroutine.
func (c *coordinator) readStack(ctx context.Context, start hostapi.Start, detail api.Detail) ([]api.Frame, error) {
	parts, err := c.readParts(ctx, hostapi.SegmentRequest{Start: start, Detail: detail}, hostapi.Origin{}, func() {})
	if err != nil {
		return nil, err
	}
	return parts.Join(ctx)
}

// missing returns the gap that stands for a caller which could not be read.
func (c *coordinator) missing(process resident, err error) api.Segment {
	gap := api.GapUnreachable
	switch code := rpc.CodeOf(err); {
	case code == rpc.NotFound && (process.Name != "" || c.knowsAllProcesses()):
		gap = api.GapCrashed
	case code == rpc.Failed: // it cannot be read, being stripped for one
		gap = api.GapUntraced
	}
	return stitch.Missing(gap, process.Name)
}

func (c *coordinator) knowsAllProcesses() bool {
	return !slices.ContainsFunc(c.orders.get().Roster.IDs(), func(id int) bool { return !c.hosts.isConnected(id) })
}

func (c *coordinator) getStack(ctx context.Context, request api.StackRequest) (api.Stack, error) {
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
func (c *coordinator) stack(ctx context.Context, request api.StackRequest) (r recording, err error) {
	if request.Process != "" {
		r.Stack, err = c.goroutineStack(ctx, request)
		return r, err
	}
	hit, err := c.liveHit(request.Hit)
	if err != nil {
		return r, err
	}
	if hit == nil {
		return c.openRecording(ctx, request.Hit, request.Detail)
	}
	if err := notify.Await(ctx, hit.recorded); err != nil {
		return r, err
	}
	if r.Hit, r.Live = hit.describe(), true; request.Locals && request.Library {
		r.Frames, err = c.readStack(ctx, hit.at, request.Detail)
	} else {
		r.Frames, err = c.liveFrames(ctx, hit)
	}
	if rpc.CodeOf(err) == rpc.NotFound {
		return c.openRecording(ctx, hit.ID, request.Detail) // the process that hit has been killed since
	}
	return r, err
}

// allLive reports whether no process in a stack has exited since it was read.
func (c *coordinator) allLive(frames []api.Frame) bool {
	return !slices.ContainsFunc(frames, func(frame api.Frame) bool {
		return frame.Gap == "" && c.hosts.find(frame.Place.Incarnation).link == nil
	})
}

// liveHit returns the parked hit with an id, which is nil if it has moved on. No id means the current hit.
func (c *coordinator) liveHit(id string) (*stoppedHit, error) {
	if id != "" {
		return c.parked(id), nil
	}
	if err := c.needPause(); err != nil {
		return nil, err
	}
	current, _ := c.parkedHits()
	if current == nil {
		return nil, rpc.Errorf(rpc.Conflict, "the fleet was paused by hand, so there is no current hit; pick a goroutine (`lull goroutines`) with --process and --goroutine")
	}
	return current, nil
}

func (c *coordinator) needPause() error {
	state := c.floor.State()
	if state.State == api.Paused {
		return nil
	}
	const advice = "wait for a hit (`lull wait`), stop it (`lull pause`), or read an earlier hit with --hit"
	if state.Notice != "" {
		return rpc.Errorf(rpc.Conflict, "the fleet is running (%s); %s", state.Notice, advice)
	}
	return rpc.Errorf(rpc.Conflict, "the fleet is running; %s", advice)
}

func (c *coordinator) goroutineStack(ctx context.Context, request api.StackRequest) (api.Stack, error) {
	process, err := c.hosts.only(request.Process)
	if err = cmp.Or(err, c.needPause()); err != nil {
		return api.Stack{}, err
	}
	if request.Goroutine == 0 {
		return api.Stack{}, rpc.Errorf(rpc.Invalid, "say which goroutine of %s with --goroutine; `lull goroutines` lists them", process.Name)
	}
	frames, err := c.readStack(ctx, hostapi.Start{Incarnation: process.Incarnation, Goroutine: request.Goroutine}, request.Detail)
	return api.Stack{Frames: frames, Live: true}, err
}

func (c *coordinator) getSource(ctx context.Context, request api.SourceRequest) (api.Source, error) {
	process, err := c.hosts.named(request.Process)
	if err != nil {
		return api.Source{}, err
	}
	return read(ctx, c, readerapi.Source, process, request)
}
