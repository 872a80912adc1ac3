package inspect

import (
	"errors"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

// StepToHandler plans the rest of a step that has come in by a remote call, from a goroutine that
// has taken the call to its first handler. The plan is empty if the goroutine is past that.
func (p *Process) StepToHandler(g token.Goroutine) (*Step, error) {
	symbols, err := p.symbols()
	if err != nil {
		return nil, err
	}
	st, err := p.stillOf(symbols, g.Addr, int64(g.ID))
	if err != nil {
		return nil, err
	}
	s := &Step{process: p, symbols: symbols, goroutine: g, watched: int64(g.ID)}
	s.advance = s.inSameCall(func(st *still) (Progress, error) {
		if !st.inHandler() {
			return Going, nil
		}
		return Arrived, nil
	})
	err = st.read(MaxFrames, func() error {
		chain, err := st.trace(nil)
		if s.link = chain.Token.Caller; err != nil || st.isPastHandler() {
			return err
		}
		sameGoroutine := st.layout.isGoroutine(s.watched)
		for _, pc := range st.handlers() {
			s.places = append(s.places, trap.Place{PC: p.toProcess(pc), Condition: sameGoroutine, Optional: true})
		}
		s.watchLibraryHandlers(st)
		return nil
	})
	return s, err
}

// inSameCall passes over the later requests that the goroutine may serve.
func (s *Step) inSameCall(hit func(*still) (Progress, error)) func(*still) (Progress, error) {
	return func(st *still) (Progress, error) {
		if chain, err := st.trace(nil); err != nil || chain.Token.Caller != s.link {
			return Going, err
		}
		return hit(st)
	}
}

// StepToCaller plans a step that ends when a remote call returns to the
// program's own code. With ErrNoOwnCaller comes the call above, if there is one.
func (p *Process) StepToCaller(link token.Link) (s *Step, above token.Link, err error) {
	symbols, err := p.symbols()
	if err != nil {
		return nil, above, err
	}
	chain, err := p.resolveLink(link)
	if err != nil {
		return nil, above, err
	}
	s = &Step{process: p, symbols: symbols, link: link}
	for _, g := range chain.Goroutines {
		st, err := p.stillOf(symbols, g.Addr, int64(g.ID))
		if err == nil {
			err = st.read(MaxFrames, func() error { return s.awaitReply(st) })
		}
		if !errors.Is(err, ErrNoOwnCaller) {
			return s, chain.Token.Caller, err
		}
	}
	return s, chain.Token.Caller, ErrNoOwnCaller
}

func (s *Step) awaitReply(st *still) error {
	switch depth := st.firstOwnFrame(); {
	case depth < 0:
		return ErrNoOwnCaller
	case depth == 0 || st.g == nil:
		return token.ErrReturned
	default:
		s.awaitReturn(st, depth)
		return nil
	}
}

// awaitReturn plans a trap for the moment when the frames below one have returned.
func (s *Step) awaitReturn(st *still, depth int) {
	s.places, s.advance, s.goroutine = st.returnTo(depth), s.surface, st.goroutine()
	s.watchExits(st, depth)
	s.noteCallers(st, depth)
}

func (st *still) returnTo(depth int) []trap.Place {
	f := st.frames[depth]
	sameFrame := cond.And(st.layout.isGoroutine(st.g.ID), cond.Equal(st.layout.stackDepth(), cond.Const(depthOf(f))))
	return []trap.Place{{PC: st.process.toProcess(f.Current.PC), Condition: sameFrame, Optional: true}}
}

// depthOf returns how far a frame's stack pointer is from the top of its stack.
func depthOf(f proc.Stackframe) uint64 { return uint64(f.Regs.CFA-f.FrameOffset()) - f.Regs.SP() }

// surface ends the step, once it is out of any library code that was inlined.
func (s *Step) surface(st *still) (Progress, error) {
	if !st.frames[0].Inlined || st.firstOwnFrame() == 0 {
		return Arrived, nil
	}
	err := s.begin(st, api.StepOut)
	s.advance = func(st *still) (Progress, error) {
		progress, err := s.advanceDelve(st)
		if progress != Arrived {
			return progress, err
		}
		return s.surface(st)
	}
	return Going, err
}
