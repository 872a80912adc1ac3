package taking

import (
	"context"
	"errors"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

// A request cannot wait at its breakpoint while the fleet runs, since its callers' timeouts would pass. So a copy that finds
// its host's buffer full waits as a fork, or else in the pause, which is erased, and in which no further hits come.
const (
	// roomPeriod is how often a copy that waits looks at its host's progress.
	roomPeriod = 250 * time.Millisecond
	// stallLimit is how long the fleet waits for a host whose copies do not move, as when the reader or the disk has stalled.
	stallLimit = 3 * time.Second
	// roomLimit is how long it waits for one whose copies do.
	roomLimit = time.Minute
)

// ask has a process copied as it is in this pause.
func (g *gathering) ask(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	for {
		reply, err := hosts.Ask(ctx, hostapi.Dump, process, request)
		stepLetItRun := !request.IsGlanced && rpc.CodeOf(err) == rpc.Conflict && ctx.Err() == nil && g.Clock.Status().Paused
		if !stepLetItRun {
			return reply, err
		}
	}
}

// askWithRoom is ask, but takes its turn if the host's buffer is full. Only a fault makes it settle for a part.
func (g *gathering) askWithRoom(ctx context.Context, host *backlog.Host, process hosts.Resident, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	reply, err := g.ask(ctx, process, request)
	if err != nil || !reply.NoRoom {
		return reply, err
	}
	if g.job.Kind == api.JobRescue { // whose pause must end soon
		if forked := g.forkFrozen(ctx, process, request); forked.IsPreview {
			return forked, nil
		}
	}
	began := time.Now()
	isHopeless := func() bool { return host.StillFor(began) > stallLimit || time.Since(began) > roomLimit }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer g.ticket.NoteWait()()
	go g.renewDump(ctx, &copied{Resident: process, name: request.Name}) //nolint:errcheck // for its glance, if it has one; its copying meets any error
	go func() {
		for ; ctx.Err() == nil && !isHopeless(); notify.Sleep(ctx, roomPeriod) {
			host.Hurry()
			g.Floor.Tell(floor.Waiting{Job: g.job.Job})
		}
	}()
	if g.job.Kind != api.JobRescue {
		leave, err := host.Room.Enter(ctx, g.ticket)
		if err != nil {
			return reply, errors.New("its turn for room on its host did not come in time")
		}
		defer leave()
	}
	for err == nil && reply.NoRoom {
		if request.Wait, request.TakeAnyRoom = roomPeriod, isHopeless() || g.isEnding(); request.TakeAnyRoom {
			request.Wait = 0
		}
		reply, err = g.ask(ctx, process, request)
	}
	return reply, err
}

// forkFrozen has a paused process forked, so that its copy can wait for room after the pause. The reply is zero if it cannot be forked whole.
func (g *gathering) forkFrozen(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) (reply hostapi.Dumped) {
	_, err := hosts.Ask(ctx, hostapi.Glance, process, request)
	if err == nil {
		request.IsGlanced, request.MayPreview = true, true
		reply, err = g.ask(ctx, process, request)
	}
	if err == nil && reply.IsPreview {
		return reply
	}
	_, _ = hosts.Ask(ctx, hostapi.DropDump, process, request.Name) // or else it expires
	return hostapi.Dumped{}
}

// isEnding reports whether the floor is about to give up on the job's copies, as it does soon for a user who has vanished.
func (g *gathering) isEnding() bool {
	return slices.ContainsFunc(g.Floor.Jobs(), func(j api.Job) bool { return j.Hit == g.job.Hit.ID && time.Until(j.Expires) < 4*roomPeriod })
}

// copyPreviewed has a fork copied, in its turn. It can be read meanwhile and holds nobody up, so it outwaits a stalled reader or disk.
func (g *gathering) copyPreviewed(host *backlog.Host, c *copied) error {
	leave, err := host.Copying.Enter(g.ctx, g.ticket)
	if err != nil {
		return err
	}
	defer leave()
	request, began := *c.previewed, time.Now()
	request.IsGlanced, request.MayPreview, request.Wait = true, false, roomPeriod
	for {
		for host.Room.IsBusy() && g.ctx.Err() == nil { // the fleet may be waiting for that copy, and small forks would take each piece that comes free
			notify.Sleep(g.ctx, roomPeriod/10)
		}
		request.TakeAnyRoom = host.StillFor(began) > roomLimit
		reply, err := g.ask(g.ctx, c.Resident, request)
		if err != nil {
			return err
		}
		if !reply.NoRoom {
			c.lacks.Store(&reply.Lacks)
			return nil
		}
		host.Hurry()
	}
}
