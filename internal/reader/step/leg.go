package step

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// A Leg is the part of a step that is made in one process. It is for one caller at a time.
type Leg struct {
	*Process // as it is now
	traps

	goroutine token.Goroutine // the one that it waits for
	scope     scope           // the frames that it may end in
	search    *search         // nil unless it goes into calls
	waiter    waiter

	// serving, if it is not zero, is a request that has no frame of the program's own. The leg lasts only while its goroutine serves that.
	serving uint64

	// message, if it is not zero, is the request that stands for the message which the goroutine had as the step began.
	message uint64

	// answering is the request whose handler the goroutine ran as the step began, if any. What proves that may be gone as it returns.
	answering answering

	// outsideCalls, if it is set, holds unless a goroutine has gone into a transport to make a remote call. What the
	// request runs next is then the callee's handler, and not a codec or a tracer that the transport calls back.
	outsideCalls *cond.Expr

	// replanned says that the call on show has returned to a library, whose results are not its own.
	replanned bool

	plan hostapi.LegPlan // all but its places
}

func (p *Process) newLeg(g token.Goroutine) *Leg {
	l := &Leg{Process: p}
	if l.reset(g); p.Records != nil && g.Addr != 0 {
		const size = token.ShelteredBytes
		var now [wordSize]byte
		offset := int64(p.Records.Offsets().Sheltered)
		_, _ = p.Stacks.Memory.ReadAt(now[:size], int64(g.Addr)+offset) // a g that cannot be read fails the step anyway
		shelters := cond.Load(cond.Offset(cond.Reg(cond.G), offset), size)
		l.outsideCalls = cond.Less(shelters, cond.Const(binary.LittleEndian.Uint64(now[:])+1), false)
	}
	return l
}

// reset drops all that was planned, and goes on with one goroutine.
func (l *Leg) reset(g token.Goroutine) {
	l.goroutine, l.scope, l.search, l.traps = g, scope{}, nil, newTraps(g)
}

// fromHit plans a step of a thread that is parked at a hit. A step into an inlined call may end with no need to move.
func (p *Process) fromHit(hit trap.Hit, kind api.StepKind) (*Leg, hostapi.Progress, error) {
	g, err := p.atHit(hit)
	switch {
	case err != nil:
		return nil, hostapi.Going, err
	case g.Owner.ID == 0 || len(g.Frames) == 0 || g.Frames[0].Func == nil || g.Frames[0].System:
		return nil, hostapi.Going, errors.New("the thread is in the runtime's own code, which cannot be stepped; use continue")
	case p.deadEnd(g) != "":
		return nil, hostapi.Going, fmt.Errorf("%s; use continue", p.deadEnd(g))
	}
	l := p.newLeg(g.name())
	switch kind {
	case api.StepRemote, api.StepUntil:
		return l, hostapi.Going, l.followRequest(g)
	case api.StepInto, api.StepLibraries:
		if l.search = l.newSearch(kind == api.StepLibraries); p.Records != nil {
			l.plan.Mark, l.plan.Heirs = l.goroutine, true
		}
	case api.StepOver, api.StepOut:
	default:
		return nil, hostapi.Going, fmt.Errorf("%q is not a kind of step", kind)
	}
	if stop, ok := l.inlinedStart(g); ok {
		progress, err := l.arriveAs(g, stop.Depth, stop.Line)
		l.describe(g)
		return l, progress, err
	}
	if chain, err := l.Request(g, false); err == nil && chain.Request.IsMessage() && chain.Request.Handler == l.goroutine {
		l.message = chain.Inbound
	}
	l.planWaiter(l.waiters(g)...)
	l.scope, l.answering = l.scopeOf(g, g.Top, kind == api.StepOut), l.answeringOf(g)
	l.planFrames(g, true)
	progress, err := l.fire(g, true)
	return l, progress, err
}

// report says what the leg now needs, or where it has ended.
func (l *Leg) report() hostapi.LegPlan {
	plan := l.plan
	plan.Goroutine, plan.Places, plan.Ends, plan.Review = l.goroutine, l.places(), l.ends(), l.isWide()
	if l.waiter.Leg != nil && l.waiter.tookOver {
		plan.Goroutine, plan.Link = l.waiter.goroutine, l.waiter.plan.Link
	}
	return plan
}

// advance takes in a hit of one of the leg's traps.
func (l *Leg) advance(hit trap.Hit) (hostapi.Progress, error) {
	if l.waiter.isEarly(hit.Seq) {
		return l.judgeWaiter(), nil
	}
	g, err := l.atHit(hit)
	if err != nil || g.Owner.ID == 0 || len(g.Frames) == 0 {
		return hostapi.Going, err
	}
	if l.waiter.Leg != nil && g.name() == l.waiter.goroutine {
		return l.advanceWaiter(hit.Seq, g)
	}
	return l.take(g)
}

func (l *Leg) use(p *Process) {
	if l.Process = p; l.waiter.Leg != nil {
		l.waiter.Process = p
	}
}

// take acts on a goroutine that is at one of the traps.
func (l *Leg) take(g *Goroutine) (progress hostapi.Progress, err error) {
	l.plan.Depth, l.plan.Line, l.plan.Note, l.plan.Returned, l.asleep = 0, 0, "", nil, nil
	defer func() {
		if progress != hostapi.Going {
			l.describe(g)
		}
	}()
	switch over, err := l.isRequestOver(g); {
	case err != nil:
		return hostapi.Going, err
	case over:
		return l.endWithRequest(), nil
	}
	return l.fire(g, false)
}

// describe says where a goroutine is shown, if the leg ends there.
func (l *Leg) describe(g *Goroutine) {
	f := g.Frames[min(l.plan.Depth, len(g.Frames)-1)]
	l.plan.At = l.frameAt(f, cmp.Or(l.plan.Line, f.Line), g.Owner.ID)
	l.plan.At.LineInferred = l.plan.At.LineInferred && l.deadEnd(g) == ""
	l.plan.Note = cmp.Or(l.deadEnd(g), l.plan.Note, l.leftMessage(g))
}

// leftMessage says so if the step has outlasted the work on its message, as it does at the end of a turn of a consumer's loop.
func (l *Leg) leftMessage(g *Goroutine) string {
	if l.message == 0 || g.name() != l.goroutine {
		return ""
	}
	if chain, err := l.Request(g, false); err == nil && chain.Inbound == l.message {
		return ""
	}
	return "the goroutine no longer works on just the message that it had, so what follows may be for other requests"
}

func (p *Process) frameAt(f stack.Frame, line int, goroutine int64) api.Frame {
	frame := api.Frame{File: f.File, Line: line, Place: api.Place{Goroutine: goroutine}}
	if f.Func != nil {
		frame.Function, frame.LineInferred = symbols.DisplayName(f.Func.Name), p.IsLineInferred(f, line)
	}
	return frame
}

func arrive(*Goroutine) (hostapi.Progress, error) { return hostapi.Arrived, nil }

// arriveAs ends the leg with a frame other than the innermost on show, or on another line than its address has.
func (l *Leg) arriveAs(g *Goroutine, depth, line int) (hostapi.Progress, error) {
	if l.plan.Depth = depth; depth < len(g.Frames) && g.Frames[depth].Line != line {
		l.plan.Line = line
	}
	return hostapi.Arrived, nil
}
