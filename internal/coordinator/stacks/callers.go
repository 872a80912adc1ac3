package stacks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// A walk reads each caller of one request once.
type walk[Part any] struct {
	// read asks for the caller that waits on a link, and says how the stack goes on above it.
	read func(token.Link) (Part, hostapi.Origin)

	reads sync.Map // of func() (Part, hostapi.Origin), by link
}

func (w *walk[Part]) partAt(link token.Link) (Part, hostapi.Origin) {
	once, _ := w.reads.LoadOrStore(link, sync.OnceValues(func() (Part, hostapi.Origin) { return w.read(link) }))
	return once.(func() (Part, hostapi.Origin))()
}

// follow starts to read each caller that a scout finds, so that no read waits for another.
func (w *walk[Part]) follow(s *scout) {
	s.watch(func(link token.Link) { w.partAt(link) })
}

// callers returns the callers above a segment, innermost first.
func (w *walk[Part]) callers(ctx context.Context, from hostapi.Origin) (list []Part) {
	links := stitch.Callers(ctx, from.Outline(), func(_ context.Context, link token.Link) (api.Segment, error) {
		_, origin := w.partAt(link)
		return origin.Outline(), nil
	})
	for _, link := range links {
		part, _ := w.partAt(link)
		list = append(list, part)
	}
	return list
}

// readStack reads the stack that begins at a parked hit or a goroutine. It waits for the hosts
// of that stack to stop, and for no others.
func (c Scene) readStack(ctx context.Context, start hostapi.Start, detail api.Detail) ([]api.Frame, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readAt := func(start hostapi.Start) (api.Segment, error) {
		if part, found := c.lostCaller(start.Link); found {
			segment, err := c.readPart(ctx, part, detail)
			for _, frame := range segment.Frames {
				c.asEarlier(frame.Locals...)
			}
			return segment, err
		}
		return ReadIn(ctx, c, readerapi.Segment, start.Incarnation, hostapi.SegmentRequest{Start: start, Detail: detail, Frozen: c.copies.await(ctx, start.Link)})
	}
	readCaller := readAt
	if c.path != "" && !detail.Locals { // each step has the same callers as the one before
		readCaller = func(start hostapi.Start) (api.Segment, error) {
			if start.Incarnation == c.Moment.Incarnation {
				return readAt(start)
			}
			segment, err := c.keptCallers.Get(fmt.Sprint(c.snapshotKey(), c.first().Hit.Note, start.Link, detail), func() (api.Segment, error) { return readAt(start) })
			if errors.Is(err, context.Canceled) && ctx.Err() == nil { // it was another reading's
				return readAt(start)
			}
			segment.Frames = slices.Clone(segment.Frames)
			return segment, err
		}
	}
	var failures sync.Map // by link, of a snapshot's reader, which is no gap in the snapshot
	w := &walk[api.Segment]{read: func(link token.Link) (api.Segment, hostapi.Origin) {
		segment, isKnown := c.knownCaller(link)
		if isKnown {
			return segment, hostapi.Origin{}
		}
		segment, err := readCaller(hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link})
		if err == nil && c.knownCallers != nil {
			c.knownCallers.Store(link, segment)
		}
		if err != nil {
			if segment, err = c.gapFor(ctx, link, err); err != nil {
				failures.Store(link, err)
			}
		}
		return segment, hostapi.Origin{}
	}}
	scout := c.newScout(ctx)
	if c.copies != nil {
		scout = c.copies.scout
	}
	w.follow(scout)
	if c.Kept != nil && start == c.start() {
		const mostAtOnce = 64 // a saved file may list any number
		for _, link := range c.Moment.Callers[:min(len(c.Moment.Callers), mostAtOnce)] {
			go w.partAt(link)
		}
	}
	first, err := readAt(start)
	if err != nil {
		return nil, err
	}
	_, isKnown := c.knownCaller(first.Caller)
	if c.Kept == nil && !isKnown {
		scout.climb(hostapi.Origin{Caller: first.Caller, Above: first.Above})
		if c.copies == nil && !first.Above.IsZero() {
			c.listWaiters(ctx, scout)
		}
	}
	var failure atomic.Pointer[error] // of a caller that is on the stack
	frames := stitch.Stack(ctx, first, func(_ context.Context, link token.Link) (api.Segment, error) {
		segment, _ := w.partAt(link)
		if err, failed := failures.Load(link); failed {
			failure.Store(new(err.(error)))
		}
		return segment, nil
	})
	if err := failure.Load(); err != nil {
		return nil, *err
	}
	return frames, c.checkStill()
}

func (c Scene) knownCaller(link token.Link) (api.Segment, bool) {
	if c.knownCallers == nil || c.Hosts.Find(uint64(link.Incarnation)).Link == nil {
		return api.Segment{}, false
	}
	found, _ := c.knownCallers.Load(link)
	segment, isKnown := found.(api.Segment)
	return segment, isKnown
}
