package floor

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon/pacer"
)

// A Stopper stops and resumes the fleet's clock.
type Stopper interface {
	Pause() (uint32, error)
	Resume(pause uint32, pace pacer.Pace)
	Status() pacer.Status
}

// A Floor runs a Machine. It is safe for concurrent use.
type Floor struct {
	ctx     context.Context
	clock   Stopper
	crew    Crew
	audit   func(user, action, detail string) // must not wait
	changed notify.Signal

	mu       sync.Mutex // taken before the clock's, and the disk's queue
	machine  *Machine
	alarm    notify.Alarm
	steps    map[uint64]*Step // under way
	failed   map[*Step]bool   // those steps whose processes may still be running alone
	jobs     map[uint64]*Job  // under way
	jobOfHit map[string]*Job  // those, and the ones that have just ended
}

// An Outcome is what an event's sender needs to know of its effects.
type Outcome struct {
	Granted
	Resumed uint32 // the pause that it ended
	State   api.FleetState
	Step    *Step // that it began
	Job     *Job  // likewise
}

// New returns the floor of a running fleet. Its crew's work ends with ctx.
func New(ctx context.Context, clock Stopper, crew Crew, holdLimit time.Duration, audit func(user, action, detail string)) *Floor {
	f := &Floor{ctx: ctx, clock: clock, crew: crew, audit: audit, machine: NewMachine(holdLimit, time.Now()), steps: map[uint64]*Step{}, failed: map[*Step]bool{}, jobs: map[uint64]*Job{}, jobOfHit: map[string]*Job{}}
	f.alarm.Ring = func() { f.Tell(Tick{}) }
	return f
}

// Tell takes in an event that cannot be refused.
func (f *Floor) Tell(event Event) Outcome {
	outcome, _ := f.Ask(event, nil)
	return outcome
}

// Ask takes in an event, unless allowed fails. That is called under the lock, and must
// take none. So whoever makes it fail and then sends Evict or Dequeue leaves nothing behind.
func (f *Floor) Ask(event Event, allowed func() error) (Outcome, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ask(event, allowed)
}

func (f *Floor) ask(event Event, allowed func() error) (outcome Outcome, err error) {
	if allowed != nil {
		if err := allowed(); err != nil {
			return outcome, err
		}
	}
	version := f.machine.version
	err = f.apply(event, &outcome)
	f.alarm.Set(f.machine.Due())
	if outcome.State = f.machine.State(); outcome.State.Version != version {
		f.changed.Broadcast()
	}
	return outcome, err
}

func (f *Floor) apply(event Event, outcome *Outcome) (err error) {
	for _, effect := range f.machine.Step(event, time.Now()) {
		switch e := effect.(type) {
		case Stop:
			stopped := Stopped{For: e.For}
			if pause, err := f.clock.Pause(); err == nil {
				status := f.clock.Status()
				stopped.Pause, stopped.Confirmed = pause, status.Paused && status.Pause == pause && status.Confirmed
			}
			err = f.apply(stopped, outcome)
		case Resume:
			f.clock.Resume(e.Pause, e.Pace)
			outcome.Resumed = e.Pause
		case Remind:
			time.AfterFunc(e.After, func() { f.Tell(e.Event) })
		case Audit:
			f.audit(e.User, e.Action, e.Detail)
		case Granted:
			outcome.Granted = e
		case Refused:
			err = e.Err
		default:
			f.work(effect, outcome)
		}
	}
	return err
}

// State is what everyone is shown.
func (f *Floor) State() api.FleetState {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.State()
}

// Standstill is the machine's.
func (f *Floor) Standstill() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Standstill()
}

// CheckStop is the machine's.
func (f *Floor) CheckStop(shown uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.CheckStop(shown)
}

// Queues is the machine's.
func (f *Floor) Queues(breakpoint int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Queues(breakpoint)
}

// Absent is the machine's.
func (f *Floor) Absent(now time.Time) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Absent(now)
}

// Idle is the machine's.
func (f *Floor) Idle(now time.Time, limit time.Duration, expecting []string) (user string, waiting []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Idle(now, limit, expecting)
}

// AwaitState returns the first state that is wanted, or the last one if ctx ends.
func (f *Floor) AwaitState(ctx context.Context, wanted func(api.FleetState) bool) (state api.FleetState) {
	_ = f.changed.Until(ctx, func() bool {
		state = f.State()
		return wanted(state)
	})
	return state
}

// AwaitStop waits until a pause is confirmed or over, and reports whether the fleet is stopped in it.
func (f *Floor) AwaitStop(ctx context.Context, pause uint32) (stopped bool) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		stopped = f.machine.stopped && f.machine.pause == pause
		return stopped || f.machine.pause != pause
	})
	return stopped
}

// AwaitHit waits until a hit is being shown, even if some hosts have yet to stop for it.
func (f *Floor) AwaitHit(ctx context.Context) error {
	return f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.machine.current != nil && f.machine.Standstill() != 0
	})
}

// Hits returns the hit being shown, which may be nil, and all of this pause's hits.
func (f *Floor) Hits() (current *Hit, all []*Hit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	current, all = f.machine.current, slices.Clone(f.machine.queue)
	if current != nil {
		all = append(all, current)
	}
	return current, all
}

// Announce is Ask for the event of that name, and returns the hit's pause. A repeated hit gets the same one
// without asking allowed. For a new one, admitted is called under the lock, before anyone can see the hit.
func (f *Floor) Announce(hit *Hit, allowed func() error, admitted func()) (uint32, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, ruled := f.machine.rulings[hit.ID]; ruled {
		allowed = nil
	}
	outcome, err := f.ask(Announce{hit}, allowed)
	if err == nil && !outcome.Repeated {
		admitted()
	}
	return outcome.Pause, err
}
