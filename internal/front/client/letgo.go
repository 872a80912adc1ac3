package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
)

// A stop that waits behind another is let go if the pause ends first, as for a step. Its owner must still hear of it.

// FollowStops makes Hits bring each stop too, once it is over. Shows and Tells then say which of them the user has missed.
func (s *Session) FollowStops() { s.followsStops.Store(true) }

// awaitOver passes on each stop once it can no longer be shown.
func (s *Session) awaitOver(ctx context.Context, stops <-chan api.Hit, hits chan<- api.Hit) {
	for ctx.Err() == nil {
		var hit api.Hit
		select {
		case hit = <-stops:
		case <-ctx.Done():
			return
		}
		state, err := s.State(ctx)
		for ctx.Err() == nil && (err != nil || state.Stopping || state.Queued > 0 || state.Hit != nil && state.Hit.ID == hit.ID) {
			if err != nil {
				rest(ctx)
			}
			state, err = api.Watch.Call(ctx, s.Client, api.WatchRequest{After: state.Version})
		}
		hit.Note = cmp.Or(hit.Note, fmt.Sprintf("it was let go before it could be shown here; see `lull stack --hit %s`", hit.ID))
		select {
		case hits <- hit:
		case <-ctx.Done():
		}
	}
}

// Shows notes the hit at which the user has been shown the fleet, if any. It and Tells are for one goroutine.
func (s *Session) Shows(hit *api.Hit) {
	if hit != nil {
		s.debts.settled[hit.ID] = true
		s.shown = append(s.shown[max(len(s.shown)-rememberedHits, 0):], *hit)
	}
}

// Tells reports whether a hit from Hits is news. A step that ends on a breakpoint has shown that stop too.
// The two have one time, since the clock stands for them. The same goroutine may stop on that line in another pause.
func (s *Session) Tells(hit api.Hit) bool {
	if isAwaited(hit) {
		s.debts.settled[hit.ID] = true
	}
	return hit.Kind != api.HitStop || !slices.ContainsFunc(s.shown, func(h api.Hit) bool {
		return h.ID == hit.ID || h.Kind == api.HitStep && h.Process == hit.Process && h.Goroutine == hit.Goroutine && h.File == hit.File && h.Line == hit.Line && h.Time.Equal(hit.Time)
	})
}
