package inspect

import (
	"errors"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// A goroutine of a running process may be busy for a moment before it settles
// into the wait for a reply.
const (
	attempts   = 8
	firstRetry = 50 * time.Microsecond
	lastRetry  = time.Millisecond
)

// retry calls f again, a few times, while it fails because a goroutine moves.
func retry(f func() error) (err error) {
	for i, wait := 1, firstRetry; ; i, wait = i+1, min(2*wait, lastRetry) {
		if err = f(); !moves(err) || i == attempts {
			return err
		}
		time.Sleep(wait)
	}
}

func moves(err error) bool { return errors.Is(err, errRunning) || errors.Is(err, errMovedOn) }

// AtHit returns the segment that starts at a parked hit. It fails with
// trap.ErrNotParked if the thread went on before its stack could be read.
func (p *Process) AtHit(hit trap.Hit, detail api.Detail) (api.Segment, error) {
	st, err := p.stillAtHit(hit)
	if err != nil {
		return api.Segment{}, err
	}
	segment, _, err := st.segment(detail, childrenFor(detail), nil)
	return segment, parkError(err)
}

func parkError(err error) error {
	if errors.Is(err, errMovedOn) {
		return trap.ErrNotParked
	}
	return err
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
	err = retry(func() error {
		st, err := p.stillOf(s, addr, id)
		if err == nil {
			segment, _, err = st.segment(detail, stackChildren, nil)
		}
		return err
	})
	return segment, err
}

// AtLink returns the segment that starts at the goroutine that waits on a call.
// If none does, the segment is one gap. The process may be running.
func (p *Process) AtLink(link token.Link, detail api.Detail) (api.Segment, error) {
	return p.atLink(link, detail, childrenFor(detail))
}

func (p *Process) atLink(link token.Link, detail api.Detail, children int) (segment api.Segment, err error) {
	s, err := p.symbols()
	if err != nil {
		return segment, err
	}
	if p.exited() {
		return segment, ErrExited
	}
	err = retry(func() (err error) {
		segment, err = p.readCaller(s, link, detail, children)
		return err
	})
	switch {
	case errors.Is(err, token.ErrReturned), moves(err):
		return api.Segment{Frames: []api.Frame{{Gap: api.GapReturned}}}, nil
	case errors.Is(err, token.ErrShared), errors.Is(err, token.ErrNotWoven):
		return api.Segment{Frames: []api.Frame{{Gap: api.GapUntraced}}}, nil
	case err != nil && p.exited():
		return segment, ErrExited
	}
	return segment, err
}

func (p *Process) exited() bool { return p.local != nil && p.local.Exited() }

func (p *Process) readCaller(s *symbols, link token.Link, detail api.Detail, children int) (api.Segment, error) {
	records, err := p.CallRecords()
	if err != nil {
		return api.Segment{}, err
	}
	chain, err := records.Resolve(link)
	if err != nil {
		return api.Segment{}, err
	}
	caller := chain.Goroutines[0]
	frames, err := p.framesOf(s, caller, detail, children)
	if errors.As(err, new(noGoroutine)) {
		err = token.ErrReturned
	}
	if err != nil {
		return api.Segment{}, err
	}
	segment, err := p.assemble(frames, chain, func(g token.Goroutine) ([]api.Frame, error) {
		return p.waitingFrames(s, g, detail, children)
	})
	if err != nil {
		return segment, err
	}
	// The frames belong to this call only if it was in flight all the while.
	after, err := records.Resolve(link)
	if err == nil && (!slices.Equal(after.Goroutines, chain.Goroutines) || after.Request != chain.Request) {
		err = errMovedOn
	}
	return segment, err
}

// Frames returns the frames of one goroutine that token.Process has named.
func (p *Process) Frames(g token.Goroutine, detail api.Detail) ([]api.Frame, error) {
	s, err := p.symbols()
	if err != nil {
		return nil, err
	}
	return p.waitingFrames(s, g, detail, stackChildren)
}

func (p *Process) waitingFrames(s *symbols, g token.Goroutine, detail api.Detail, children int) (frames []api.Frame, err error) {
	err = retry(func() (err error) {
		frames, err = p.framesOf(s, g, detail, children)
		return err
	})
	return frames, err
}

func (p *Process) framesOf(s *symbols, g token.Goroutine, detail api.Detail, children int) ([]api.Frame, error) {
	st, err := p.stillOf(s, g.Addr, int64(g.ID))
	if err != nil {
		return nil, err
	}
	defer st.mem.forget()
	// All or nothing will do here, so one check at the end replaces one for each page.
	unchanged := st.mem.unchanged
	st.mem.unchanged = nil
	frames, err := st.allFrames(detail, children)
	if unchanged != nil && !unchanged() {
		return nil, errMovedOn
	}
	return frames, err
}

func (st *still) allFrames(detail api.Detail, children int) (frames []api.Frame, err error) {
	err = st.readFrames(MaxFrames, func() error {
		frames = st.listFrames(detail, children)
		return nil
	})
	return frames, err
}

// segment returns the segment that starts at the still's goroutine. Those that
// wait for it are read now, unless they are among the stills.
func (st *still) segment(detail api.Detail, children int, stills map[token.Goroutine]*still) (api.Segment, token.Chain, error) {
	var frames []api.Frame
	var chain token.Chain
	err := st.readFrames(MaxFrames, func() (err error) {
		if chain, err = st.trace(st.contexts); err == nil {
			frames = st.listFrames(detail, children)
		}
		return err
	})
	if err != nil {
		return api.Segment{}, chain, err
	}
	segment, err := st.process.assemble(frames, chain, func(g token.Goroutine) ([]api.Frame, error) {
		if copied := stills[g]; copied != nil {
			return copied.allFrames(detail, children)
		}
		frames, err := st.process.waitingFrames(st.symbols, g, detail, children)
		if err == nil && st.mem.unchanged != nil && !st.mem.unchanged() {
			err = errMovedOn // so g may no longer be waiting for it
		}
		return frames, err
	})
	return segment, chain, err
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
