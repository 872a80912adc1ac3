package lend

import (
	"context"
	"errors"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// Walks of call records take thousands of small reads and no symbols, so they are made here.

func (a *Lender) Related(_ context.Context, place api.Place) ([]token.Activity, error) {
	return members.Read(a.Members, place.Incarnation, func(m *members.Member) ([]token.Activity, error) {
		records, err := m.Local.CallRecords(m.Local)
		if errors.Is(err, token.ErrNotWoven) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		return records.Related(place.G)
	})
}

func (a *Lender) Serving(_ context.Context, links []token.Link) (list []hostapi.Serves, _ error) {
	for _, m := range a.Members.Living() {
		if m.Local == nil {
			continue
		}
		// A member that cannot be read, having just started or exited, serves nothing that can be shown.
		if records, err := m.Local.CallRecords(m.Local); err == nil {
			if activities, _ := records.Serving(links...); len(activities) > 0 {
				list = append(list, hostapi.Serves{Incarnation: m.Incarnation, Activities: activities})
			}
		}
	}
	return list, nil
}

// Links answers for one step of a walk up a request's callers.
func (a *Lender) Links(_ context.Context, link token.Link) (hostapi.Origin, error) {
	return members.Read(a.Members, uint64(link.Incarnation), func(m *members.Member) (hostapi.Origin, error) {
		records, err := m.Local.CallRecords(m.Local)
		if err != nil {
			return hostapi.Origin{}, err
		}
		chain, err := records.Resolve(link)
		return hostapi.Origin{Caller: chain.Token.Caller, Above: chain.Token.Above}, err
	})
}

// MarkedCalls answers hostapi.MarkedCalls.
func (a *Lender) MarkedCalls(_ context.Context, request hostapi.MarkedRequest) ([]token.MarkedCall, error) {
	return members.Read(a.Members, request.Incarnation, func(m *members.Member) ([]token.MarkedCall, error) {
		records, err := m.Local.CallRecords(m.Local)
		if err != nil {
			return nil, err
		}
		return records.MarkedCalls(token.MarkOf(request.Step))
	})
}
