package coordinator

import (
	"context"
	"encoding/json"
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
	var reads sync.Map // of func() json.RawMessage, by link
	first := api.Segment{Caller: request.Caller, Above: request.Above}
	stitch.Stack(ctx, first, func(walking context.Context, link token.Link) (api.Segment, error) {
		process := c.hosts.find(uint64(link.Incarnation))
		read := sync.OnceValue(func() json.RawMessage { return c.readCaller(ctx, process, link) })
		reads.Store(link, read)
		go read()
		return ask(walking, hostapi.Links, process, link)
	})
	var callers []hostapi.Caller
	reads.Range(func(link, read any) bool {
		callers = append(callers, hostapi.Caller{Link: link.(token.Link), Segment: read.(func() json.RawMessage)()})
		return true
	})
	return callers, nil
}

func (c *coordinator) readCaller(ctx context.Context, process resident, link token.Link) json.RawMessage {
	start := hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link}
	segment, err := ask(ctx, hostapi.RawSegment, process, hostapi.SegmentRequest{Start: start, Detail: api.Detail{Locals: true}})
	if err != nil {
		segment, _ = json.Marshal(c.missing(process, err)) // a gap always encodes
	}
	return segment
}
