package agent

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

const capturePatience = 5 * time.Second

// capture records a hit's stack across services and lets its request go on.
// The thread is parked only while its own process is read; the callers stay
// where they are because the reply is delayed.
func (a *agent) capture(p *parkedHit, record *hostapi.HitRecord) {
	defer p.release()
	if !a.limits.allow(record.Breakpoint) {
		skip(record, "it came too soon after others of its breakpoint")
		return
	}
	// The callers are read while this process is.
	var early hostapi.CallersRequest
	var callers []hostapi.Caller
	var asking sync.WaitGroup
	first, releaseReply, err := p.member.reader.Capture(p.Hit, func(t token.Token) {
		early = hostapi.CallersRequest{Caller: t.Caller, Above: t.Above}
		asking.Go(func() { callers = a.askForCallers(early) })
	})
	p.release()
	asking.Wait()
	if err == nil && first.Caller != early.Caller { // only a context led to the request
		callers = a.askForCallers(hostapi.CallersRequest{Caller: first.Caller, Above: first.Above})
	}
	releaseReply()
	if err == nil {
		a.label(p.member, first.Frames)
		locate(record, first)
		record.Stack, err = json.Marshal(hostapi.StoredStack{First: hostapi.Pack(first), Callers: callers})
	}
	if err != nil {
		skip(record, err.Error())
	}
}

// askForCallers returns none if the coordinator cannot be asked.
func (a *agent) askForCallers(request hostapi.CallersRequest) []hostapi.Caller {
	if request.Caller.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(a.ctx, capturePatience)
	defer cancel()
	callers, _ := call(ctx, &a.uplink, hostapi.Callers, request)
	return callers
}

func (a *agent) packCaller(_ context.Context, link token.Link) (hostapi.PackedSegment, error) {
	return reading(a, uint64(link.Incarnation), func(m *member) (hostapi.PackedSegment, error) {
		segment, err := m.reader.AtLink(link, api.Detail{Locals: true, Fields: true})
		a.label(m, segment.Frames)
		return hostapi.Pack(segment), err
	})
}

// links answers for one step of a walk up a request's callers.
func (a *agent) links(_ context.Context, link token.Link) (api.Segment, error) {
	return reading(a, uint64(link.Incarnation), func(m *member) (api.Segment, error) {
		records, err := m.reader.CallRecords()
		if err != nil {
			return api.Segment{}, err
		}
		chain, err := records.Resolve(link)
		return api.Segment{Frames: []api.Frame{{}}, Caller: chain.Token.Caller, Above: chain.Token.Above}, err
	})
}
