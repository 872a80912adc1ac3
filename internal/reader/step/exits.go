package step

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// A frame can end other than by returning to one in which the step may end: a panic or Goexit can take it away, or it can be the last.

// Why a step has ended at no line of the program's. It cannot go on from there.
const (
	goroutineEnds = "the goroutine is ending"
	programEnds   = "main has returned, so the program is ending"
	unrecovered   = "nothing has recovered the goroutine's panic, so the process will die"
	leavesGo      = "the goroutine returns from here to the runtime or to C, where it has no further line"
)

// deferReturn runs the deferred calls of a function that returns.
const deferReturn = "runtime.deferreturn"

// unwinders run a goroutine's deferred calls, and do not return.
var unwinders = []string{"runtime.gopanic", "runtime.Goexit"}

func isUnwinder(fn *symbols.Func) bool { return fn != nil && slices.Contains(unwinders, fn.Name) }

// depthOf returns that of the innermost frame of any of the runtime's functions, or -1.
func depthOf(frames []stack.Frame, names ...string) int {
	return slices.IndexFunc(frames, func(f stack.Frame) bool { return f.Compiled != nil && slices.Contains(names, f.Compiled.Name) })
}

// deadEnd says why a goroutine cannot be stepped from where it is, if that is so.
func (p *Process) deadEnd(g *Goroutine) string {
	top := g.Frames[0]
	switch {
	case depthOf(g.Frames, "runtime.fatalpanic") >= 0:
		return unrecovered
	case depthOf(g.Frames, "runtime.throw", "runtime.fatal", "runtime.fatalthrow", "runtime.fatalsignal", "runtime.raisebadsignal") >= 0:
		return "the process is dying of a fatal error"
	case depthOf(g.Frames, "runtime.goexit", "runtime.goexit1") == 0:
		return goroutineEnds
	case depthOf(g.Frames, "runtime.main") == 0:
		return programEnds
	case isForeign(g.Frames[callerOf(g.Frames, 0):]) && slices.Contains(p.Build.returnsOf(top.Compiled), top.PC):
		return leavesGo
	}
	return ""
}

// isForeign reports whether some callers are all C's or the runtime's, as those of a finalizer are.
func isForeign(callers []stack.Frame) bool {
	return !slices.ContainsFunc(callers, isOpen) && depthOf(callers, append(unwinders, "runtime.main")...) < 0 &&
		slices.ContainsFunc(callers, func(f stack.Frame) bool {
			return f.Func == nil || isOpaque(f.Compiled) && !f.Func.Wrapper && f.Func.Name != "runtime.goexit"
		})
}

// isOpen reports whether any step could end in a frame.
func isOpen(f stack.Frame) bool { return !f.System && canEndIn(f.Call) }

func (b *Build) returnsOf(fn *symbols.Func) (pcs []uint64) {
	if fn == nil {
		return nil
	}
	for _, in := range b.Machine.Code(fn) {
		if in.Returns {
			pcs = append(pcs, in.PC)
		}
	}
	return pcs
}

// watchPanics plans for the goroutine to begin to unwind, which any instruction may cause.
func (l *Leg) watchPanics() {
	for _, name := range unwinders {
		l.onEntry(l.Build.Table.Func(name), watch{hit: func(g *Goroutine) (hostapi.Progress, error) {
			l.watchUnwinding(g)
			return hostapi.Going, nil
		}})
	}
}

// watchUnwinding plans for the deferred calls of the step's frame and of those above, and for where each goes on if one recovers.
func (l *Leg) watchUnwinding(g *Goroutine) {
	if l.isUnwinding {
		l.watchRecoveries(g)
		return
	}
	l.isUnwinding = true
	l.onEntry(l.Build.Table.Func("runtime.fatalpanic"), watch{hit: arrive})
	l.watchGoroutineEnd()
	l.watchRecoveries(g)
	for _, name := range unwinders {
		if fn := l.Build.Table.Func(name); fn != nil {
			for _, call := range l.Build.Machine.Outline(fn).Calls {
				if call.Target == 0 {
					l.add(watch{pc: call.PC, looksAhead: true, hit: func(g *Goroutine) (hostapi.Progress, error) { return hostapi.Going, l.enterDeferred(g, call) }})
				}
			}
		}
	}
}

// enterDeferred follows the deferred call that is about to be made, unless a frame that the step passes over deferred it.
func (l *Leg) enterDeferred(g *Goroutine, call machine.Call) error {
	l.watchPanics() // it may panic in turn
	if l.search == nil {
		layout := l.Build.layout
		unwinding, err := l.Stacks.Memory.Word(g.Owner.Addr + layout.G.Panic)
		if err != nil {
			return err
		}
		word, err := l.Stacks.Memory.Word(unwinding + layout.Panic.SP)
		sp := layout.Deferrer(word, g.Owner.Stack.End)
		if err != nil || !slices.ContainsFunc(g.Frames, func(f stack.Frame) bool { return f.SP == sp && baseOf(f) <= l.scope.base }) {
			return err
		}
		l.search = l.newSearch(false)
	}
	l.search.follow(l.Build.Table.FuncAt(g.Position.Regs.General[call.Through]), true)
	return nil
}

