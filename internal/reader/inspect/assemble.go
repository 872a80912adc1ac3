package inspect

import (
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// assemble adds to the frames of a chain's first goroutine those of the others,
// and what lies above them all.
func (p *Process) assemble(first []api.Frame, chain token.Chain, framesOf func(token.Goroutine) ([]api.Frame, error)) (api.Segment, error) {
	var frames []api.Frame
	add := func(tie api.Tie, more ...api.Frame) {
		for _, f := range more {
			if f.Gap == "" || len(frames) == 0 || frames[len(frames)-1].Gap != f.Gap {
				f.Tie, f.Unproven = tie, tie == api.StartedBy
				frames = append(frames, f)
			}
		}
	}
	toHandler, toGap := api.ForRequestOf, api.Tie("")
	if chain.Unproven && !chain.FromHandler {
		toHandler, toGap = api.StartedBy, api.StartedBy
	}
	gap := func(kind api.Gap) { add(toGap, api.Frame{Gap: kind}) }

	others := chain.Goroutines[min(1, len(chain.Goroutines)):]
	switch {
	case chain.Sent != nil:
		add(api.SentEarlier, first...)
		others = chain.Goroutines
	case chain.Orphaned && len(chain.Goroutines) == 1:
		gap(api.GapReturned)
		add(toHandler, first...)
	case chain.Opener:
		add(api.StartedBy, first...)
	case chain.Elsewhere:
		add(api.ForRequestOf, first...)
	default:
		add("", first...)
	}
	if chain.Disputed && len(others) == 0 { // the handler's callers follow, but the work may be another's
		gap(api.GapUntraced)
	}
	for i, g := range others {
		tie := api.StartedBy
		if i < chain.Workers {
			tie = api.HandedOver
		} else if g == chain.Request.Handler {
			if tie = toHandler; chain.Orphaned {
				gap(api.GapReturned)
			} else if runsOwnCode(chain.Between, framesOf) {
				gap(api.GapUntraced)
			}
		}
		switch more, err := framesOf(g); {
		case err == nil:
			add(tie, more...)
		case errors.Is(err, target.ErrRunning), errors.Is(err, target.ErrNotCaptured):
			gap(api.GapTooLate)
		case errors.As(err, new(stack.NoGoroutineError)):
			gap(api.GapReturned)
		default:
			return api.Segment{}, err
		}
	}
	if chain.Returned {
		gap(api.GapReturned)
	}
	if chain.Origin == token.Untraced {
		gap(api.GapUntraced)
	}
	if len(frames) > 0 {
		frames[len(frames)-1].MayBeFetched = chain.MayBeFetched
	}
	if len(frames) > 0 && !chain.Unproven {
		frames[0].Logged = chain.Logged
	}
	return api.Segment{
		Frames: frames, Caller: chain.Token.Caller, Above: chain.Token.Above, IsProven: chain.Inbound != 0 && !chain.Unproven,
		Forwarded: chain.Token.Forwarded, Via: chain.Token.Via, Relay: chain.Relay, Span: chain.Span,
	}, nil
}

// runsOwnCode reports whether any of the goroutines may be in the service's own code.
func runsOwnCode(goroutines []token.Goroutine, framesOf func(token.Goroutine) ([]api.Frame, error)) bool {
	return slices.ContainsFunc(goroutines, func(g token.Goroutine) bool {
		frames, err := framesOf(g)
		return err != nil || slices.ContainsFunc(frames, func(f api.Frame) bool { return !f.Library })
	})
}
