package inspect

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
)

// Delve plans for a frame to reach another line, or to return to its caller. But a panic or
// Goexit can take the frame away, and its caller may be code that can have no trap. Watches cover those.

// A watch is a trap of the step's own, with what its hit means.
type watch struct {
	pc    uint64
	depth uint64 // of the stack, unless it is zero
	hit   func(*still) (Progress, error)
}

// Why a step has ended at no line of the program's. It cannot go on from there.
const (
	goroutineEnds = "the goroutine is ending"
	programEnds   = "main has returned, so the program is ending"
	unrecovered   = "nothing has recovered the goroutine's panic, so the process will die"
	leavesGo      = "the goroutine returns from here to the runtime or to C, where it has no further line"
)

// closed matches the functions in which a step does not stop: most of them can have no trap.
var closed = regexp.MustCompile(`^(runtime[./]|internal/|crypto/internal/fips140|syscall\.(raw|Raw|runtime_)|reflect\.(makeFuncStub|methodValueCall)|[^.]*$)|\._Cfunc_|\._C2func_|_cgoexp_|\._cgo_`)

func isClosed(fn *proc.Function) bool { return fn == nil || !isGo(fn) || closed.MatchString(fn.Name) }

// isClosedAt makes an exception for a function that C calls, which may be inlined in cgo's wrapper.
func isClosedAt(f proc.Stackframe) bool {
	return isClosed(f.Current.Fn) && (!f.Inlined || !strings.HasPrefix(f.Current.Fn.Name, "_cgoexp_"))
}

// isOpen reports whether a step can end in a frame.
func isOpen(f proc.Stackframe) bool { return !isClosedAt(f) && !isPlumbing(f) }

func (st *still) indexOf(functions ...string) int {
	return slices.IndexFunc(st.frames, func(f proc.Stackframe) bool {
		return f.Current.Fn != nil && slices.Contains(functions, f.Current.Fn.Name)
	})
}

// deadEnd says why a goroutine cannot be stepped from where it is, if that is so.
func (st *still) deadEnd() string {
	switch {
	case st.indexOf("runtime.fatalpanic") >= 0:
		return unrecovered
	case st.indexOf("runtime.throw", "runtime.fatal", "runtime.fatalthrow") >= 0:
		return "the process is dying of a fatal error"
	case st.indexOf("runtime.goexit", "runtime.goexit1") == 0:
		return goroutineEnds
	case st.indexOf("runtime.main") == 0:
		return programEnds
	case st.isForeign() && slices.Contains(st.returnsOf(st.frames[0]), st.at.PC()):
		return leavesGo
	}
	return ""
}

// isForeign reports whether the innermost function was called by C or the runtime, with no other Go code above.
func (st *still) isForeign() bool {
	above := st.frames[st.callerOf(0):]
	return !slices.ContainsFunc(above, isOpen) && st.indexOf("runtime.main", "runtime.gopanic", "runtime.Goexit") < 0 &&
		slices.ContainsFunc(above, func(f proc.Stackframe) bool { return !isPlumbing(f) })
}

// callerOf returns the depth of the first frame above one that is not in the same compiled function.
func (st *still) callerOf(depth int) int {
	for depth < len(st.frames)-1 && st.frames[depth].Inlined {
		depth++
	}
	return depth + 1
}

// addressesIn returns those of some instructions of a compiled function.
func (s *symbols) addressesIn(compiled *proc.Function, wanted func(instruction) bool) (pcs []uint64) {
	if compiled == nil {
		return nil
	}
	if fn, err := s.analyse(compiled); err == nil {
		for _, in := range fn.code {
			if wanted(in) {
				pcs = append(pcs, in.pc)
			}
		}
	}
	return pcs
}

func (s *symbols) returnsOf(f proc.Stackframe) []uint64 {
	return s.addressesIn(f.Current.Fn, func(in instruction) bool { return in.returns })
}

func (s *Step) watch(pc, depth uint64, hit func(*still) (Progress, error)) {
	if pc != 0 && !slices.ContainsFunc(s.watches, func(w watch) bool { return w.pc == pc && w.depth == depth }) {
		s.watches = append(s.watches, watch{pc, depth, hit})
	}
}

func (s *Step) watchEntry(fn *proc.Function, hit func(*still) (Progress, error)) {
	if fn != nil {
		pc, _ := s.symbols.afterPrologue(fn)
		s.watch(pc, 0, hit)
	}
}

