package agent

import (
	"context"
	"errors"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// The lendService lends a frozen member's bytes to a reader.
type lendService struct {
	*host
	pausing *pauseService
}

var errMomentOver = rpc.Errorf(rpc.Conflict, "the fleet is running again")

// during runs read on a member that must stay as it is at a moment.
func during[Reply any](a *host, at hostapi.Moment, read func(*members.Member) (Reply, error)) (Reply, error) {
	return reading(a, at.Incarnation, func(m *members.Member) (Reply, error) {
		reply, err := read(m)
		if now, frozen := m.Local.Moment(); err == nil && (!frozen || now != at.Number) {
			err = errMomentOver
		}
		return reply, err
	})
}

func (a *lendService) look(ctx context.Context, request hostapi.LookRequest) (hostapi.View, error) {
	at, err := reading(a.host, request.Incarnation, func(m *members.Member) (uint64, error) { return a.pausing.awaitFrozen(ctx, m) })
	if err != nil {
		return hostapi.View{}, err
	}
	return during(a.host, hostapi.Moment{Incarnation: request.Incarnation, Number: at}, func(m *members.Member) (hostapi.View, error) {
		view := hostapi.View{Identity: m.Local.Identity(), Moment: at, Parked: m.Local.Parked()}
		if p := a.parked.Find(m, request.Hit); p != nil {
			if thread, err := m.Local.Thread(p.Hit); err == nil {
				view.Hit = &thread
			}
		}
		view.Memory = m.StacksAhead(request, view)
		return view, nil
	})
}

func (a *lendService) read(_ context.Context, request hostapi.ReadRequest) (target.Excerpt, error) {
	return during(a.host, request.Moment, func(m *members.Member) (target.Excerpt, error) {
		memory := target.NewExcerpter(m.Local)
		for _, r := range request.Ranges {
			if err := memory.Add(r); err != nil && !errors.Is(err, target.ErrUnmapped) {
				return target.Excerpt{}, err
			}
		}
		memory.Follow(request.Ranges, min(request.Follow, members.MaxFollow))
		return memory.Excerpt, nil
	})
}

func (a *lendService) threads(_ context.Context, at hostapi.Moment) ([]target.Frozen, error) {
	return during(a.host, at, func(m *members.Member) ([]target.Frozen, error) { return m.Local.Frozen() })
}

func (a *lendService) original(_ context.Context, at hostapi.Position) (hostapi.Position, error) {
	return reading(a.host, at.Incarnation, func(m *members.Member) (hostapi.Position, error) {
		at.PC, at.SP = m.Local.Original(at.PC, at.SP)
		return at, nil
	})
}

func (a *lendService) findSource(_ context.Context, request hostapi.FindSourceRequest) (string, error) {
	return reading(a.host, request.Incarnation, func(m *members.Member) (string, error) { return m.Local.Source(request.Query) })
}
