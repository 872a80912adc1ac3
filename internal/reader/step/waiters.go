package step

import (
	"errors"
	"slices"
	"strings"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/token"
)

// A waiter is the goroutine in which a step goes on once its own has ended. It is planned for
// before that, since what the step's goroutine does last may wake it.
type waiter struct {
	*Leg
	tookOver bool // the step's own goroutine has no further line
	replans  int
	// isOnItsWay says that it had yet to reach a wait when it was planned for, and mayNotJoin that it may never reach one for this goroutine.
	isOnItsWay, mayNotJoin bool

	// Set while it is kept at a hit that it has reached early.
	hit      uint64
	progress hostapi.Progress
	looks    int
}

func (w *waiter) isEarly(hit uint64) bool { return w.progress != hostapi.Going && w.hit == hit }

func isGone(err error) bool { return errors.As(err, new(stack.NoGoroutineError)) }

func (p *Process) hasOwnFrame(frames []stack.Frame) bool {
	return slices.ContainsFunc(frames, func(f stack.Frame) bool { return p.isOwn(f.Call) })
}

// waiters returns who may wait for a goroutine that is in the last frame of the program's own: those that started it, up to the handler.
func (p *Process) waiters(g *Goroutine) []token.Goroutine {
	callers := g.Frames[g.Top+1:]
	if exit := depthOf(callers, "runtime.Goexit"); exit >= 0 { // the frames above it never run again
		callers = callers[:exit]
	}
	if p.hasOwnFrame(callers) {
		return nil
	}
	chain, err := p.Request(g, false)
	switch {
	case err != nil, chain.Workers > 0, chain.Inbound == 0 && p.isCalledInLoop(g): // a job's sender does not wait for its worker to end
		return nil
	case len(chain.Goroutines) > 1:
		return chain.Goroutines[1:]
	case chain.Inbound != 0 || slices.ContainsFunc(g.Frames, isServer):
		return nil
	}
	// With no request to share, a parent counts if it now waits, or the process serves nobody.
	parent, err := p.parentOf(g)
	if err != nil {
		return nil
	}
	if wait := p.waitOf(parent); chain.Origin != token.Root && !isJoin(wait) && !strings.HasPrefix(wait, "chan receive") && wait != "select" {
		return nil
	}
	return []token.Goroutine{parent}
}

// isCalledInLoop reports whether a caller of the frame on show may make its call again, as a library's worker does.
// The goroutine is then not about to end, and whoever started it does not wait for this call.
func (p *Process) isCalledInLoop(g *Goroutine) bool {
	return slices.ContainsFunc(g.Frames[callerOf(g.Frames, g.Top):], func(f stack.Frame) bool {
		if !canTrap(f) || !isOpen(f) {
			return false
		}
		code := p.Build.Machine.Code(f.Compiled)
		call := code.Find(f.At)
		return call >= 0 && code.Reach(code[call].Next, func(int) bool { return false })[call]
	})
}

// isServer tells a handler's stack in a build with no hooks. Nobody waits for its goroutine.
func isServer(f stack.Frame) bool {
	return f.Compiled != nil && (isBelow(f.Compiled.Unit.Path, "net/http") || f.Compiled.Unit.Path == "google.golang.org/grpc")
}

// parentOf returns the goroutine that started one, which may have ended. With no hooks it must be searched for.
func (p *Process) parentOf(g *Goroutine) (parent token.Goroutine, err error) {
	if parent.ID, err = p.Stacks.Memory.Word(g.Owner.Addr + p.Build.layout.G.Parent); err != nil {
		return parent, err
	}
	switch {
	case parent.ID == 0:
		return parent, stack.NoGoroutineError(0)
	case p.Records != nil:
		parent.Addr, err = p.Records.Starter(g.Owner.Addr)
		return parent, err
	}
	found, err := p.Stacks.Find(int64(parent.ID))
	parent.Addr = found.Addr
	return parent, err
}

func isJoin(wait string) bool { return strings.HasPrefix(wait, "sync.WaitGroup.Wait") }

// waitOf returns why a goroutine is parked, or "" if it is not.
func (p *Process) waitOf(name token.Goroutine) string {
	switch g, err := p.state(name); {
	case err != nil:
		return "gone"
	case g.Status != stack.Waiting:
		return ""
	default:
		return p.Stacks.State(g)
	}
}

// planWaiter plans for the first of some goroutines that has a line of its own to go on from.
func (l *Leg) planWaiter(candidates ...token.Goroutine) {
	l.waiter = waiter{replans: l.waiter.replans}
	for _, name := range candidates {
		g, err := l.find(name)
		if err != nil || !l.hasOwnFrame(g.Frames) {
			continue
		}
		depth := l.ownDepth(g)
		if l.waiter.replans == 0 && !l.hasReachedWait(g, depth) {
			leg, willJoin := l.toNextWait(g, depth)
			isInLibrarysWait := depthOf(g.Frames[:depth], blockers...) >= 0
			if willJoin || !isInLibrarysWait {
				l.waiter.Leg, l.waiter.isOnItsWay, l.waiter.mayNotJoin = leg, true, !willJoin
				return
			}
		}
		l.waiter.Leg = l.toOwnFrame(g)
		return
	}
}

// blockers are the functions in which a library's future, pool or pipe waits for another goroutine.
var blockers = []string{"runtime.chanrecv", "runtime.chansend", "runtime.selectgo", "sync.(*Cond).Wait"}

// ownDepth returns that of the innermost frame of the program's own, or -1.
func (p *Process) ownDepth(g *Goroutine) int {
	return slices.IndexFunc(g.Frames, func(f stack.Frame) bool { return p.isOwn(f.Call) })
}

