package dlv

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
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
			passes := max(b.TotalHitCount, b.earlierPasses+uint64(max(set.Passes, set.Hits)))
			if next, _ := b.test().After(b.TotalHitCount); set.Hits > 0 && s.awaitsOneStop(b) { // its Passes may lag
				passes = max(passes, next)
			}
			return passes, nil
		}
	}
	if number, ok := b.test().After(b.TotalHitCount); ok && err == nil && s.hasHadSnapshot(ctx, b) {
		return number, nil
	}
	return b.TotalHitCount, err
}

// hasHadSnapshot reports whether a breakpoint that the fleet no longer lists is known to have ended with its hit, which is listed first.
func (s *session) hasHadSnapshot(ctx context.Context, b *breakpoint) (found bool) {
	if s.Snapshot && !b.Tracepoint {
		// A list that is incomplete fails, but gives what it has.
		_ = client.Hits(ctx, s.rpc, api.HitsRequest{Breakpoint: b.fleetID()}, func(hit api.Hit) { found = found || usesUpSnapshot(hit) })
	}
	return found
}

func usesUpSnapshot(hit api.Hit) bool { return !hit.LetGo && hit.Kind != api.HitUndecided }

// awaitsOneStop reports whether the present breakpoint counts only up to its next stop, and must then be replaced.
func (s *session) awaitsOneStop(b *breakpoint) bool {
	next, _ := b.test().After(b.TotalHitCount)
	_, hasMore := b.test().After(next)
	return hasMore && b.isForOneHit && !b.isEnding && !s.Snapshot
}

// countUnshown ends a breakpoint that awaits one stop, if that pass has gone by unshown.
func (s *session) countUnshown(ctx context.Context, b *breakpoint) {
	next, _ := b.test().After(b.TotalHitCount)
	if passes, err := s.passesOf(ctx, b); err == nil && passes >= next {
		b.TotalHitCount, b.isEnding = passes, true
	}
}

// countSteppedPasses is for a pause that is about to end. While a stop is queued it waits, since replacing a breakpoint would drop that.
func (s *session) countSteppedPasses(ctx context.Context) {
	for _, b := range s.breakpoints {
		if !b.wasSteppedPast || !s.awaitsOneStop(b) || s.stop == nil {
			continue
		}
		if fleet, err := s.fleet.State(ctx); err == nil && fleet.State == api.Paused && fleet.Stop == s.stop.number && fleet.Queued == 0 {
			b.wasSteppedPast = false
			s.countUnshown(ctx, b)
		}
	}
}

// noteUnshown takes a hit from Hits that the client is not shown as a stop. It may have ended its breakpoint.
func (s *session) noteUnshown(ctx context.Context, b *breakpoint, hit api.Hit) error {
	switch {
	case hit.Breakpoint != b.fleetID(), hit.Kind == api.HitUndecided:
		return nil
	case s.Snapshot && usesUpSnapshot(hit):
		b.hasHeardHit = true
	case s.awaitsOneStop(b):
		s.countUnshown(ctx, b)
	default:
		return nil
	}
	if err := s.rearm(ctx); rpc.CodeOf(err) != rpc.Unavailable { // such a hit often comes of an election, which the wait outlasts
		return err
	}
	return nil
}