// watchExits plans for every way in which a frame can end but by returning to open code.
func (s *Step) watchExits(st *still, depth int) {
	s.watches, s.watched, s.leaves = nil, st.g.ID, st.frames[depth].FrameOffset()
	for _, name := range []string{"runtime.goexit1", "runtime.fatalpanic"} {
		s.watchEntry(st.function(name), s.arrive)
	}
	for _, name := range unwinders {
		s.watchEntry(st.function(name), s.watchUnwinding)
	}
	if st.indexOf(unwinders...) >= 0 {
		_, _ = s.watchUnwinding(st)
	}
	if isRangeBody(st.frames[depth].Call.Fn) { // it returns to its iterator, which Delve passes over
		parent := rangeParent(st.frames[depth].Call.Fn.Name)
		depth += max(0, slices.IndexFunc(st.frames[depth:], func(f proc.Stackframe) bool { return f.Call.Fn != nil && f.Call.Fn.Name == parent }))
	}
	caller := st.callerOf(depth)
	switch open := slices.IndexFunc(st.frames[caller:], isOpen); {
	case open >= 0:
		if slices.ContainsFunc(st.frames[caller:caller+open], func(f proc.Stackframe) bool { return isClosedAt(f) }) || !isOpen(st.frames[depth]) {
			s.watch(st.frames[caller+open].Current.PC, depthOf(st.frames[caller+open]), s.arrive)
		}
	case st.indexOf("runtime.doInit1") >= 0:
		s.watchEntry(st.function("main.main"), s.arrive)
	case depth == 0 && st.isForeign():
		for _, pc := range st.returnsOf(st.frames[0]) {
			s.watch(pc, uint64(-st.frames[0].FrameOffset())+wordSize, s.arrive)
		}
	}
}

// unwinders run a goroutine's deferred calls, and do not return.
var unwinders = []string{"runtime.gopanic", "runtime.Goexit"}

// watchUnwinding plans for the deferred calls of the step's frame and of those above, and for where each goes on if one recovers.
func (s *Step) watchUnwinding(st *still) (Progress, error) {
	for _, name := range unwinders {
		for _, pc := range st.addressesIn(st.function(name), func(in instruction) bool { return in.isCall && in.callee == "" }) {
			s.watch(pc, 0, s.watchDeferred)
		}
	}
	for _, f := range st.frames {
		if f.Inlined || f.FrameOffset() < s.leaves || isClosedAt(f) {
			continue
		}
		for _, pc := range st.addressesIn(f.Current.Fn, func(in instruction) bool { return in.callee == "runtime.deferreturn" }) {
			s.watch(pc, 0, s.arriveAbove)
		}
	}
	return Going, nil
}

func (s *Step) arriveAbove(st *still) (Progress, error) {
	if st.frames[0].FrameOffset() < s.leaves {
		return Going, nil
	}
	return s.arrive(st)
}

// watchDeferred plans to stop in the deferred function that is about to be called, if that is the
// program's own, and the frame that deferred it is not one that the step passes over.
func (s *Step) watchDeferred(st *still) (Progress, error) {
	unwinding, errPanic := st.mem.word(st.at.g + st.layout.g.panic)
	deferrer, errFrame := st.mem.word(unwinding + st.layout.panicSP)
	entry, errEntry := st.mem.word(st.at.regs.General[regnum.AMD64_Rdx])
	if err := errors.Join(errPanic, errFrame, errEntry); err != nil {
		return Going, err
	}
	fn := st.info.PCToFunc(entry)
	if fn == nil || !slices.ContainsFunc(st.frames, func(f proc.Stackframe) bool { return f.Regs.SP() == deferrer && f.FrameOffset() >= s.leaves }) {
		return Going, nil
	}
	st.mendWrapper(fn)
	var pc uint64
	if !fn.Trampoline {
		pc = st.firstOwnAddress(fn)
	} else if wrapper, err := st.analyse(fn); err == nil {
		for _, in := range wrapper.code {
			if callee := st.function(in.callee); pc == 0 && callee != nil {
				pc = st.firstOwnAddress(callee)
			}
			if at, ok := st.siteAt(in.pc, func(proc.Location) bool { return true }); pc == 0 && ok && at.frame.Inlined && st.isOwn(at.frame.Call.File) {
				pc = in.pc
			}
		}
	}
	s.watch(pc, 0, func(*still) (Progress, error) { return Arrived, nil })
	return Going, nil
}

// watchAt returns the watch that a hit is for, if any.
func (s *Step) watchAt(st *still) *watch {
	for i, w := range s.watches {
		if w.pc == st.at.PC() && st.g.ID == s.watched && (w.depth == 0 || w.depth == depthOf(st.frames[0])) {
			return &s.watches[i]
		}
	}
	return nil
}

// Places returns where the step needs traps.
func (s *Step) Places() []trap.Place {
	places, layout := slices.Clone(s.places), s.symbols.layout
	add := func(pc uint64, condition *cond.Expr) {
		if i := slices.IndexFunc(places, func(p trap.Place) bool { return p.PC == pc }); i >= 0 {
			places[i].Condition = cond.Or(places[i].Condition, condition)
		} else {
			places = append(places, trap.Place{PC: pc, Condition: condition, Optional: true})
		}
	}
	for _, w := range s.watches {
		condition := layout.isGoroutine(s.watched)
		if w.depth != 0 {
			condition = cond.And(condition, cond.Equal(layout.stackDepth(), cond.Const(w.depth)))
		}
		add(s.process.toProcess(w.pc), condition)
	}
	if s.waiter != nil {
		for _, place := range s.waiter.Places() {
			add(place.PC, place.Condition)
		}
	}
	return places
}
