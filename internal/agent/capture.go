package agent

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/agent/unread"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	callersPatience = 10 * time.Second
	// longestDelay is what a park and a delayed reply can come to, however late the agent is.
	longestDelay = 50 * time.Millisecond
	// testPatience is how long a delayed reply waits to hear whether its callers are wanted.
	testPatience = 10 * time.Millisecond
)

var errNoCopy = errors.New("its agent was away, or lost its disk, and its process had no copy of it left")

// A shot is the copying of one thread. It serves all the breakpoints there that need the same.
type shot struct {
	done      chan struct{}
	stack     image.Stack
	chain     token.Chain
	unproven  *token.Chain // see image.Image
	goroutine int64
	trace     string
	guesses   bool             // at the trace id
	reading   *hostapi.Reading // of the condition, if a reader has answered
	err       error
}

type shotKey struct {
	member            *members.Member
	park              uint32
	size, depth, line int
	logs              bool
	selector          token.Selector
	breakpoint        uint32 // if it needs something of its own
}

// capture copies a pass that does not stop the fleet. Its request goes on, unless it is a logpoint's.
func (a *hitService) capture(p *visit) {
	p.chargeStall()
	if !p.mayDelay(p.intent.SnapshotWait()+p.intent.ParkLimit(), p.longestPark()) {
		p.Member.Traps.Postpone(p.Breakpoint, p.Edition, a.page.Real()+int64(delayedRest))
		p.uncaptured(tooDelayed)
		return
	}
	if rest := p.stallRest(); rest > 0 {
		p.Member.Traps.Postpone(p.Breakpoint, p.Edition, a.page.Real()+int64(rest))
		p.uncaptured(tooStalled)
		return
	}
	if wait := a.admit(p); wait > 0 {
		a.postpone(p, wait)
		p.uncaptured(tooMany)
		return
	}
	longest := p.longestDelay()
	depth, line := p.Member.Shown(p.Hit)
	key := shotKey{member: p.Member, park: p.Park, size: p.intent.CaptureSize, depth: depth, line: line, logs: p.intent.Log != "", selector: p.intent.Selector()}
	if p.state.NeedsVerdict() || p.counting != nil || len(p.needs.Values)+len(a.lacks.of(p)) > 0 {
		key.breakpoint = p.Breakpoint
	}
	defer p.yieldWhileSlow("its callers")()
	found, underWay := a.shots.LoadOrStore(key, &shot{done: make(chan struct{})})
	s := found.(*shot)
	if underWay {
		p.Release() // the first pass keeps the thread
		<-s.done
	} else {
		a.shoot(p, s)
		a.shots.Delete(key)
		close(s.done)
	}
	a.postpone(p, a.governor.Delayed(p.account(), min(p.age(), longest)))
	p.record.Goroutine, p.record.Trace = s.goroutine, cmp.Or(p.record.Trace, s.trace)
	if s.err != nil {
		p.uncaptured(s.err.Error())
		return
	}
	if p.part = s.stack[0]; !key.logs {
		attach(&p.record, s.stack)
	}
	p.state.Captured(p.whose(s.chain, s.unproven), key.logs || s.guesses && p.record.Trace == "")
	if s.reading != nil {
		unread.Apply(&p.state, &p.record, p.question(p.part, p.state.NeedsVerdict()), *s.reading)
	}
}

// longestDelay bounds how long a pass that is about to be copied delays its request. A thread that has left waited
// one park limit at most, so what a late agent reads afterwards costs the request nothing more, unless its reply is delayed.
func (p *visit) longestDelay() time.Duration {
	switch {
	case p.Member.Traps.IsParked(p.Hit), p.intent.Log == "" && p.test == "" && p.age() < longestDelay:
		return longestDelay
	case p.Outcome == trap.Copied:
		return 0
	}
	return trap.DefaultParkLimit
}

// shoot keeps the thread parked only while its own process is copied. The callers
// stay where they are because the reply is delayed. That is too short for a large
// capture, so its thread waits for them too, up to the end of its park.
func (a *hitService) shoot(p *visit, s *shot) {
	callers := callerSearch{pass: p}
	defer callers.releaseReplies()
	if p.intent.CaptureSize > image.DefaultSize {
		defer p.prolongPark()()
	}
	options := p.copyOptions()
	if p.intent.Log == "" {
		options.Traced = callers.traced
	}
	m, err := p.Member.CopyHit(p.Hit, options)
	if errors.Is(err, trap.ErrNotParked) {
		err = errNoCopy
	}
	if s.err = err; err != nil {
		return
	}
	if p.intent.Log == "" && p.intent.CaptureSize <= image.DefaultSize {
		p.Release()
	}
	s.stack, s.chain, s.unproven, s.goroutine = image.Stack{a.partOf(p.Member, m)}, m.Chain, m.Unproven, m.Goroutine
	if s.trace, s.guesses = m.SureTrace(), m.GuessesTrace(); p.intent.Log != "" || !p.isOwn(m.Chain) {
		return
	}
	if p.state.NeedsVerdict() || p.whose(m.Chain, m.Unproven) == pass.Unknown {
		ctx, cancel := context.WithTimeout(a.ctx, testPatience)
		defer cancel()
		if reading, err := a.readPass(ctx, p.question(s.stack[0], true)); err == nil {
			a.lacks.note(p, reading)
			if !reading.Met || !p.followsUntested() {
				s.reading = &reading
			}
			if !reading.Met {
				return
			}
		}
	}
	p.placeEarly(s)
	s.stack = append(s.stack, callers.above(m.Chain)()...)
}

