package inspect

import (
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// AtHit returns the segment that starts at a parked hit.
func (p *Process) AtHit(hit trap.Hit, detail api.Detail) (api.Segment, error) {
	st, err := p.stillAtHit(hit)
	if err != nil {
		return api.Segment{}, err
	}
	return st.segment(detail)
}

// AtGoroutine returns the segment that starts at any goroutine.
func (p *Process) AtGoroutine(id int64, detail api.Detail) (segment api.Segment, err error) {
	s, err := p.symbols()
	if err != nil {
		return segment, err
	}
	addr, err := s.layout.findGoroutine(p.newMemory(), id)
	if err != nil {
		return segment, err
	}
	st, err := p.stillOf(s, addr, id)
	if err != nil {
		return segment, err
	}
	return st.segment(detail)
}

// AtLink returns the segment that starts at the goroutine that waits on a call.
// If none does, the segment is one gap.
func (p *Process) AtLink(link token.Link, detail api.Detail) (api.Segment, error) {
	switch segment, err := p.readCaller(link, detail); {
	case errors.Is(err, token.ErrReturned), errors.As(err, new(noGoroutine)):
		return api.Segment{Frames: []api.Frame{{Gap: api.GapReturned}}}, nil
	case errors.Is(err, token.ErrShared), errors.Is(err, token.ErrNotWoven):
		return api.Segment{Frames: []api.Frame{{Gap: api.GapUntraced}}}, nil
	default:
		return segment, err
	}
}

// resolveLink returns the chain of the goroutine that waits on a call.
func (p *Process) resolveLink(link token.Link) (token.Chain, error) {
	records, err := p.callRecords(p.newMemory())
	if err != nil {
		return token.Chain{}, err
	}
	return records.Resolve(link)
}

func (p *Process) readCaller(link token.Link, detail api.Detail) (api.Segment, error) {
	chain, err := p.resolveLink(link)
	if err != nil {
		return api.Segment{}, err
	}
	frames, err := p.Frames(chain.Goroutines[0], detail)
	if err != nil {
		return api.Segment{}, err
	}
	return p.assemble(frames, chain, func(g token.Goroutine) ([]api.Frame, error) { return p.Frames(g, detail) })
}

// Frames returns the frames of one goroutine that token.Process has named.
func (p *Process) Frames(g token.Goroutine, detail api.Detail) (frames []api.Frame, err error) {
	s, err := p.symbols()
	if err != nil {
		return nil, err
	}
	st, err := p.stillOf(s, g.Addr, int64(g.ID))
	if err != nil {
		return nil, err
	}
	err = st.readFrames(MaxFrames, func() error {
		frames = st.listFrames(detail)
		return nil
	})
	return frames, err
}

// segment returns the segment that starts at the still's goroutine.
func (st *still) segment(detail api.Detail) (api.Segment, error) {
	var frames []api.Frame
	var chain token.Chain
	err := st.readFrames(MaxFrames, func() (err error) {
		if chain, err = st.trace(st.contexts); err == nil {
			frames = st.listFrames(detail)
		}
		return err
	})
	if err != nil {
		return api.Segment{}, err
	}
	return st.process.assemble(frames, chain, func(g token.Goroutine) ([]api.Frame, error) { return st.process.Frames(g, detail) })
}

// trace returns the chain of the still's goroutine. If the goroutine is not a
// handler, the contexts in its frames say which request it works for.
func (st *still) trace(contexts func() []uint64) (token.Chain, error) {
	g, err := st.layout.readGoroutine(st.mem, st.at.g)
	if err == nil && g.id == 0 { // a system stack, which works for its thread's goroutine
		if addr, _ := st.mem.word(g.m + st.layout.m.currentG); addr != 0 {
			g, err = st.layout.readGoroutine(st.mem, addr)
		}
	}
	if err != nil {
		return token.Chain{}, err
	}
	records, err := st.process.callRecords(st.mem)
	if errors.Is(err, token.ErrNotWoven) {
		const mainGoroutine = 1
		if g.id == mainGoroutine {
			return token.Chain{Origin: token.Root}, nil
		}
		return token.Chain{Origin: token.Untraced}, nil
	}
	if err != nil {
		return token.Chain{}, err
	}
	chain, err := records.Trace(st.process.toProcess(g.addr))
	if err != nil || contexts == nil || chain.Request.Handler.Addr == g.addr {
		return chain, err
	}
	refused := st.mem.refused
	chain, err = records.Trace(st.process.toProcess(g.addr), contexts()...)
	if st.mem.refused > refused {
		return token.Chain{Origin: token.Untraced}, nil
	}
	return chain, err
}

// contexts returns the data words of the unwound frames' contexts, innermost first.
func (st *still) contexts() (words []uint64) {
	const maxSearched = 64
	for depth, f := range st.frames[:min(len(st.frames), maxSearched)] {
		if f.Call.Fn != nil {
			words = append(words, st.scope(depth).contexts()...)
		}
	}
	return words
}
