package steps

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

// endOf returns the hit at which a step has arrived, if that is on show. Otherwise it is nil.
func (c *Service) endOf(s *floor.Step) *floor.Hit {
	end, _ := c.Floor.Hits()
	if end == nil || end.Kind != api.HitStep || end.Reading.(*stacks.Stop).Step != s.Step { // another of the user's clients may have stepped since
		return nil
	}
	return end
}

// readEnd begins to read the stack at a step's end. If the step ran its process alone, the callers are as they were.
func (c *Service) readEnd(s *floor.Step) {
	end := c.endOf(s)
	if end == nil {
		return
	}
	stop := end.Reading.(*stacks.Stop)
	if end.RanAlone {
		stop.KeepCallersOf(s.From.Reading.(*stacks.Stop))
	}
	go c.Stacks.ReadStepEnd(stop)
}

// prepareNext plans the steps that may follow one, once its stack has been read.
func (c *Service) prepareNext(s *floor.Step) {
	end := c.endOf(s)
	if end == nil {
		return
	}
	c.readEnd(s)
	go func() {
		stop := end.Reading.(*stacks.Stop)
		c.Stacks.ReadStepEnd(stop)
		c.PlanAhead(stop, api.StepOver, s.Kind)
	}()
}

// planPatience is how long a step waits for its first leg's plan. After that its agent asks, under its own limit and with its own errors.
const planPatience = 250 * time.Millisecond

// A firstLeg is a plan that is on its way. The rest is set once done is closed.
type firstLeg struct {
	done    chan struct{}
	asked   time.Time
	readers []api.Reader      // one of which keeps the leg
	ready   *hostapi.ReadyLeg // nil if it could not be planned
}

// firstLegs are those of the steps from one hit.
type firstLegs struct {
	mu     sync.Mutex
	hit    string
	byKind map[api.StepKind]*firstLeg
}

// PlanAhead plans some kinds of step from a stop, while its user reads it. It does nothing unless that stop is on show.
func (c *Service) PlanAhead(stop *stacks.Stop, kinds ...api.StepKind) {
	shown, _ := c.Floor.Hits()
	if shown == nil || shown.ID != stop.ID || c.Floor.Standstill() == 0 {
		return
	}
	byKind := map[api.StepKind]*firstLeg{}
	for _, kind := range slices.Compact(kinds) {
		byKind[kind] = c.planFirstLeg(stop.At, kind, nil)
	}
	c.ahead.mu.Lock()
	defer c.ahead.mu.Unlock()
	c.ahead.hit, c.ahead.byKind = stop.ID, byKind
}

// planRecordsNext plans the step that follows a record's arrival.
func (c *Service) planRecordsNext(s *floor.Step, report hostapi.StepReport) {
	if s == nil || !s.IsRecorded() || report.View == nil {
		return
	}
	hit := report.Arrived.Hit.ID
	c.recordsLegs.Store(hit, c.planFirstLeg(report.Arrived.At, s.Kind, report.View))
	time.AfterFunc(hostapi.ReaderLimit, func() { c.recordsLegs.Delete(hit) })
}

// planFirstLeg has the reader ask for the view, if that is nil.
func (c *Service) planFirstLeg(at hostapi.Start, kind api.StepKind, view *hostapi.View) *firstLeg {
	leg := &firstLeg{done: make(chan struct{}), asked: time.Now(), readers: c.Reach.Readers.List()}
	go func() {
		defer close(leg.done)
		move := hostapi.LegRequest{Leg: rand.Text(), Move: hostapi.FromHit, Start: at, Kind: kind, View: view}
		plan, err := reach.Read(c.Ctx, c.Reach, readerapi.PlanLeg, c.Hosts.Find(at.Incarnation), move)
		if err == nil {
			leg.ready = &hostapi.ReadyLeg{Leg: move.Leg, Plan: plan}
		}
	}()
	return leg
}

// take returns nil unless that step has been planned ahead. A plan serves once, since its reader changes the leg as it goes.
func (f *firstLegs) take(hit string, kind api.StepKind) *firstLeg {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.hit != hit {
		return nil
	}
	defer delete(f.byKind, kind)
	return f.byKind[kind]
}

// beginning gives a step its first leg, if that is ready in time. The step's process may run as soon as it has that.
func (c *Service) beginning(s *floor.Step) hostapi.BeginStepRequest {
	begin := hostapi.BeginStepRequest{Course: s.Course, At: s.From.At}
	leg := c.ahead.take(s.From.ID, s.Kind)
	if planned, found := c.recordsLegs.LoadAndDelete(s.From.ID); found {
		leg = planned.(*firstLeg)
	}
	if leg == nil || time.Since(leg.asked) > hostapi.ReadyLife || !slices.Equal(leg.readers, c.Reach.Readers.List()) {
		leg = c.planFirstLeg(s.From.At, s.Kind, nil)
	}
	ctx, cancel := context.WithTimeout(s.Ctx, planPatience)
	defer cancel()
	isBeingCopied, err := c.Floor.AwaitOthersCopies(ctx, s)
	if cmp.Or(err, notify.Await(ctx, leg.done)) == nil {
		begin.Ready = leg.ready
	}
	if isBeingCopied {
		begin.AfterCopy = s.From.ID
	}
	return begin
}
