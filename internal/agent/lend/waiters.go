package lend

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

// The search for a stop's callers takes about a microsecond for each goroutine. Past these limits, a round trip is quicker.
const maxGoroutinesSearched, maxWaiters = 4000, 1000

// FindWaiters answers hostapi.FindWaiters.
func (a *Lender) FindWaiters(ctx context.Context, call token.Link) (waiters []token.Waiter, _ error) {
	for _, link := range a.FollowLinks(ctx, call) {
		origin, err := a.Links(ctx, link)
		if err == nil {
			waiters = append(waiters, token.Waiter{Call: link, Caller: origin.Caller, Above: origin.Above})
		}
	}
	return waiters, nil
}

// ListWaiters answers hostapi.ListWaiters.
func (a *Lender) ListWaiters(ctx context.Context, _ api.None) (waiters []token.Waiter, _ error) {
	for _, m := range a.Members.Living() {
		if m.Local == nil || ctx.Err() != nil || len(waiters) > maxWaiters {
			continue
		}
		records, err := m.Local.CallRecords(m.Local)
		if err == nil {
			waiters = append(waiters, records.Waiters(maxGoroutinesSearched)...)
		}
	}
	return waiters, nil
}
