package agent

import (
	"context"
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
	var early hostapi.Origin
	var above hostapi.CallerList
	var asking sync.WaitGroup
	var first api.Segment
	var stack hostapi.StoredStack
	var releaseReply func()
	var err error
	if !a.limits.allow(record.Breakpoint) || !a.onBudget(p, func() {
		first, releaseReply, err = p.member.reader.Capture(p.Hit, func(t token.Token) {
			early = hostapi.Origin{Caller: t.Caller, Above: t.Above}
			asking.Go(func() { above = a.askForCallers(p, early) }) // they are read while this process is
		})
		p.release()
		a.label(p.member, first.Frames)
		stack.First = hostapi.PackCaptured(first)
	}) {
		skip(record, tooMany)
		return
	}
	asking.Wait()
	if err == nil && first.Caller != early.Caller { // only a context led to the request
		above = a.askForCallers(p, hostapi.OriginOf(first))
	}
	releaseReply()
	if err != nil {
		skip(record, err.Error())
		return
	}
	locate(record, first)
	stack.Callers = above.Callers
	if record.Stack = stack.Bytes(); above.Refused && record.Note == "" {
		record.Note = "not all callers were read: " + tooMany
	}
}

// askForCallers returns none if the coordinator cannot be asked.
func (a *agent) askForCallers(p *parkedHit, origin hostapi.Origin) (list hostapi.CallerList) {
	if origin.Caller.IsZero() {
		return list
	}
	ctx, cancel := context.WithTimeout(a.ctx, capturePatience)
	defer cancel()
	list, _ = call(ctx, &a.uplink, hostapi.Callers, hostapi.CallersRequest{Breakpoint: int(p.Breakpoint), Origin: origin})
	if list.Wait > 0 {
		a.budget.Postpone(int(p.Breakpoint), list.Wait)
		a.passOnWait(p)
	}
	return list
}
