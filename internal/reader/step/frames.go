package step

import (
	"slices"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/stack"
)

// planFrames plans from where a goroutine is, and goes up its stack for as long as a frame can return without the step ending.
// If the step begins here, the stop that it is at does not end it.
func (l *Leg) planFrames(g *Goroutine, begins bool) {
	l.watchPanics()
	lastCounted := -1
	for i, f := range g.Frames {
		if l.counts(f) || isUnwinder(f.Compiled) {
			lastCounted = i
		}
	}
	for first := 0; first < len(g.Frames); first = callerOf(g.Frames, first) {
		switch f := g.Frames[first]; {
		case isUnwinder(f.Compiled):
			l.watchUnwinding(g)
			return
		case first > lastCounted && l.serving == 0 && g.name() == l.goroutine:
			l.planEnd(g, first)
			return
		case l.search != nil && f.Compiled != nil && f.Compiled.Name == deferReturn:
			l.search.watchCalls(f.Compiled)
		case canTrap(f) && !l.planFrame(g, first, callerOf(g.Frames, first), begins):
			return
		}
	}
	if g.name() == l.goroutine {
		l.planEnd(g, len(g.Frames))
	}
}

// callerOf returns the depth of the first frame above one that is not in the same compiled function.
func callerOf(frames []stack.Frame, depth int) int {
	for depth < len(frames)-1 && frames[depth].Inlined() {
		depth++
	}
	return depth + 1
}

// counts reports whether the step may end in a frame.
func (l *Leg) counts(f stack.Frame) bool {
	return !f.System && (l.scope.has(activationOf(f)) || l.search != nil && l.search.wants(f.Call))
}

// planFrame plans for the frames of one compiled function, and reports whether that may return before the leg is next asked.
func (l *Leg) planFrame(g *Goroutine, first, end int, begins bool) (returns bool) {
	f, counts := g.Frames[first], slices.ContainsFunc(g.Frames[first:end], l.counts)
	isInCall := f.Regs == nil
	switch {
	case !counts && l.search == nil:
		return true
	case !counts && isInCall && !l.Build.isSmall(f.Compiled): // what more it may call is worked out only if the step gets that far
		l.onResume(f, l.planAgain)
		return false
	}
	fn := l.Build.Function(f.Compiled)
	if fn == nil {
		return true
	}
	s := scan{Leg: l, fn: fn, base: baseOf(f), from: fn.Code.Find(f.At), within: callsOf(g.Frames[first:end])}
	if !isInCall {
		if begins {
			s.shown, s.within = s.within[g.Top:], nil
			if s.shown = slices.Clone(s.shown); g.Line != 0 {
				s.shown[0].Line = g.Line
			}
			s.within = s.shown
		}
		start := s.from
		if begins && s.hasJustReturned() {
			s.from--
		}
		return s.run(start, begins)
	}
	if f.PC >= fn.End { // its call does not return
		return false
	}
	resumes := fn.Code.Find(f.PC)
	if l.counts(f) && s.bodiesAt(f.Call) == nil && s.watchReturn(resumes) {
		l.showResults(g, first)
		return false
	}
	s.watchBodies(s.from)
	return s.run(resumes, false)
}

// showResults is for a step that may end as a frame's call returns. If that is the call on show, the step says what it returned.
func (l *Leg) showResults(g *Goroutine, caller int) {
	callee, between := g.Frames[g.Top], g.Frames[min(g.Top+1, caller):caller]
	if l.replanned || !g.Position.AtHit || g.Top >= caller || !isOpen(callee) || callee.Inlined() || slices.ContainsFunc(between, func(f stack.Frame) bool { return f.Func == nil || !f.Func.Wrapper }) {
		return
	}
	f, dictionary := g.Frames[caller], l.Dictionary(g, g.Top)
	l.at[f.PC] = slices.Insert(l.at[f.PC], 0, &watch{pc: f.PC, depth: f.Depth(), hit: func(g *Goroutine) (hostapi.Progress, error) {
		l.plan.Returned = l.Results(Return{Callee: callee.Func, Caller: g.Frames[0], IsDirect: len(between) == 0, Dictionary: dictionary})
		return hostapi.Going, nil
	}})
}

func (l *Leg) planAgain(g *Goroutine) (hostapi.Progress, error) {
	l.replanned = true
	l.planFrames(g, false)
	return hostapi.Going, nil
}