// watchRecoveries plans for each frame to go on at its call of deferreturn, as it does once one of its deferred calls has recovered.
func (l *Leg) watchRecoveries(g *Goroutine) {
	for _, f := range g.Frames {
		if f.Inlined() || !canTrap(f) || l.search == nil && baseOf(f) > l.scope.base {
			continue
		}
		for _, call := range l.Build.Machine.Outline(f.Compiled).Calls {
			if callee := l.Build.Machine.Callee(call); callee != nil && callee.Name == deferReturn {
				l.add(watch{pc: call.PC, depth: f.Depth(), hit: func(g *Goroutine) (hostapi.Progress, error) { return l.recovered(g, f.Line) }})
			}
		}
	}
}

// recovered shows a frame on the line that the panic came through. Its address may bear that of a return which does not run.
func (l *Leg) recovered(g *Goroutine, line int) (hostapi.Progress, error) {
	switch {
	case l.counts(g.Frames[0]):
		return l.arriveAs(g, 0, line)
	case slices.ContainsFunc(g.Frames, l.counts) || g.name() != l.goroutine || l.serving != 0:
		return l.planAgain(g)
	}
	return l.leave(g)
}

// planEnd plans for a goroutine whose frames from a depth on are none that the step can end in.
func (l *Leg) planEnd(g *Goroutine, depth int) {
	for depth < len(g.Frames) && (g.Frames[depth].System || baseOf(g.Frames[depth]) >= l.scope.base && l.scope.base != 0) {
		depth++
	}
	callers := g.Frames[depth:]
	switch open, main := slices.IndexFunc(callers, isOpen), depthOf(callers, "runtime.main"); {
	case open >= 0:
		l.onResume(callers[open], l.leave)
	case depthOf(callers, "runtime.doInit1") >= 0:
		l.watchNextInit()
	case main >= 0:
		l.onResume(callers[main], arrive)
	case isForeign(callers):
		if last := lastIndex(g.Frames[:depth], isOpen); last >= 0 {
			for _, pc := range l.Build.returnsOf(g.Frames[last].Compiled) {
				l.add(watch{pc: pc, depth: baseOf(g.Frames[last]) + wordSize, hit: arrive})
			}
		}
		fallthrough
	default:
		l.watchGoroutineEnd()
	}
}

func lastIndex[T any](list []T, wanted func(T) bool) int {
	for i, each := range slices.Backward(list) {
		if wanted(each) {
			return i
		}
	}
	return -1
}

// watchNextInit plans for the runtime to go on to the next of the program's own init functions, or to main.
func (l *Leg) watchNextInit() {
	for _, fn := range append(slices.Clone(l.Build.ownFunctions("init.")), l.Build.Table.Func("main.main")) {
		if fn == nil || places.IsLiteral(fn) {
			continue
		}
		l.onEntry(fn, watch{hit: func(*Goroutine) (hostapi.Progress, error) {
			l.search = l.newSearch(false)
			l.search.follow(fn, true)
			return hostapi.Going, nil
		}})
	}
}

func (l *Leg) watchGoroutineEnd() {
	l.onEntry(l.Build.Table.Func("runtime.goexit1"), watch{hit: func(g *Goroutine) (hostapi.Progress, error) {
		if g.name() == l.goroutine {
			return l.leave(g)
		}
		l.goroutines = slices.DeleteFunc(l.goroutines, func(other token.Goroutine) bool { return other == g.name() })
		l.watchGoroutineEnd()
		return hostapi.Going, nil
	}})
}

// leave is for a goroutine that has no frame left in which the step can end. The step goes
// on in whoever waits for it, here or in a remote caller, or else it ends where it is.
func (l *Leg) leave(g *Goroutine) (hostapi.Progress, error) {
	if l.serving != 0 {
		return l.endWithRequest(), nil
	}
	if l.handOver(g) {
		return hostapi.Going, nil
	}
	chain, err := l.Request(g, false)
	if err != nil {
		return hostapi.Going, err
	}
	isHandler := chain.Request.Handler == g.name()
	// A middleware's goroutine ends before its request does, which leaves a step nowhere to be but in a remote caller.
	if !isHandler && l.answering.goroutine == g.name() && l.answering.Origin == token.Remote {
		isHandler, chain = true, l.answering.Chain
	}
	if isHandler && l.search != nil && !l.search.inLibraries && l.deadEnd(g) == "" && !l.methodOf(chain).IsGRPC {
		l.serving = chain.Inbound // a router may have more handlers to run
		l.planFrames(g, false)
	} else {
		l.reset(l.goroutine)
	}
	l.plan.Note = api.LeftOwnCode
	switch {
	case isHandler && chain.Origin == token.Remote:
		l.plan.Link = chain.Token.Caller
		return hostapi.Leaving, nil
	case l.serving != 0:
		return hostapi.Going, nil
	}
	return hostapi.Arrived, nil
}

// isRequestOver reports whether the goroutine has stopped serving the request that the leg follows.
func (l *Leg) isRequestOver(g *Goroutine) (bool, error) {
	if l.serving == 0 || g.name() != l.goroutine {
		return false, nil
	}
	chain, err := l.Request(g, false)
	return chain.Inbound != l.serving || chain.Request == token.Request{}, err
}

// endWithRequest ends the leg. If the request has a remote caller, the step goes on there.
func (l *Leg) endWithRequest() hostapi.Progress {
	l.reset(l.goroutine)
	if l.serving = 0; !l.plan.Link.IsZero() {
		return hostapi.Going
	}
	l.plan.Note = api.LeftOwnCode
	return hostapi.Arrived
}
