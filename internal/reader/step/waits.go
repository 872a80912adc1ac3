package step

import (
	"slices"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
)

// A goroutine can end before its starter has come to the statement that waits for it. The step
// then ends after that wait, and never on whichever line the starter happens to be running.

const joinFunction = "sync.(*WaitGroup).Wait"

// leadsTo reports whether a call is of a function, or reaches it through at most so many others.
func (b *Build) leadsTo(call machine.Call, name string, through int) bool {
	callee := b.Machine.Callee(call)
	if callee == nil || callee.Name == name || through == 0 || isOpaque(callee) {
		return callee != nil && callee.Name == name
	}
	return slices.ContainsFunc(b.Machine.Outline(callee).Calls, func(inner machine.Call) bool { return b.leadsTo(inner, name, through-1) })
}

// joins reports whether a call waits on a sync.WaitGroup, by itself or as an errgroup does.
func (b *Build) joins(call machine.Call) bool { return b.leadsTo(call, joinFunction, 1) }

func (b *Build) waits(call machine.Call) bool { return b.receives(call) || b.joins(call) }

func (b *Build) startsGoroutine(call machine.Call) bool { return b.leadsTo(call, "runtime.newproc", 1) }

// hasReachedWait reports whether a goroutine is in a wait, or has left one and started no goroutine since.
// Its innermost frame of the program's own is at depth.
func (p *Process) hasReachedWait(g *Goroutine, depth int) bool {
	if depthOf(g.Frames[:depth], joinFunction, "runtime.coroswitch") >= 0 {
		return true
	}
	for _, f := range g.Frames[depth:] {
		if !p.isOwn(f.Call) {
			continue
		}
		code := p.Build.Machine.Code(f.Compiled)
		at := code.Find(f.At)
		if at < 0 {
			continue
		}
		isWait := func(i int) bool { return p.Build.waits(code[i].Transfer) }
		if isWait(at) && isInCall(f) {
			return true
		}
		var starts, afterWaits []int
		for i := range code {
			if isWait(i) {
				afterWaits = append(afterWaits, code[i].Next...)
			} else if p.Build.startsGoroutine(code[i].Transfer) {
				starts = append(starts, i)
			}
		}
		switch {
		case isWait(at), code.Reach(starts, isWait)[at]:
			return false
		case code.Reach(afterWaits, isWait)[at]:
			return true
		}
	}
	return false
}

func isInCall(f stack.Frame) bool { return f.At != f.PC }

// toNextWait plans for a goroutine to return from the first wait on each of its ways on from the frame at depth.
// It also reports whether all of those ways lead to a join.
func (p *Process) toNextWait(g *Goroutine, depth int) (l *Leg, willJoin bool) {
	l = p.newLeg(g.name())
	l.scope = l.scopeOf(g, depth, false)
	joins, others := 0, 0
	for first := depth; p.hasOwnFrame(g.Frames[first:]); first = callerOf(g.Frames, first) {
		f := g.Frames[first]
		if !p.hasOwnFrame(g.Frames[first:callerOf(g.Frames, first)]) {
			continue
		}
		fn := p.Build.Function(f.Compiled)
		if fn == nil || f.PC >= fn.End {
			return l, false
		}
		var waits []int
		reached := fn.Code.Reach([]int{fn.Code.Find(f.PC)}, func(i int) bool {
			isWait := p.Build.waits(fn.Code[i].Transfer) && len(fn.Code[i].Next) > 0
			if isWait && !slices.Contains(waits, i) {
				waits = append(waits, i)
			}
			return isWait
		})
		for _, i := range waits {
			(&scan{Leg: l, fn: fn, base: baseOf(f), from: i}).watchOwnReturn()
			if p.Build.joins(fn.Code[i].Transfer) {
				joins++
			} else {
				others++
			}
		}
		mayReturn := false
		for i, isReached := range reached {
			mayReturn = mayReturn || isReached && (fn.Code[i].Returns || fn.Code[i].Transfer.IsTail)
		}
		if !mayReturn {
			return l, joins > 0 && others == 0
		}
	}
	return l, false
}

// watchOwnReturn watches for the call that the scan is from to return to the program's own code.
func (s *scan) watchOwnReturn() {
	calls := s.fn.CallsAt(s.from)
	for depth, call := range calls {
		s.within = calls[depth:]
		if s.isOwn(call) && s.watchReturn(s.from+1) {
			return
		}
	}
}
