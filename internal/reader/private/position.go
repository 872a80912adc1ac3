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

// A stretch names one copy of a process: that of a checkpoint, or with none that of the hit, or else that of a caller which has been given its reply.
type stretch struct {
	checkpoint int // its number, or zero
	// callers counts the replies that have been given since.
	callers int
}

// A stay is the part of a path that lies in one stretch.
type stay struct {
	api.Process
	stretch
	// first is the position at which the copy began, and began the g that ran then.
	first *position
	began uint64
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
	stretch
	tick   uint64
	change *target.Change // if the last of those was an api.StepSet
}

func (p *position) visit(change *target.Change) {
	v := &visit{previous: p.trail, stretch: p.stretch, tick: p.copy.Ticks, change: change}
	if p.trail != nil {
		v.moves = p.trail.moves + 1
	}
	p.trail = v
}

// sets returns the visits that have assigned a variable in the position's process, oldest first.
func (p *position) sets() (list []*visit) {
	for v := p.trail; v != nil && v.stretch == p.stretch; v = v.previous {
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

// moveTo returns the move from a stretch to a moment, which may be in another.
func (s stretch) moveTo(to stretch, moment move) move {
	if moment.stretch = to; to.checkpoint == s.checkpoint {
		moment.stretch = stretch{callers: to.callers - s.callers}
	}
	return moment
}
