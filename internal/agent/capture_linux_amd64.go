package agent

import (
	"context"
	"sync"
	"time"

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
	var early hostapi.Origin
	var callers []hostapi.Caller
	var asking sync.WaitGroup
	first, releaseReply, err := p.member.reader.Capture(p.Hit, func(t token.Token) {
		early = hostapi.Origin{Caller: t.Caller, Above: t.Above}
		asking.Go(func() { callers = a.askForCallers(record.Breakpoint, early) })
	})
	p.release()
	asking.Wait()
	if err == nil && first.Caller != early.Caller { // only a context led to the request
		callers = a.askForCallers(record.Breakpoint, hostapi.OriginOf(first))
	}
	releaseReply()
	if err == nil {
		a.label(p.member, first.Frames)
		locate(record, first)
		record.Stack = hostapi.StoredStack{First: hostapi.PackCaptured(first), Callers: callers}.Bytes()
	}
	if err != nil {
		skip(record, err.Error())
	}
}

// askForCallers returns none if the coordinator cannot be asked.
func (a *agent) askForCallers(breakpoint int, origin hostapi.Origin) []hostapi.Caller {
	if origin.Caller.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(a.ctx, capturePatience)
	defer cancel()
	list, _ := call(ctx, &a.uplink, hostapi.Callers, hostapi.CallersRequest{Breakpoint: breakpoint, Origin: origin})
	return list.Callers
}
