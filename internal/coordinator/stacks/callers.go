package stacks

import (
	"context"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// A walk reads each caller of one request once.
type walk[Part any] struct {
	hosts *hosts.Table
	// read asks for the caller that waits on a link, and says how the stack goes on above it.
	read func(token.Link) (Part, hostapi.Origin)

	// origins, if it is not nil, shares the scout's answers with another walk. It has a func() (hostapi.Origin, error) for each link.
	origins *sync.Map

	reads sync.Map // of func() (Part, hostapi.Origin), by link
}

func (w *walk[Part]) partAt(link token.Link) (Part, hostapi.Origin) {
	once, _ := w.reads.LoadOrStore(link, sync.OnceValues(func() (Part, hostapi.Origin) { return w.read(link) }))
	return once.(func() (Part, hostapi.Origin))()
}

// scout runs up the links alone, and starts to read each caller that it finds. So
// no read waits for another, at the price of a second call for each.
func (w *walk[Part]) scout(ctx context.Context, from hostapi.Origin) {
	stitch.Callers(ctx, from.Outline(), func(ctx context.Context, link token.Link) (api.Segment, error) {
		go w.partAt(link)
		ask := sync.OnceValues(func() (hostapi.Origin, error) {
			return hosts.Ask(ctx, hostapi.Links, w.hosts.Find(uint64(link.Incarnation)), link)
		})
		if w.origins != nil {
			shared, _ := w.origins.LoadOrStore(link, ask)
			ask = shared.(func() (hostapi.Origin, error))
		}
		origin, err := ask()
		return origin.Outline(), err
	})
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
// of that stack to stop, and for no others. The start's origin, if it is known, saves time.
func (c Scene) readStack(ctx context.Context, start hostapi.Start, known hostapi.Origin, detail api.Detail) ([]api.Frame, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readAt := func(start hostapi.Start) (api.Segment, error) {
		return ReadIn(ctx, c, readerapi.Segment, start.Incarnation, hostapi.SegmentRequest{Start: start, Detail: detail})
	}
	var failures sync.Map // by link, of a snapshot's reader, which is no gap in the snapshot
	w := &walk[api.Segment]{hosts: c.Hosts, origins: c.origins, read: func(link token.Link) (api.Segment, hostapi.Origin) {
		segment, isKnown := c.knownCaller(link)
		if isKnown {
			return segment, hostapi.Origin{}
		}
		segment, err := readAt(hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link})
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
	if c.Kept == nil {
		go w.scout(ctx, known)
	} else if start == c.start() {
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
	if c.Kept == nil && first.Caller != known.Caller && !isKnown {
		go w.scout(ctx, hostapi.Origin{Caller: first.Caller, Above: first.Above})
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
