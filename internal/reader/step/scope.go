package step

import (
	"slices"

	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
)

// An activation tells a frame from the others of its goroutine, inlined ones included.
type activation struct {
	base uint64 // how much of the stack its compiled function's callers use
	fn   *symbols.Func
}

func baseOf(f stack.Frame) uint64 { return uint64(-f.Offset()) }

func activationOf(f stack.Frame) activation { return activation{baseOf(f), f.Func} }

// A scope is the frames, of those that a goroutine had when a step began, in which the step may end.
type scope struct {
	// frames says of each whether the bodies of its range-over-func loops count too. They are calls to the runtime, but not to a reader of the source.
	frames map[activation]bool
	// base is that of the outermost frame which the step is of.
	base uint64
	// libraries says that the step began in one, so its callers there count.
	libraries bool
	// servers has the functions of the frames that outlive the request. A step goes on in the remote caller, and not in those.
	servers map[*symbols.Func]bool
}

func (s scope) has(a activation) bool {
	_, has := s.frames[a]
	return has
}

// scopeOf returns that of a step of the frame at a depth, or out of it.
func (l *Leg) scopeOf(g *Goroutine, depth int, out bool) scope {
	calls, root := callsOf(g.Frames), depth
	for owner := loopOwner(calls, root); owner >= 0; owner = loopOwner(calls, root) {
		root = owner
	}
	s := scope{frames: map[activation]bool{}, base: baseOf(g.Frames[root]), libraries: !l.isOwn(calls[depth])}
	s.servers = l.serversAbove(g, root)
	if out {
		depth = root + 1
	}
	intercepts := l.interceptors(g)
	for withLoops := !out; depth < len(calls); {
		owner := loopOwner(calls, depth)
		if f := g.Frames[depth]; canEndIn(f.Call) && !f.System && !intercepts[depth] && !s.servers[f.Func] && (s.libraries || l.isOwn(f.Call)) {
			s.frames[activationOf(f)] = withLoops
		}
		depth, withLoops = max(owner, depth+1), owner >= 0
	}
	return s
}

func (p *Process) isOwn(call symbols.Call) bool {
	return canEndIn(call) && p.Build.Libraries.IsOwn(call.File)
}

// canEndIn reports whether any step could end in a call.
func canEndIn(call symbols.Call) bool {
	return places.IsWritten(call) && !isOpaque(call.Func.Compiled())
}

// canTrap reports whether a frame is on its goroutine's stack, in code that can have traps.
func canTrap(f stack.Frame) bool { return !f.System && !isOpaque(f.Compiled) }

// isOpaque reports whether a function is C, or is the runtime's, which may run with signals blocked. It may be nil.
func isOpaque(fn *symbols.Func) bool {
	if fn == nil || !fn.Unit.IsGo {
		return true
	}
	return fn.Unit.Path == "runtime" || fn.Unit.Path == "runtime/cgo" || isBelow(fn.Unit.Path, "internal/runtime") ||
		slices.Contains([]string{"internal/abi", "internal/bytealg", "internal/chacha8rand", "internal/cpu"}, fn.Unit.Path)
}

func isBelow(path, folder string) bool {
	return path == folder || len(path) > len(folder) && path[:len(folder)] == folder && path[len(folder)] == '/'
}

func callsOf(frames []stack.Frame) []symbols.Call {
	calls := make([]symbols.Call, len(frames))
	for i, f := range frames {
		calls[i] = f.Call
	}
	return calls
}

// A loop is a range-over-func statement, by where it begins.
type loop struct {
	file string
	line int
}

// loopOf returns the one whose body a call is in, or the zero loop.
func loopOf(call symbols.Call) loop {
	if !places.IsLoopBody(call.Func) {
		return loop{}
	}
	return loop{call.File, call.Func.DeclLine()}
}

// loopOwner returns the index of the call that runs the loop whose body another is, or -1.
// The owner is on the loop's line. In a recursion, each body between has an owner of its own.
func loopOwner(calls []symbols.Call, body int) int {
	of := loopOf(calls[body])
	if of == (loop{}) {
		return -1
	}
	for i, unowned := body+1, 1; i < len(calls); i++ {
		if loopOf(calls[i]) == of {
			unowned++
		} else if of == (loop{calls[i].File, calls[i].Line}) && (i+1 == len(calls) || !isIteratorOn(calls[i], of)) {
			if unowned--; unowned == 0 {
				return i
			}
		}
	}
	return -1
}

// isIteratorOn reports whether a call is of a function literal that is written on a loop's first line.
func isIteratorOn(call symbols.Call, of loop) bool {
	return places.IsLiteral(call.Func) && call.Func.DeclLine() == of.line
}

// hasBodyOf reports whether the first of some calls is the body of a loop that counts. It also returns the outermost body that has no owner among them.
func (s scope) hasBodyOf(calls []symbols.Call, baseOf func(int) uint64) (has bool, unowned loop) {
	for i := 0; ; {
		owner := loopOwner(calls, i)
		if owner < 0 {
			return false, loopOf(calls[i])
		}
		if i = owner; s.frames[activation{baseOf(i), calls[i].Func}] {
			return true, loop{}
		}
	}
}

// bodiesOf returns the closures that a function makes, however indirectly, which have code of a loop's body.
func (b *Build) bodiesOf(fn *symbols.Func, of loop) (bodies []*symbols.Func) {
	for _, closure := range b.closuresOf(fn) {
		if slices.ContainsFunc(append([]*symbols.Func{closure}, closure.Inlines()...), func(instance *symbols.Func) bool {
			return places.IsLoopBody(instance) && instance.DeclLine() == of.line && instance.File() == of.file
		}) {
			bodies = append(bodies, closure)
		}
	}
	return bodies
}

// closuresOf returns those that a function makes, and those that they make in turn.
func (b *Build) closuresOf(fn *symbols.Func) []*symbols.Func {
	all := []*symbols.Func{fn}
	for i := 0; i < len(all); i++ {
		for _, closure := range b.Machine.Outline(all[i]).Closures {
			if !slices.Contains(all, closure) {
				all = append(all, closure)
			}
		}
	}
	return all[1:]
}
