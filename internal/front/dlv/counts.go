package dlv

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hitcount"
)

// Delve tests a hit count against all passes since its breakpoint was made. The fleet counts from zero for each
// breakpoint that takes another's place, so that gets what is left of the test.

// countDelay is how long the fleet may take to count a pass that is no hit: see api.Breakpoint.Passes.
const countDelay = 1500 * time.Millisecond

func (b *breakpoint) test() hitcount.Test {
	test, _ := hitcount.Parse(b.HitCond, 0) // arm has checked it
	return test
}

// countHit notes a hit that the client is shown.
func (b *breakpoint) countHit(hit api.Hit) {
	if hit.Breakpoint != b.fleetID() { // it was counted when its breakpoint was replaced
		return
	}
	if number, ok := b.test().After(b.TotalHitCount); ok {
		b.TotalHitCount = number
	}
	b.isEnding = b.isForOneHit
}

// passesOf returns all of a breakpoint's passes so far, shown or not.
func (s *session) passesOf(ctx context.Context, b *breakpoint) (uint64, error) {
	if b.isEnding {
		return b.TotalHitCount, nil
	}
	if b.HitCond != "" {
		notify.Sleep(ctx, countDelay)
	}
	list, err := api.GetBreakpoints.Call(ctx, s.rpc, api.None{})
	for _, set := range list.Breakpoints {
		if set.ID == b.fleetID() {
			return max(b.TotalHitCount, b.earlierPasses+uint64(max(set.Passes, set.Hits))), nil
		}
	}
	return b.TotalHitCount, err
}
