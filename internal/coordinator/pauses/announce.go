package pauses

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/hostapi"
)

// Announce decides what becomes of a thread that is parked at a stopping breakpoint.
func (c *Service) Announce(ctx context.Context, request hostapi.Announcement) (hostapi.Ruling, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return hostapi.Ruling{}, err
	}
	intent := c.Orders.Get().Intents.ByID[request.Hit.Breakpoint]
	ruling := hostapi.Ruling{Keeps: intent.Keeps()}
	if intent.IsBudgeted() && c.Floor.JobOf(request.Hit.ID) == nil { // or else the announcement is a repetition
		if ruling.Rest = c.Windows.AdmitPause(intent.Owner); ruling.Rest > 0 {
			ruling.Note, ruling.LetGo = hostapi.BudgetNote, true
			return ruling, nil
		}
	}
	if c.MaxLag > 0 && c.Windows.Readiness().LagIsCapped { // the horizon has yet to lift
		ruling.Note, ruling.LetGo, ruling.Missed = windows.CappedNote(c.MaxLag), true, true
		return ruling, nil
	}
	ruling.Pause, err = c.stopFor(link.Name, intent, request)
	if err != nil {
		isUnwanted := errors.As(err, new(unwanted))
		ruling.Note, ruling.Missed = err.Error(), !isUnwanted && !errors.Is(err, errCleared)
		ruling.LetGo = ruling.Missed || isUnwanted && !intent.Disabled
	}
	return ruling, nil
}

// stopFor queues a hit in a pause, or says why it does not stop the fleet.
func (c *Service) stopFor(host string, intent hostapi.Intent, request hostapi.Announcement) (pause uint32, _ error) {
	request.Hit.Number = request.Hit.Pass
	hit := stacks.NewStoppedHit(request.Hit.Hit, request.At)
	stands := func() error {
		if !c.Orders.Stands(hit.Breakpoint) {
			return errCleared
		}
		if why := c.Orders.Get().Intents.ByID[hit.Breakpoint].WhyUnwanted(hit.Hit); why != "" { // a change has tested only the hits that were queued
			return unwanted(why)
		}
		return nil
	}
	queued := hit.ForFloor(access.HolderOf(intent))
	queued.Copy, queued.Record, queued.Into = intent.Keeps(), intent.Record, intent.Into
	queued.Within = intent.Within
	pause, err := c.Floor.Announce(queued, stands, func() {
		if queued.Copy {
			return
		}
		c.Stacks.ExpectStack(host, hit, request, intent.CaptureSize)
		go func() {
			c.Stacks.ReadAhead(hit)
			c.Steps.PlanAhead(hit, api.StepOver)
		}()
	})
	if errors.Is(err, floor.ErrStopsOff) {
		return 0, errors.New("stops were off: " + c.Clock.StopsOff(c.Clock.Status()))
	}
	return pause, err
}

// LetGo notes in the list of hits that a stop has had no turn. It does not wait.
func (c *Service) LetGo(e floor.LetGo) {
	hit := e.Hit.Hit
	hit.LetGo, hit.Note = e.SpendsNothing, "it was let go before its turn, because "+e.Why
	c.Hits.KeepSoon(hit.Host, hostapi.HitRecord{Hit: hit, MissedTurn: true}, func(error) {}) // the database reports its own trouble
}

// Unclaim ends a pause that a host began for hits that are not to be shown.
func (c *Service) Unclaim(ctx context.Context, request hostapi.UnclaimRequest) (api.None, error) {
	if _, err := c.Reach.Calling(ctx); err != nil {
		return api.None{}, err
	}
	c.Floor.Tell(floor.Withdraw{Threads: request.Withdrawn})
	if status := c.Clock.Status(); status.Paused {
		c.Steps.WarnAgain(ctx)
		c.Floor.Tell(floor.Unclaimed{Pause: status.Pause})
	}
	return api.None{}, nil
}

// An unwanted hit came just before a change of its breakpoint.
type unwanted string

func (why unwanted) Error() string { return string(why) }

var errCleared = errors.New("its breakpoint was being cleared")