func (p *visit) copyOptions() copier.Options {
	return copier.Options{Size: p.intent.CaptureSize, Needs: p.needs, Also: p.hits.lacks.of(p), Alone: p.intent.Log != "" && !p.intent.Selects()}
}

// A callerSearch gets the callers of one pass copied. It is for one goroutine.
type callerSearch struct {
	pass   *visit
	held   []token.Request
	origin hostapi.Origin
	result func() []image.Part
	// inTime says that the thread was still parked when its reply was delayed. Nothing ends a delay that comes after the reply.
	inTime atomic.Bool
}

// traced delays a request's reply. Unless a test may yet dismiss the pass, the callers are copied while its own process is.
func (c *callerSearch) traced(chain token.Chain) {
	c.holdReply(chain)
	if !c.pass.state.NeedsVerdict() && c.pass.isOwn(chain) {
		go c.above(chain)()
	}
}

func (c *callerSearch) holdReply(chain token.Chain) {
	m := c.pass.Member
	c.pass.hits.replyHolds.Add(heldReply{m, chain.Request})
	if records, err := m.Local.CallRecords(m.Local); err == nil && !chain.Token.Caller.IsZero() && c.pass.isOwn(chain) {
		c.inTime.Store(false)
		_ = records.HoldReply(m.Local, chain.Request) // without it, the callers may have returned
		c.inTime.Store(m.Traps.IsParked(c.pass.Hit))
	}
	c.held = append(c.held, chain.Request)
}

func (c *callerSearch) above(chain token.Chain) func() []image.Part {
	if origin := originOf(chain); c.result == nil || origin != c.origin {
		c.origin, c.result = origin, sync.OnceValue(func() (callers []image.Part) {
			if !origin.Caller.IsZero() { // with the coordinator away, they are left as a gap
				purpose := hostapi.Purpose{Breakpoint: int(c.pass.Breakpoint), Size: c.pass.intent.CaptureSize}
				done := c.pass.delayCallers(c.pass.longestHold())
				list, _ := c.pass.askForCallers(hostapi.CallersRequest{Purpose: purpose, Origin: origin})
				done(list.Waiting)
				callers = list.Callers
			}
			for i := range callers {
				if callers[i].Gap == string(api.GapReturned) && !c.stillHolds(chain) { // it may have waited at the hit, and have had its reply since
					callers[i].Gap = string(api.GapTooLate)
				}
			}
			return callers
		})
	}
	return c.result
}

// stillHolds reports whether a request has not been answered since its pass.
func (c *callerSearch) stillHolds(chain token.Chain) bool {
	if chain.Returned || chain.Orphaned { // its handler was done before
		return true
	}
	local := c.pass.Member.Local
	records, err := local.CallRecords(local)
	return err == nil && records.IsReplyHeld(chain.Request) && c.inTime.Load()
}

func (c *callerSearch) releaseReplies() {
	m := c.pass.Member
	for _, request := range c.held {
		c.pass.hits.replyHolds.Done(heldReply{m, request}, func() {
			if records, err := m.Local.CallRecords(m.Local); err == nil {
				_ = records.ReleaseReply(m.Local, request) // the delay also ends by itself
			}
		})
	}
}

func (p *visit) askForCallers(request hostapi.CallersRequest) (hostapi.CallerList, error) {
	a := p.hits
	ctx, cancel := context.WithTimeout(a.ctx, callersPatience)
	defer cancel()
	list, err := uplink.Call(ctx, &a.uplink, hostapi.Callers, request)
	a.governor.Postpone(p.account(), list.Wait)
	return list, err
}

// postpone spares threads a wait at a breakpoint whose hits would not be read.
func (a *hitService) postpone(p *visit, wait time.Duration) {
	if wait <= 0 {
		return
	}
	until := a.page.Real() + int64(wait)
	for _, m := range a.members.All() {
		if m.Traps != nil && m.Group == p.Member.Group {
			m.Traps.Postpone(p.Breakpoint, p.Edition, until)
		}
	}
}

func originOf(chain token.Chain) hostapi.Origin {
	return hostapi.Origin{Caller: chain.Token.Caller, Above: chain.Token.Above}
}

func attach(record *hostapi.HitRecord, stack image.Stack) {
	record.Stack, record.Builds, record.Revision = stack.Bytes(), stack.Builds(), stack.Images()
	record.Note = cmp.Or(record.Note, stack.Note())
}