// toOwnFrame plans for a goroutine to come back to its innermost frame of the program's own, or to go
// on to its next line if it is running that. It returns nil if it has none.
func (p *Process) toOwnFrame(g *Goroutine) *Leg {
	depth := p.ownDepth(g)
	if depth < 0 {
		return nil
	}
	l := p.newLeg(g.name())
	l.scope = l.scopeOf(g, depth, false)
	l.planFrames(g, true)
	return l
}

func (l *Leg) advanceWaiter(hit uint64, g *Goroutine) (hostapi.Progress, error) {
	progress, err := l.waiter.take(g)
	if progress == hostapi.Going || err != nil {
		return hostapi.Going, err
	}
	l.waiter.hit, l.waiter.progress, l.waiter.looks = hit, progress, 0
	return l.judgeWaiter(), nil
}

// judgeWaiter keeps the waiter at its line while the step's goroutine runs, since what woke it may be the last thing
// which that does. The waiter's hit holds the clock, which the scheduler reads too. So if that goroutine is not on
// a thread, or asks for the time, the waiter goes on, and the step keeps up with it for some lines.
func (l *Leg) judgeWaiter() hostapi.Progress {
	const maxLooks, maxReplans = 50, 16
	w := &l.waiter
	g, err := l.find(l.goroutine)
	w.tookOver = w.tookOver || isGone(err) || err == nil && !l.scope.libraries && l.isFinishing(g)
	switch w.looks++; {
	case w.tookOver:
		l.plan.At, l.plan.Note, l.plan.Depth, l.plan.Line = w.plan.At, w.plan.Note, w.plan.Depth, w.plan.Line
		return w.progress
	case w.looks < maxLooks && err == nil && g.Owner.Status == stack.Running && (w.looks == 1 || !g.Position.Saved):
		return hostapi.Early
	}
	if w.replans++; w.replans <= maxReplans {
		l.planWaiter(w.goroutine)
	} else {
		l.planWaiter()
	}
	return hostapi.Going
}

// isFinishing reports whether a goroutine has no frame of the program's own left, or waits for a thread or for the clock
// in one that will only return. Waking another goroutine reads the clock. The hit that says so may not have been seen yet.
func (p *Process) isFinishing(g *Goroutine) bool {
	depth := p.ownDepth(g)
	if depth < 0 {
		return true
	}
	code := p.Build.Machine.Code(g.Frames[depth].Compiled)
	isHeldUp := g.Owner.Status == goruntime.StatusRunnable || g.Owner.Status == stack.Running && p.Stacks.IsReadingClock(g.Owner)
	if !isHeldUp || code == nil || p.hasOwnFrame(g.Frames[depth+1:]) {
		return false
	}
	for i, mayRun := range code.Reach([]int{code.Find(g.Frames[depth].PC)}, func(int) bool { return false }) {
		if mayRun && (code[i].IsCall || code[i].Stores) {
			return false
		}
	}
	return true
}

// handOver leaves the rest of a step to the waiter, and reports whether it could. One that
// is still parked when the goroutine has ended, and not on a WaitGroup, waits for something else.
func (l *Leg) handOver(g *Goroutine) bool {
	if l.waiter.isOnItsWay {
		l.catchUpWithWaiter()
	}
	if l.waiter.Leg == nil {
		return false
	}
	isEnding, wait := l.deadEnd(g) == goroutineEnds, l.waitOf(l.waiter.goroutine)
	if wait == "gone" || isEnding && (wait != "" && !isJoin(wait) || l.waiter.mayNotJoin) {
		return false
	}
	l.waiter.tookOver, l.plan.Mark = true, token.Goroutine{}
	if l.reset(l.goroutine); !isEnding {
		l.watchGoroutineEnd()
	}
	return true
}

// catchUpWithWaiter plans afresh for one that was on its way to a wait, unless it stands at the trap that follows one.
func (l *Leg) catchUpWithWaiter() {
	g, err := l.find(l.waiter.goroutine)
	if err == nil && len(g.Frames) > 0 && len(l.waiter.at[g.Frames[0].PC]) > 0 {
		l.waiter.isOnItsWay, l.waiter.mayNotJoin = false, false
		return
	}
	l.planWaiter(l.waiter.goroutine)
}

// toCaller plans for a remote call to return to the program's own code. A caller that has
// only library frames, as a proxy has, gets no leg, and the call above it is returned if there is one.
func (p *Process) toCaller(link token.Link) (l *Leg, above token.Link, err error) {
	if p.Records == nil {
		return nil, above, token.ErrNotWoven
	}
	chain, err := p.Records.Resolve(link)
	if err != nil {
		return nil, above, err
	}
	for _, name := range chain.Goroutines {
		g, err := p.find(name)
		if err != nil {
			return nil, above, err
		}
		if len(g.Frames) > 0 && p.isOwn(g.Frames[0].Call) {
			return nil, above, token.ErrReturned
		}
		if l = p.toOwnFrame(g); l != nil {
			l.plan.Link = link
			return l, above, nil
		}
	}
	return nil, chain.Token.Caller, nil
}

// toFirstOwnFrame is toCaller for goroutines whose call has ended already. It returns nil if none has a frame of the program's own.
func (p *Process) toFirstOwnFrame(goroutines []token.Goroutine) (*Leg, error) {
	for _, name := range goroutines {
		g, err := p.find(name)
		if err != nil {
			return nil, err
		}
		if l := p.toOwnFrame(g); l != nil {
			return l, nil
		}
	}
	return nil, nil
}
