package step

import (
	"slices"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
)

// A scan follows one compiled function's code from an instruction, and watches the first stop on each path.
type scan struct {
	*Leg
	fn *places.Function
	// base is that of its frame. It is zero for a function that has yet to be called, in which any frame will do.
	base uint64
	// body, if it is not zero, is the loop for whose body the function will be called.
	body loop

	// For a function that is on the stack: where it is, the calls under way there, and those that are on show if the step begins there.
	from          int
	within, shown []symbols.Call
}

// hasJustReturned reports whether the frame is shown on the line of a call that has returned to the top of a loop. In
// the order of the code it is then still at that call, and all of the loop is yet to come round.
func (s *scan) hasJustReturned() bool {
	if s.from == 0 || !s.fn.Code[s.from-1].IsCall || !s.fn.Precedes(s.from, s.from-1) || !slices.Contains(s.fn.CallsAt(s.from-1), s.shown[0]) {
		return false
	}
	return !slices.ContainsFunc(s.stopsAt(s.from), func(stop places.Stop) bool { return stop.Call == s.shown[0] })
}

// run reports whether the function can return with no stop on the way.
func (s *scan) run(start int, begins bool) (returns bool) {
	code := s.fn.Code
	seen, work := make([]bool, len(code)), []int{start}
	if begins {
		work, returns = s.pass(start)
		work = slices.Clone(work) // the code is shared
	}
	for len(work) > 0 {
		i := work[len(work)-1]
		if work = work[:len(work)-1]; seen[i] {
			continue
		}
		if seen[i] = true; !s.watchStops(i) {
			next, leaves := s.pass(i)
			work, returns = append(work, next...), returns || leaves
		}
	}
	return returns
}

// pass plans for an instruction that may run, and returns what follows it.
func (s *scan) pass(i int) (next []int, leaves bool) {
	in := &s.fn.Code[i]
	if in.Transfer.PC != 0 {
		if s.watchBodies(i); s.search != nil {
			s.search.watchCall(in.Transfer, s.fn.CallsAt(i)[0], true)
		}
	}
	leaves = in.Returns || in.Transfer.IsTail
	if !in.Reached && !leaves && i+1 < len(s.fn.Code) { // only a recovered panic leads here, and straight on to the return
		return []int{i + 1}, false
	}
	return in.Next, leaves
}

// watchStops watches those at an instruction that end the step, and reports whether one is sure to.
func (s *scan) watchStops(i int) (isSure bool) {
	for _, stop := range s.stopsAt(i) {
		if !s.isRepeat(stop, i) {
			if s.watchStop(stop); stop.When == nil {
				return true
			}
		}
	}
	return false
}

func (s *scan) stopsAt(i int) []places.Stop {
	return s.Finder.StopsAt(s.fn, i, func(call symbols.Call) bool { return s.wants(call, i) })
}

// wants reports whether the step ends in one of the calls at an instruction.
func (s *scan) wants(call symbols.Call, i int) bool {
	if s.search != nil && s.search.wants(call) || s.scope.has(activation{s.base, call.Func}) {
		return true
	}
	if !places.IsLoopBody(call.Func) {
		return false
	}
	calls := s.fn.CallsAt(i)
	calls = calls[slices.IndexFunc(calls, func(other symbols.Call) bool { return other.Func == call.Func }):]
	has, unowned := s.scope.hasBodyOf(calls, func(int) uint64 { return s.base })
	return has || unowned == s.body && s.body != loop{}
}

