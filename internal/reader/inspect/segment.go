package inspect

import (
	"errors"
	"iter"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/stack"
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
	s, err := p.tables()
	if err != nil {
		return segment, err
	}
	g, err := p.stacks(s, p.newMemory()).Find(id)
	if err != nil {
		return segment, err
	}
	st, err := p.stillOf(s, g.Addr, id)
	if err != nil {
		return segment, err
	}
	return st.segment(detail)
}

// AtLink returns the segment that starts at the goroutine that waits on a call.
// If none does, the segment is one gap.
func (p *Process) AtLink(link token.Link, detail api.Detail) (api.Segment, error) {
	chain, err := p.resolveLink(link)
	if err != nil {
		return orGap(api.Segment{}, err)
	}
	return p.AtChain(chain, detail)
}

// AtChain is AtLink for a call that has been resolved at this moment.
func (p *Process) AtChain(chain token.Chain, detail api.Detail) (api.Segment, error) {
	return orGap(p.readCaller(chain, detail))
}

// orGap turns the errors that say why there is no caller into gaps.
func orGap(segment api.Segment, err error) (api.Segment, error) {
	switch {
	case errors.Is(err, token.ErrReturned), errors.As(err, new(stack.NoGoroutineError)):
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

func (p *Process) readCaller(chain token.Chain, detail api.Detail) (_ api.Segment, err error) {
	var frames []api.Frame
	if chain.Sent != nil {
		frames, err = p.sentFrames(chain.Sent)
	} else {
		frames, err = p.Frames(chain.Goroutines[0], detail)
	}
	if err != nil {
		return api.Segment{}, err
	}
	return p.assemble(frames, chain, func(g token.Goroutine) ([]api.Frame, error) { return p.Frames(g, detail) })
}

// Frames returns the frames of one goroutine that token.Process has named.
func (p *Process) Frames(g token.Goroutine, detail api.Detail) (frames []api.Frame, err error) {
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	st, err := p.stillOf(s, g.Addr, int64(g.ID))
	if err != nil {
		return nil, err
	}
	err = st.read(MaxFrames, func() error {
		frames = st.listFrames(detail)
		return nil
	})
	return frames, err
}

// segment returns the segment that starts at the still's goroutine.
func (st *still) segment(detail api.Detail) (api.Segment, error) {
	var frames []api.Frame
	var chain token.Chain
	err := st.read(MaxFrames, func() (err error) {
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

// trace returns the chain of the still's goroutine. The contexts in its frames, unless
// they are left out, say which request it works for.
func (st *still) trace(contexts func(ofHandler bool) iter.Seq[uint64]) (token.Chain, error) {
	g, err := st.stacks.Goroutine(st.at.G)
	if err != nil {
		return token.Chain{}, err
	}
	g = st.stacks.OwnerOf(g)
	records, err := st.process.callRecords(st.mem)
	if errors.Is(err, token.ErrNotWoven) {
		const mainGoroutine = 1
		if g.ID == mainGoroutine {
			return token.Chain{Origin: token.Root}, nil
		}
		return token.Chain{Origin: token.Untraced}, nil
	}
	if err != nil {
		return token.Chain{}, err
	}
	chain, err := records.Trace(st.process.ToProcess(g.Addr))
	if err != nil || contexts == nil {
		return chain, err
	}
	refused, isHandler := st.mem.Refused(), chain.Request.Handler.Addr == g.Addr
	for context := range contexts(isHandler) {
		if request := token.RequestIn(st.mem, context); request == chain.Inbound && request != 0 && !chain.Unproven {
			break
		} else if request != 0 {
			chain, err = records.Trace(st.process.ToProcess(g.Addr), context)
			break
		}
	}
	if st.mem.Refused() > refused && !isHandler {
		return token.Chain{Origin: token.Untraced}, nil
	}
	return chain, err
}
