package agent

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/budget"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

const capturePatience = 5 * time.Second

// A sharedCapture serves all the breakpoints that one thread hits in one place.
type sharedCapture struct {
	done    chan struct{}
	first   api.Segment
	stack   []byte
	refused bool // some callers were not read
	err     error
}

type captureKey struct {
	member   *member
	park     uint32
	function string
	line     int
}

// capture records a hit's stack across services and lets its request go on.
func (a *agent) capture(p *parkedHit, record *hostapi.HitRecord) {
	defer p.release()
	var loan *budget.Loan
	if a.limits.allow(record.Breakpoint) {
		loan = a.budget.Begin(record.Breakpoint)
	}
	defer a.passOnWait(p)
	if loan == nil {
		skip(record, tooMany)
		return
	}
	key := captureKey{p.member, p.Park, record.Function, record.Line}
	found, underWay := a.captures.LoadOrStore(key, &sharedCapture{done: make(chan struct{})})
	c := found.(*sharedCapture)
	if underWay {
		spend(loan, p.release) // the first hit keeps the thread
		<-c.done
	} else {
		a.readCapture(p, loan, c)
		a.captures.Delete(key)
		close(c.done)
	}
	if c.err != nil {
		skip(record, c.err.Error())
		return
	}
	locate(record, c.first)
	if record.Stack = c.stack; c.refused && record.Note == "" {
		record.Note = "not all callers were read: " + tooMany
	}
}

// readCapture keeps the thread parked only while its own process is read. The callers
// stay where they are because the reply is delayed.
func (a *agent) readCapture(p *parkedHit, loan *budget.Loan, c *sharedCapture) {
	var early hostapi.Origin
	var above hostapi.CallerList
	var asking sync.WaitGroup
	var first hostapi.PackedSegment
	var releaseReply func()
	spend(loan, func() {
		c.first, releaseReply, c.err = p.member.reader.Capture(p.Hit, func(t token.Token) {
			early = hostapi.Origin{Caller: t.Caller, Above: t.Above}
			asking.Go(func() { above = a.askForCallers(p, early) }) // they are read while this process is
		})
		p.release()
		a.label(p.member, c.first.Frames)
		first = hostapi.PackCaptured(c.first)
	})
	asking.Wait()
	if c.err == nil && c.first.Caller != early.Caller { // only a context led to the request
		above = a.askForCallers(p, hostapi.OriginOf(c.first))
	}
	releaseReply()
	c.stack, c.refused = hostapi.StoredStack{First: first, Callers: above.Callers}.Bytes(), above.Refused
}

// askForCallers returns none if the coordinator cannot be asked.
func (a *agent) askForCallers(p *parkedHit, origin hostapi.Origin) (list hostapi.CallerList) {
	if origin.Caller.IsZero() {
		return list
	}
	ctx, cancel := context.WithTimeout(a.ctx, capturePatience)
	defer cancel()
	list, _ = call(ctx, &a.uplink, hostapi.Callers, hostapi.CallersRequest{Breakpoint: int(p.Breakpoint), Origin: origin})
	a.budget.Postpone(int(p.Breakpoint), list.Wait)
	return list
}
