package requests

import (
	"testing"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// serving returns a hop that serves one call, and has a goroutine in each of some others.
func serving(call uint32, age time.Duration, calls ...uint32) *hop {
	h := &hop{now: int64(age)}
	h.Caller, h.Workers = token.Link{Sequence: call}, make([]hostapi.FlightWorker, 1+len(calls))
	for i, call := range calls {
		h.Workers[1+i].Call = token.Link{Sequence: call}
	}
	return h
}

func TestOfSeveralCallsTheDeepestOldOneIsFollowed(t *testing.T) {
	const old, young = time.Minute, time.Millisecond
	stuck := serving(4, old-2*young)
	roots, orphans := join([]*hop{
		serving(0, old, 1, 2, 3),
		serving(1, old),
		serving(2, old-young, 4), stuck,
		serving(3, young, 5), serving(5, young, 6), serving(6, young),
		serving(7, old),
		serving(8, old, 9), serving(9, old, 8), // tokens come from the network, so they may form a ring
	}, nil)
	if len(roots) != 1 || len(orphans) != 1 || orphans[0].Caller.Sequence != 7 {
		t.Fatalf("got %d roots and the orphans %v", len(roots), orphans)
	}
	if way := roots[0].descend(); len(way) != 3 || way.innermost().hop != stuck {
		t.Errorf("the request is followed through %d hops, to call %v", len(way), way.innermost().Caller)
	}
}
