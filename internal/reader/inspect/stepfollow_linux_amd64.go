package inspect

import (
	"errors"
	"slices"
	"strings"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

// beginFollowing plans a step of the whole request that a goroutine works for.
//
// The calls of a goroutine that is no handler may have no context. They are followed
// too, but only while it cannot have gone on to other work: until its function returns,
// comes round to the same place, or takes something from a channel.
func (s *Step) beginFollowing(st *still) error {
	if s.process.build.callRecords == 0 {
		return errors.New("its program was not built by `lull build` of this version, so its request cannot be followed")
	}
	chain, err := st.trace(st.contexts)
	if err != nil {
		return err
	}
	s.advance = func(*still) (Progress, error) { return Going, nil }
	if !chain.Unproven && chain.Inbound != 0 {
		s.inbound, s.link = chain.Inbound, chain.Token.Caller
	}
	if chain.Request.Handler == s.goroutine {
		return nil
	}
	s.marked, s.watched = s.goroutine, st.g.ID
	unmark := func(*still) (Progress, error) {
		s.marked, s.watches = token.Goroutine{}, nil
		return Going, nil
	}
	s.watch(st.at.PC(), 0, unmark)
	// A process that serves nobody has no other request's work to take.
	if s.heirs = chain.Origin == token.Root; s.heirs {
		return nil
	}
	for _, pc := range st.addressesIn(st.frames[0].Current.Fn, func(in instruction) bool {
		return strings.HasPrefix(in.callee, "runtime.chanrecv") || in.callee == "runtime.selectgo" || in.callee == "runtime.selectnbrecv"
	}) {
		s.watch(pc, 0, unmark)
	}
	if caller := st.callerOf(0); caller < len(st.frames) && !isClosedAt(st.frames[caller]) {
		s.watch(st.frames[caller].Current.PC, depthOf(st.frames[caller]), unmark)
	}
	return nil
}

// maxStrangers bounds the goroutines of no request that a condition leaves out.
const maxStrangers = 32

// StepToPlaces plans a step that ends when a marked request, or one goroutine while it has the mark, reaches any of some places.
func (p *Process) StepToPlaces(places []trap.Place, mark token.Mark, own token.Goroutine) (*Step, error) {
	symbols, err := p.symbols()
	if err != nil {
		return nil, err
	}
	records, err := p.callRecords(p.newMemory())
	if err != nil {
		return nil, err
	}
	// The process lets pass the goroutines of other requests that are being served. Any
	// other may be a worker, and only the contexts in its frames say for whom.
	at, layout := records.Offsets(), symbols.layout
	serving := layout.field(at.Serving)
	load := func(from *cond.Expr, offset uint64, size int) *cond.Expr {
		return cond.Load(cond.Offset(from, int64(offset)), size)
	}
	served := cond.And(serving, cond.Equal(load(load(serving, at.Handler, wordSize), at.Serving, wordSize), serving))
	marked := cond.Or(layout.isGoroutine(int64(own.ID)), cond.And(serving, cond.Equal(load(serving, at.Followed, 2), cond.Const(uint64(uint16(mark))))))
	worker, strangers := cond.Not(served), 0

	s := &Step{process: p, symbols: symbols}
	list := func() {
		s.places = slices.Clone(places)
		for i, place := range places {
			if s.places[i].Condition = cond.Or(marked, worker); place.Condition != nil {
				s.places[i].Condition = cond.And(s.places[i].Condition, place.Condition)
			}
		}
	}
	list()
	s.advance = func(st *still) (Progress, error) {
		chain, errChain := st.trace(st.contexts)
		records, err := s.process.callRecords(st.mem)
		if err = errors.Join(errChain, err); err != nil {
			return Going, err
		}
		proven := !chain.Unproven && chain.Inbound != 0
		switch {
		case proven && records.IsMarked(chain.Inbound, mark), !proven && records.HasMark(st.goroutine(), mark):
			return Arrived, nil
		case !proven && strangers < maxStrangers: // it has no context here, and would slow the step at each pass
			worker, strangers = cond.And(worker, cond.Not(layout.isGoroutine(st.g.ID))), strangers+1
			list()
		}
		return Going, nil
	}
	return s, nil
}
