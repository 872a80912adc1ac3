package inspect

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// In optimised code that lull build has not kept, values and lines are worked out by rules about the optimiser. New
// programs go on finding cases that those rules get wrong. So whatever rests on them says so, and cannot be set.

// markInferred marks a value and all of its parts that can be read.
func markInferred(v *api.Variable) {
	v.Inferred = !v.Unavailable
	for i := range v.Children {
		markInferred(&v.Children[i])
	}
}

// isLineInferred reports whether only such rules say that a site is passed once in each run of its line.
func (p *Process) isLineInferred(s *tables, at places.Site) bool {
	isHook := at.Func.Name == token.ErrorFunction || at.Func.Name == token.PanicFunction // which are never inlined
	if isHook || !at.Func.Unit.Optimised || p.finder(s).Sites().IsAnchored(at) {
		return false
	}
	return at.When != nil || at.Func.Inlined != nil || !s.variables.IsKept(at.Func) || s.isOnlyAJump(at)
}

// isShownLineInferred reports whether only such rules say that a goroutine's innermost frame is about to run a line.
// The line of a call that is under way, or has just returned, is the compiler's own word.
func (st *still) isShownLineInferred(f stack.Frame, line int) bool {
	if !f.Func.Unit.Optimised || f.At != f.PC || f.System || !places.IsWritten(f.Call) {
		return false
	}
	fn := st.places.Function(f.Compiled)
	if fn == nil {
		return true
	}
	i := fn.Code.Find(f.PC)
	for _, stop := range st.process.finder(st.tables).Sites().StopsAt(fn, i, func(call symbols.Call) bool { return call.Func == f.Func }) {
		if stop.Line == line {
			return stop.Kind != places.Entry && st.process.isLineInferred(st.tables, stop.Site)
		}
	}
	hasJustReturned := i > 0 && fn.Code[i-1].IsCall && slices.Contains(fn.CallsAt(i-1), symbols.Call{Func: f.Func, File: f.File, Line: line})
	return !hasJustReturned && (f.Inlined() || !st.variables.IsKept(f.Func))
}

// isOnlyAJump reports whether a site's line has nothing there that lull build could keep. The optimiser may send some runs
// around a jump, or all of them, so that nothing reaches it.
func (s *tables) isOnlyAJump(at places.Site) bool {
	code := s.places.Machine.Code(at.Func.Compiled())
	i := code.Find(at.PC)
	return i >= 0 && (!code[i].Reached || !code[i].IsCall && len(code[i].Next) == 1 && code[i].Next[0] != i+1)
}

// inferences says which parts of a breakpoint are inferred.
type inferences struct{ line, condition bool }

// warning is empty if none is.
func (i inferences) warning(advice string) string {
	switch {
	case i.line && i.condition:
		return "its place and its condition are inferred from optimised code, so in rare cases a hit may be missed or false: " + advice
	case i.line:
		return "its place is inferred from optimised code, so in rare cases a hit may be missed or false: " + advice
	case i.condition:
		return "its condition reads values that are inferred from optimised code, so in rare cases a hit may be missed or false: " + advice
	}
	return ""
}

// advice says how to have the frame's code compiled with no optimisation.
func (f *frame) advice() string { return f.tables.places.Unoptimise(f.Func) }

const lateWarning = "its host lacks the source, so the operands on the statement's later lines may have run by the time of a hit, and a run that panics in one is missed: build with `lull build`"
