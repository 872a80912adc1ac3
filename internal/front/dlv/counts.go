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

// passesOf returns all of a breakpoint's passes so far, shown or not, but for those that its next condition is known to rule out.
func (s *session) passesOf(ctx context.Context, b *breakpoint, condition string) (uint64, error) {
	if b.isEnding && s.Snapshot { // any other goes on counting after its hit
		return b.TotalHitCount, nil
	}
	if b.HitCond != "" {
		notify.Sleep(ctx, countDelay)
	}
	list, err := api.GetBreakpoints.Call(ctx, s.rpc, api.None{})
	for _, set := range list.Breakpoints {
		if set.ID == b.fleetID() {
			passes := max(b.TotalHitCount, b.earlierPasses+uint64(max(set.Passes, set.Hits, b.falsePasses)-b.falsePasses))
			if next, _ := b.test().After(b.TotalHitCount); set.Hits > 0 && s.awaitsOneStop(b) { // its Passes may lag
				passes = max(passes, next)
			}
			return passes, nil
		}
	}
	if number, ok := b.test().After(b.TotalHitCount); ok && err == nil {
		if hit := s.snapshotOf(ctx, b); hit != "" && (condition == b.Cond || condition == "" || !s.isFalseAt(ctx, hit, condition)) {
			return number, nil
		}
	}
	return b.TotalHitCount, err
}

// snapshotOf returns the id of the hit with which a breakpoint has ended, if any. That is listed before the breakpoint is gone.
func (s *session) snapshotOf(ctx context.Context, b *breakpoint) (id string) {
	if s.Snapshot && !b.Tracepoint {
		// A list that is incomplete fails, but gives what it has.
		_ = client.Hits(ctx, s.rpc, api.HitsRequest{Breakpoint: b.fleetID()}, func(hit api.Hit) {
			if usesUpSnapshot(hit) {
				id = hit.ID
			}
		})
	}
	return id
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
	if passes, err := s.passesOf(ctx, b, b.Cond); err == nil && passes >= next {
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
