package lend

import (
	"context"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// LoggedCalls answers hostapi.LoggedCalls.
func (a *Lender) LoggedCalls(ctx context.Context, request hostapi.CallsRequest) (found hostapi.Calls, _ error) {
	isWanted := map[token.Link]bool{}
	for _, link := range request.Links {
		isWanted[link] = !link.IsZero()
	}
	matches := func(call *token.LoggedCall) bool {
		return call.For.Request == request.Request || isWanted[call.Link] || isWanted[call.For.Caller]
	}
	for _, m := range a.Members.Living() {
		if m.Local == nil || ctx.Err() != nil {
			continue
		}
		records, err := m.Local.CallRecords(m.Local)
		if err != nil { // it has no hooks, or has just exited
			continue
		}
		calls, hasForgotten, _ := records.LoggedCalls(m.Local.IdentityNow().Clock.Monotonic, matches) // likewise
		found.Calls = append(found.Calls, calls...)
		if hasForgotten {
			found.Forgetful = append(found.Forgetful, records.Incarnation())
		}
	}
	return found, ctx.Err()
}
