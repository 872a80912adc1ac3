package inspect

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// Capture is AtHit with variables, for a thread whose park is short. Once the park
// has run out it reads the thread's copy, and variables beyond that say so.
//
// It also makes the process delay its reply to the request, so that the callers
// stay where they are. Call done, which is never nil, when they have been read.
// The request's token goes to found at once, so that they can be read meanwhile.
func (p *Process) Capture(hit trap.Hit, found func(token.Token)) (segment api.Segment, done func(), err error) {
	var held []token.Request
	records, _ := p.CallRecords() // nil in a plain build, which has no requests
	done = func() {
		for _, request := range held {
			_ = records.ReleaseReply(p, request) // the delay also ends by itself
		}
	}
	hold := func(request token.Request) {
		if records != nil && !slices.Contains(held, request) && records.HoldReply(p, request) == nil {
			held = append(held, request)
		}
	}
	st, err := p.stillAtHit(hit)
	if err != nil {
		return segment, done, err
	}
	defer st.mem.forget()
	chain, _ := st.trace(nil) // if this fails, so will the trace that counts
	hold(chain.Request)
	found(chain.Token)
	segment, chain, err = st.segment(api.Detail{Locals: true}, recordedChildren, p.stillsOf(st, chain))
	hold(chain.Request)
	return segment, done, parkError(err)
}

// stillsOf copies the goroutines that wait for a parked one, while they do.
func (p *Process) stillsOf(parked *still, chain token.Chain) map[token.Goroutine]*still {
	stills := map[token.Goroutine]*still{}
	for _, g := range chain.Goroutines[min(1, len(chain.Goroutines)):] {
		st, err := p.stillOf(parked.symbols, g.Addr, int64(g.ID))
		if err == nil && st.copyAhead() == nil && parked.mem.unchanged() {
			stills[g] = st
		}
	}
	return stills
}