// isRepeat reports whether a stop is only more of the line that the step is leaving, or of one before that.
func (s *scan) isRepeat(stop places.Stop, i int) bool {
	if stop.Floats && !s.fn.Precedes(i, s.from) {
		return slices.ContainsFunc(s.fn.CallsAt(i)[stop.Depth:], func(at symbols.Call) bool {
			return slices.ContainsFunc(s.within, func(now symbols.Call) bool {
				if at.Func == stop.Func {
					return now.Func == at.Func && now.Line >= at.Line
				}
				// A statement's calls run inside out, whatever their lines.
				return now.Func == at.Func && now.Line > at.Line && !s.Finder.Source(at.File).IsOneStatement(at.Line, now.Line)
			})
		})
	}
	if stop.Kind == places.Start { // some of a line may run before its start, if that is in a call which is inlined there
		return slices.Contains(s.within, stop.Call) && !s.fn.Precedes(i, s.from)
	}
	if s.within == nil {
		return false
	}
	if i == s.from && s.shown != nil || stop.Kind == places.Middle && s.fn.Precedes(i, s.from) { // a loop has come round
		return false
	}
	if s.shown != nil && stop.Call == s.shown[0] {
		return true
	}
	// It may stand for the rest of an inlined call that is under way.
	return slices.ContainsFunc(s.fn.CallsAt(i)[:stop.Depth], func(inner symbols.Call) bool {
		return slices.ContainsFunc(s.within, func(call symbols.Call) bool { return call.Func == inner.Func })
	})
}

func (s *scan) watchStop(stop places.Stop) {
	l, body := s.Leg, s.body
	w := watch{pc: stop.PC, filter: func() *cond.Expr { return stop.When }}
	if frame, ok := l.Build.Table.GoFrameAt(stop.PC); ok && s.base != 0 {
		w.depth = s.base + wordSize + frame.Size
	}
	if stop.When == nil && body == (loop{}) {
		w.arrivesAt = &stop.Site
	}
	w.hit = func(g *Goroutine) (hostapi.Progress, error) {
		if stop.When != nil {
			if holds, err := (&cond.Machine{Registers: g.Position.Regs.Operands()}).Eval(stop.When); holds == 0 || err != nil {
				return hostapi.Going, err
			}
		}
		if body != (loop{}) && (l.search == nil || !l.search.wants(stop.Call)) { // a recursion runs the same loop for other frames
			frames := g.Frames[stop.Depth:]
			if has, _ := l.scope.hasBodyOf(callsOf(frames), func(i int) uint64 { return baseOf(frames[i]) }); !has {
				return hostapi.Going, nil
			}
		}
		return l.arriveAs(g, stop.Depth, stop.Line)
	}
	l.add(w)
}

// watchReturn watches for the call that the frame is in to return, and reports whether its function is still under way then.
// It is shown on the call's line, unless another statement starts right there.
func (s *scan) watchReturn(resumes int) bool {
	caller := s.within[0]
	depth := slices.IndexFunc(s.fn.CallsAt(resumes), func(call symbols.Call) bool { return call.Func == caller.Func })
	if depth < 0 {
		return false
	}
	at := places.Stop{Site: places.Site{PC: s.fn.Code[resumes].PC, Call: caller, Depth: depth}}
	for _, stop := range s.stopsAt(resumes) {
		if stop.Func == caller.Func && stop.When == nil {
			at = stop
			break
		}
	}
	s.watchStop(at)
	return true
}

// inlinedStart returns the first statement of a call that is inlined at the very instruction where a step begins, if the step ends there.
func (l *Leg) inlinedStart(g *Goroutine) (places.Stop, bool) {
	if fn := l.Build.Function(g.Frames[0].Compiled); fn != nil && l.search != nil {
		for _, stop := range l.Finder.StopsAt(fn, fn.Code.Find(g.Frames[0].At), l.search.wants) {
			if stop.Depth < g.Top && stop.When == nil {
				return stop, true
			}
		}
	}
	return places.Stop{}, false
}

// bodiesAt returns the functions that have the body of a range-over-func loop on a call's line, if that counts.
func (s *scan) bodiesAt(call symbols.Call) []*symbols.Func {
	if !s.scope.frames[activation{s.base, call.Func}] {
		return nil
	}
	return s.Build.bodiesOf(s.fn.Func, loop{call.File, call.Line})
}

// watchBodies plans for the loops whose iterator the call at an instruction may be.
func (s *scan) watchBodies(i int) {
	for _, call := range s.fn.CallsAt(i) {
		for _, closure := range s.bodiesAt(call) {
			if fn := s.Build.Function(closure); fn != nil {
				(&scan{Leg: s.Leg, fn: fn, body: loop{call.File, call.Line}}).run(0, false)
			}
		}
	}
}
