// Package lend gives readers and the coordinator the bytes of frozen members: on demand, or as whole copies.
// Its methods answer the calls of package hostapi that have their names.
package lend

import (
	"context"
	"errors"
	"io"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/target"
)

// A Lender lends a frozen member's bytes to a reader. It has no state of its own.
type Lender struct {
	Members  *members.Table
	Parked   *parked.Set
	Pauses   *pause.Owner
	Segments *segment.Store
}

var errMomentOver = rpc.Errorf(rpc.Conflict, "the fleet is running again")

// during runs read on a member that must stay as it is at a moment.
func during[Reply any](table *members.Table, at hostapi.Moment, read func(*members.Member) (Reply, error)) (Reply, error) {
	return members.Read(table, at.Incarnation, func(m *members.Member) (Reply, error) {
		reply, err := read(m)
		if err == nil && !m.Local.IsAsAt(at.Number) {
			err = errMomentOver
		}
		return reply, err
	})
}

func (a *Lender) Look(ctx context.Context, request hostapi.LookRequest) (hostapi.View, error) {
	at, err := members.Read(a.Members, request.Incarnation, func(m *members.Member) (uint64, error) { return a.Pauses.AwaitFrozen(ctx, m) })
	if err != nil {
		return hostapi.View{}, err
	}
	return during(a.Members, hostapi.Moment{Incarnation: request.Incarnation, Number: at}, func(m *members.Member) (hostapi.View, error) {
		view := hostapi.View{Identity: m.Local.IdentityNow(), Moment: at, Parked: m.Local.Parked()}
		if p := a.Parked.Find(m, request.Hit); p != nil {
			if thread, err := m.Local.Thread(p.Hit); err == nil {
				view.Hit = &thread
			}
		}
		view.Memory, view.Objects = m.StacksAhead(request, view)
		return view, nil
	})
}

func (a *Lender) Read(_ context.Context, request hostapi.ReadRequest) (target.Excerpt, error) {
	return during(a.Members, request.Moment, func(m *members.Member) (target.Excerpt, error) {
		return excerpt(m.Local, request)
	})
}

func excerpt(from io.ReaderAt, request hostapi.ReadRequest) (target.Excerpt, error) {
	memory := target.NewExcerpter(from)
	for _, r := range request.Ranges {
		err := memory.Add(r)
		if err != nil && !errors.Is(err, target.ErrUnmapped) && !errors.Is(err, target.ErrNotCaptured) {
			return target.Excerpt{}, err
		}
	}
	memory.Follow(request.Ranges, min(request.Follow, members.MaxFollow))
	return memory.Excerpt, nil
}

// Set changes a member, if that is still as it was when the change was worked out.
func (a *Lender) Set(_ context.Context, request hostapi.SetRequest) (api.None, error) {
	return members.Read(a.Members, request.Incarnation, func(m *members.Member) (api.None, error) {
		lease, err := a.Pauses.Lease(m.PID, time.Now()) // so that no resume thaws it halfway
		if err != nil {
			return api.None{}, rpc.Errorf(rpc.Conflict, "%s cannot be changed now, because %v", m.Name, err)
		}
		defer a.Pauses.Return(lease)
		held := a.Pauses.Frozen(lease)
		switch _, frozen := m.Local.Moment(); {
		case held.Err() != nil || !frozen || !a.Pauses.Paused():
			return api.None{}, errMomentOver
		case !m.Local.IsAsAt(request.Number):
			return api.None{}, rpc.Errorf(rpc.Conflict, "%s changed while the assignment was worked out: try it again", m.Name)
		}
		return api.None{}, m.Local.Apply(request.Change)
	})
}

func (a *Lender) Threads(_ context.Context, at hostapi.Moment) ([]target.Frozen, error) {
	return during(a.Members, at, func(m *members.Member) ([]target.Frozen, error) { return m.Local.Frozen() })
}

func (a *Lender) Original(_ context.Context, at hostapi.Position) (hostapi.Position, error) {
	return members.Read(a.Members, at.Incarnation, func(m *members.Member) (hostapi.Position, error) {
		at.PC, at.SP = m.Local.Original(at.PC, at.SP)
		return at, nil
	})
}

func (a *Lender) FindSource(_ context.Context, request hostapi.FindSourceRequest) (string, error) {
	text, err := members.Read(a.Members, request.Incarnation, func(m *members.Member) (string, error) { return m.Local.Source(request.Query) })
	if rpc.CodeOf(err) != rpc.NotFound {
		return text, err
	}
	if left := a.Members.SurroundingsOf(request.Incarnation); left != nil {
		return request.Query.FindIn(*left)
	}
	return "", err
}
