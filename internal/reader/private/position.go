package private

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A position is a moment of a request's copy. It never changes once its move has ended.
type position struct {
	*stay
	copy *interp.Copy
	// hasWoken says that the copy has been idle once, and has then been given the request's other goroutines that could run.
	hasWoken bool
	// depth and line say which frame is shown, as in a target.Thread.
	depth, line int

	basis api.Basis
	edge  string
	// end, if it is not empty, says why no statement follows.
	end string
	// work counts the instructions of all of its moves.
	work  int
	trail *visit

	// These are of the last move.
	frame    api.Frame
	note     string
	returned []api.Variable
	output   []api.Output
}

// A stay is the part of a path that lies in one process.
type stay struct {
	api.Process
	// callers counts the processes that the path has left.
	callers int
	// first is the position at which the copy of this process began.
	first *position
	// goroutines are those that worked for the request then. Handler is the one that served it, or zero.
	goroutines []uint64
	handler    uint64
	// caller is the call that the request answers, or zero. IsForwarded says that it came through something with no hooks.
	caller      token.Link
	isForwarded bool
}

// A visit is what is remembered of each position on a path. The first is the snapshot's own.
type visit struct {
	previous *visit
	moves    int // how many lead to it
	callers  int
	tick     uint64
	change   *target.Change // if the last of those was an api.StepSet
}

func (p *position) visit(change *target.Change) {
	v := &visit{previous: p.trail, callers: p.callers, tick: p.copy.Ticks, change: change}
	if p.trail != nil {
		v.moves = p.trail.moves + 1
	}
	p.trail = v
}

// sets returns the visits that have assigned a variable in the position's process, oldest first.
func (p *position) sets() (list []*visit) {
	for v := p.trail; v != nil && v.callers == p.callers; v = v.previous {
		if v.change != nil {
			list = append(list, v)
		}
	}
	slices.Reverse(list)
	return list
}

// shownBasis is the basis, but in a library that may have chosen other code than the real request's. The steps go on to happen once that returns.
func (p *position) shownBasis() (_ api.Basis, edge string) {
	if p.basis == api.Happened && p.frame.Library && p.copy.HasPickedCode {
		return api.Predicted, "asks which instructions the processor has"
	}
	return p.basis, p.edge
}

func (p *position) check() string { return checkOf(p.Incarnation, p.copy.Ticks, p.copy.Registers().PC) }

// bytes is about how much memory it takes. The first of its stay is a small part.
func (p *position) bytes() int {
	n := p.copy.Bytes()
	for _, o := range p.output {
		n += len(o.Text)
	}
	return n
}
