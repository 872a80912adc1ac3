package inspect

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// AtCopy returns the segment that an image holds. The process must be a target.Copy of it.
func (p *Process) AtCopy(m *image.Image, detail api.Detail) (api.Segment, error) {
	framesOf := func(g token.Goroutine) ([]api.Frame, error) {
		if !slices.Contains(m.Stacks, g.Addr) {
			return nil, image.ErrNotCaptured // it was alive, or the chain would not have it
		}
		return p.Frames(g, detail)
	}
	var first []api.Frame
	var err error
	chain := m.Chain
	if m.Thread != nil || m.Start != 0 {
		first, chain, err = p.atCopiedHit(m, detail)
	} else if chain.Sent != nil {
		first, err = p.sentFrames(chain.Sent)
	} else if len(chain.Goroutines) > 0 {
		first, err = framesOf(chain.Goroutines[0])
	}
	if err != nil {
		return api.Segment{}, err
	}
	return p.assemble(first, chain, framesOf)
}

// ChainOf returns the chain of an image's thread.
func (p *Process) ChainOf(m *image.Image) (token.Chain, error) {
	_, chain, err := p.atCopiedHit(m, api.Detail{})
	return chain, err
}

func (p *Process) atCopiedHit(m *image.Image, detail api.Detail) (frames []api.Frame, chain token.Chain, err error) {
	st, err := p.firstStillIn(m)
	if err != nil {
		return nil, chain, err
	}
	err = st.read(MaxFrames, func() error {
		frames, chain = st.listFrames(detail), st.chainIn(m)
		return nil
	})
	return frames, chain, err
}

func (p *Process) firstStillIn(m *image.Image) (*still, error) {
	if m.Start == 0 {
		return p.stillAtHit(trap.Hit{})
	}
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	return p.stillOf(s, m.Start, m.Goroutine)
}
