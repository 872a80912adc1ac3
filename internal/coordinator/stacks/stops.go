package stacks

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// A Stop is a hit whose thread is parked until its pause ends.
type Stop struct {
	api.Hit
	At       hostapi.Start
	Step     uint64        // whose end it is, or zero
	seen     atomic.Bool   // someone has read its stack, which may be before the last host has stopped
	Recorded chan struct{} // closed once its stack has been read for the first time
	// frames is its stack with variables. It is nil, or empty, if that must be read again.
	frames atomic.Pointer[[]api.Frame]
	// callers has the api.Segment of each that has been read, with variables, by link. It is replaced if they must be read again.
	callers atomic.Pointer[sync.Map]
	reading singleflight.Group
	copies  *stopCopies // from ExpectStack, for ReadAhead
}

func NewStoppedHit(hit api.Hit, at hostapi.Start) *Stop {
	s := &Stop{Hit: hit, At: at, Recorded: make(chan struct{})}
	s.callers.Store(new(sync.Map))
	return s
}

// ProvenAbove returns the call that the caller at a link is proven to work for. It is zero if there is none, or that caller has not been read.
func (s *Stop) ProvenAbove(link token.Link) token.Link {
	found, _ := s.callers.Load().Load(link)
	segment, _ := found.(api.Segment)
	if !segment.IsProven {
		return token.Link{}
	}
	return segment.Caller
}

// HasCaller reports whether the stop's stack, as it has been read since its last change, goes on at a link.
func (s *Stop) HasCaller(link token.Link) bool {
	_, isRead := s.callers.Load().Load(link)
	return isRead
}

// KeepCallersOf takes over those of the stop from which a step led here with no other process running.
func (s *Stop) KeepCallersOf(earlier *Stop) {
	kept := s.callers.Load()
	if s.frames.Load() != nil { // it has been read, or changed, already
		return
	}
	for link, segment := range earlier.callers.Load().Range {
		if uint64(link.(token.Link).Incarnation) != earlier.At.Incarnation {
			kept.Store(link, segment)
		}
	}
}

// ReadStepEnd reads the stack of a step's end, so that it is ready when asked for.
func (c *Service) ReadStepEnd(hit *Stop) {
	_, _ = c.liveFrames(c.Ctx, hit) // whoever asks for it gets any error
}

func (s *Stop) describe() *api.Hit {
	hit := s.Hit
	return &hit
}

// ReadAhead reads a hit's stack as the fleet stops, so that it is ready when asked for.
func (c *Service) ReadAhead(hit *Stop) {
	defer close(hit.Recorded)
	if shown, _ := c.parkedHits(); shown != nil && shown != hit { // someone is waiting for that one
		const headStart = 100 * time.Millisecond
		select {
		case <-shown.Recorded:
		case <-time.After(headStart):
		}
	}
	_, _ = c.readStop(c.Ctx, hit, hit.copies) // whoever asks for it gets any error
	hit.copies = nil
}

// readStop reads a parked hit's stack, and keeps it until something changes.
func (c *Service) readStop(ctx context.Context, hit *Stop, copies *stopCopies) ([]api.Frame, error) {
	kept, in := hit.frames.Load(), c.liveScene()
	in.knownCallers = hit.callers.Load()
	if kept == nil { // nothing has changed since the copies began
		in.copies = copies
	}
	if c.parked(hit.ID) != hit {
		return nil, errMovedOn
	}
	frames, err := in.readStack(ctx, hit.At, api.Detail{Locals: true})
	if err == nil && !slices.ContainsFunc(frames, isUnreachable) {
		hit.frames.CompareAndSwap(kept, &frames)
	}
	return frames, err
}

// liveFrames returns a parked hit's stack with its variables.
func (c *Service) liveFrames(ctx context.Context, hit *Stop) ([]api.Frame, error) {
	kept := hit.frames.Load()
	if kept != nil && len(*kept) > 0 && c.allLive(*kept) {
		return *kept, nil
	}
	// Calls share a reading only if nothing has changed between them.
	reading := hit.reading.DoChan(fmt.Sprintf("%p %d", kept, c.Floor.Standstill()), func() (any, error) {
		defer runtime.KeepAlive(kept)
		return c.readStop(c.Ctx, hit, nil)
	})
	select {
	case read := <-reading:
		return read.Val.([]api.Frame), read.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ForgetStacks makes this pause's stacks be read again, even those that are being read now.
func (c *Service) ForgetStacks() {
	_, all := c.parkedHits()
	for _, hit := range all {
		hit.forget()
	}
}

// ForgetQueuedStacks is ForgetStacks after a step, in which the processes of other hits may have run.
func (c *Service) ForgetQueuedStacks() {
	_, all := c.parkedHits()
	for _, hit := range all {
		if hit.Kind != api.HitStep {
			hit.forget()
		}
	}
}

func (s *Stop) forget() {
	s.frames.Store(new([]api.Frame)) // so that KeepCallersOf adds nothing to the new map
	s.callers.Store(new(sync.Map))
	s.frames.Store(new([]api.Frame)) // so that no reading from the old one is kept
}

func isUnreachable(frame api.Frame) bool {
	return frame.Gap == api.GapUnreachable || frame.Gap == api.GapUnknown
}

// parked returns the hit of this pause with that id, or nil.
func (c *Service) parked(id string) *Stop {
	_, all := c.parkedHits()
	if i := slices.IndexFunc(all, func(hit *Stop) bool { return hit.ID == id }); i >= 0 {
		return all[i]
	}
	return nil
}

// parkedHits returns the hit being shown, which may be nil, and all of this pause's hits.
func (c *Service) parkedHits() (current *Stop, all []*Stop) {
	shown, hits := c.Floor.Hits()
	for _, hit := range hits {
		if all = append(all, hit.Reading.(*Stop)); hit == shown {
			current = all[len(all)-1]
		}
	}
	return current, all
}

func (s *Stop) ForFloor(who floor.Holder) *floor.Hit {
	return &floor.Hit{Hit: s.Hit, Holder: who, At: s.At, Reading: s}
}

// OnceStopped guards a call that needs the whole fleet stopped. Whoever has read a stack
// may take that for granted before the last host has confirmed it, so their call waits.
func (c *Service) OnceStopped(guard rpc.Guard) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if current, _ := c.parkedHits(); err == nil && current != nil && current.seen.Load() {
			c.Floor.AwaitStop(ctx, c.Clock.Status().Pause)
		}
		return ctx, err
	}
}
