package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/notify"
)

const (
	// confirmPatience is how long a hit's stack waits for the last host to stop.
	// After that it is recorded anyway, since a silent host will end the pause.
	confirmPatience = time.Second
	recordTimeout   = 15 * time.Second
)

// A stoppedHit is a hit whose thread is parked until its pause ends.
type stoppedHit struct {
	api.Hit
	holder   holder
	at       hostapi.Start
	pause    uint32
	recorded chan struct{} // closed once its stack has been read for the first time
	stored   chan struct{} // closed once that first stack is on disk
	// frames is its stack with variables. It is nil, or empty, if that must be read again.
	frames atomic.Pointer[[]api.Frame]
}

func newStoppedHit(hit api.Hit, who holder, at hostapi.Start) *stoppedHit {
	return &stoppedHit{Hit: hit, holder: who, at: at, recorded: make(chan struct{}), stored: make(chan struct{})}
}

func (s *stoppedHit) describe() *api.Hit {
	hit := s.Hit
	return &hit
}

// announce decides what becomes of a thread that is parked at a stopping breakpoint.
func (c *coordinator) announce(ctx context.Context, request hostapi.Announcement) (hostapi.Ruling, error) {
	if _, err := c.hosts.calling(ctx); err != nil {
		return hostapi.Ruling{}, err
	}
	var ruling hostapi.Ruling
	if hit := request.Hit; hit.AwaitsVerdict() {
		judged, err := c.judge(ctx, hostapi.JudgeRequest{Breakpoint: hit.Breakpoint, HitCondition: hit.HitCondition, IDs: []string{hit.ID}})
		if err != nil {
			return ruling, err
		}
		if ruling.Judgement = judged.Passes[0]; ruling.Verdict == hostapi.Met {
			return ruling, nil // it comes again once the verdict is on its agent's disk
		}
	} else {
		if err := c.hits.add(hit); err != nil {
			return ruling, err
		}
		ruling.Pause, ruling.Note = c.stopFor(request)
	}
	if status := c.clock.Status(); ruling.Pause == 0 && status.Paused {
		c.floor.resumeUnclaimed(status.Pause)
	}
	return ruling, nil
}

// stopFor queues a hit in a pause, or says why it does not stop the fleet.
func (c *coordinator) stopFor(request hostapi.Announcement) (pause uint32, note string) {
	intent := c.orders.get().Intents.ByID[request.Hit.Breakpoint]
	hit := newStoppedHit(request.Hit.Hit, holderOf(intent), request.At)
	pause, isNew, err := c.floor.admit(hit)
	if errors.Is(err, errStepping) || errors.Is(err, errCleared) {
		return 0, err.Error()
	}
	if err != nil {
		return 0, "stops were off: " + c.stopsOff(c.clock.Status())
	}
	if isNew {
		c.storing.Store(hit.ID, hit)
		go c.recordStop(hit, request.Origin)
		go c.auditAnyway(hit.Owner, "pause", "hit "+hit.ID)
	}
	return pause, ""
}

// recordStop reads a hit's stack as soon as the fleet has stopped, so that it is
// ready when asked for and outlives the pause.
func (c *coordinator) recordStop(hit *stoppedHit, origin hostapi.Origin) {
	defer c.storing.Delete(hit.ID)
	defer close(hit.stored)
	ctx, cancel := context.WithTimeout(c.ctx, confirmPatience+recordTimeout)
	defer cancel()
	stack, _, err := c.readStop(ctx, hit, origin, func() {
		patient, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		c.floor.awaitStop(patient, hit.pause)
	})
	close(hit.recorded)
	if err == nil {
		err = c.storeStack(hit.Hit, stack)
	}
	if err != nil {
		slog.Warn("cannot record a stack", "hit", hit.ID, "error", err)
	}
}

// readStop reads a parked hit's stack once await has returned, for the recording and
// the screen alike. What is read from a stopped fleet is kept until something changes.
func (c *coordinator) readStop(ctx context.Context, hit *stoppedHit, origin hostapi.Origin, await func()) (hostapi.StoredStack, []api.Frame, error) {
	var kept *[]api.Frame
	var stopped bool
	request := hostapi.SegmentRequest{Start: hit.at, Detail: api.Detail{Locals: true, Fields: true}}
	stack, err := c.readParts(ctx, request, origin, sync.OnceFunc(func() {
		await()
		kept, stopped = hit.frames.Load(), c.floor.state().State == api.Paused
	}))
	if err != nil {
		return stack, nil, err
	}
	frames, err := stack.Join(ctx)
	for _, frame := range frames {
		for i := range frame.Locals {
			frame.Locals[i].Children = nil // a client asks for those that it wants
		}
	}
	if err == nil && stopped && !slices.ContainsFunc(frames, isUnreachable) {
		hit.frames.CompareAndSwap(kept, &frames)
	}
	return stack, frames, err
}

// liveFrames returns a parked hit's stack with its variables.
func (c *coordinator) liveFrames(ctx context.Context, hit *stoppedHit) ([]api.Frame, error) {
	if kept := hit.frames.Load(); kept != nil && len(*kept) > 0 && c.allLive(*kept) {
		return *kept, nil
	}
	_, frames, err := c.readStop(ctx, hit, hostapi.Origin{}, func() {})
	return frames, err
}

// forgetStacks makes this pause's stacks be read again, even those that are being read now.
func (c *coordinator) forgetStacks() {
	_, all := c.floor.hits()
	for _, hit := range all {
		hit.frames.Store(new([]api.Frame))
	}
}

func isUnreachable(frame api.Frame) bool { return frame.Gap == api.GapUnreachable }

func (c *coordinator) storeStack(hit api.Hit, stack hostapi.StoredStack) error {
	return c.hits.add(hostapi.HitRecord{Hit: hit, Stack: stack.Bytes()})
}

// awaitRecordings keeps a quick `continue` from outrunning the recording of this pause's stacks.
func (c *coordinator) awaitRecordings(ctx context.Context) {
	_, all := c.floor.hits()
	for _, hit := range all {
		_ = notify.Await(ctx, hit.stored)
	}
}

// recording returns a stored hit. A stop's stack is waited for, as its pause may end before it is on disk.
func (c *coordinator) recording(ctx context.Context, id string) (api.Hit, []byte, error) {
	if hit, found := c.storing.Load(id); found {
		if err := notify.Await(ctx, hit.(*stoppedHit).stored); err != nil {
			return api.Hit{}, nil, err
		}
	}
	return c.hits.recording(id)
}

// parked returns the hit of this pause with that id, or nil.
func (c *coordinator) parked(id string) *stoppedHit {
	_, all := c.floor.hits()
	if i := slices.IndexFunc(all, func(hit *stoppedHit) bool { return hit.ID == id }); i >= 0 {
		return all[i]
	}
	return nil
}

// record gives an agent the whole stack of one of its hits, to keep with the hit.
func (c *coordinator) record(ctx context.Context, request hostapi.RecordRequest) (hostapi.Recording, error) {
	if _, err := c.hosts.calling(ctx); err != nil {
		return hostapi.Recording{}, err
	}
	_, stack, err := c.recording(ctx, request.Hit.ID)
	return hostapi.Recording{Verdict: hostapi.Met, Stack: stack}, err
}
