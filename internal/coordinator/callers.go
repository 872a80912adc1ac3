package coordinator

import (
	"context"
	"sync"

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
		origin, err := hosts.Ask(ctx, hostapi.Links, w.hosts.Find(uint64(link.Incarnation)), link)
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

// readCaller reads the caller that a link names, or makes the gap that stands for it.
func (c *readService) readCaller(ctx context.Context, link token.Link, request hostapi.SegmentRequest) hostapi.Part {
	request.Start = hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link}
	process := c.hosts.Find(request.Incarnation)
	part, err := read(ctx, c.fleet, readerapi.Segment, process, request)
	if err != nil {
		return hostapi.PartOf(c.missing(process, err))
	}
	return part
}

// readParts reads the stack that begins at a parked hit or a goroutine. It reads no
// variable before ready returns, but follows the links meanwhile if the first are known.
func (c *readService) readParts(ctx context.Context, request hostapi.SegmentRequest, known hostapi.Origin, ready func()) (hostapi.StoredStack, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &walk[hostapi.Caller]{hosts: c.hosts, read: func(link token.Link) (hostapi.Caller, hostapi.Origin) {
		ready()
		part := c.readCaller(ctx, link, request)
		return hostapi.Caller{Link: link, Segment: part.Segment}, part.Origin
	}}
	go w.scout(ctx, known)
	ready()
	first, err := read(ctx, c.fleet, readerapi.Segment, c.hosts.Find(request.Incarnation), request)
	if err != nil {
		return hostapi.StoredStack{}, err
	}
	if first.Caller != known.Caller {
		go w.scout(ctx, first.Origin)
	}
	return hostapi.StoredStack{First: first.Segment, Callers: w.callers(ctx, first.Origin)}, nil
}
