package coordinator

import (
	"context"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// callers reads the callers of a captured request, whose reply waits for this. So
// the walk up the links waits for no frames: each caller is read beside it, and is
// passed on unparsed.
func (c *coordinator) callers(ctx context.Context, request hostapi.CallersRequest) ([]hostapi.Caller, error) {
	if _, err := c.hosts.calling(ctx); err != nil {
		return nil, err
	}
	var reads sync.Map // of func() hostapi.PackedSegment, by link
	first := api.Segment{Caller: request.Caller, Above: request.Above}
	stitch.Stack(ctx, first, func(walking context.Context, link token.Link) (api.Segment, error) {
		process := c.hosts.find(uint64(link.Incarnation))
		read := sync.OnceValue(func() hostapi.PackedSegment { return c.readCaller(ctx, process, link) })
		reads.Store(link, read)
		go read()
		links, err := ask(walking, hostapi.Links, process, link)
		if err != nil && walking.Err() == nil { // the read may still have been in time
			return read().Unpack()
		}
		return links, err
	})
	var callers []hostapi.Caller
	reads.Range(func(link, read any) bool {
		callers = append(callers, hostapi.Caller{Link: link.(token.Link), Segment: read.(func() hostapi.PackedSegment)()})
		return true
	})
	return callers, nil
}

func (c *coordinator) readCaller(ctx context.Context, process resident, link token.Link) hostapi.PackedSegment {
	segment, err := ask(ctx, hostapi.PackCaller, process, link)
	if err != nil {
		return hostapi.Pack(c.missing(process, err))
	}
	return segment
}
