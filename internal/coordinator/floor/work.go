package floor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

// outcomeLife is how long the agent of a hit has to ask what came of its job.
const outcomeLife = time.Minute

// A Crew does the floor's work on the hosts and the disk.
type Crew interface {
	// Step is called on a goroutine of its own, and reports with events. It returns once the step has ended, and its process is frozen again.
	Step(*Step)
	// Taker must not wait.
	Taker(JobBegun) Taker
	// LetGo must not wait.
	LetGo(LetGo)
}

// A Taker does one job's work. Store comes last, and always.
type Taker interface {
	// Copy begins a moment, and must not wait. Moments are awaited one at a time, in order.
	// If one is not whole for want of a host's answer, lacks says so.
	Copy(context.Context, *Hit) (await func() (lacks string, err error))
	Store(context.Context, Store) (api.Hit, error)
}

// A Step is one that has begun.
type Step struct {
	hostapi.Course
	From    *Hit
	Ctx     context.Context // ends with the step
	Hosts   sync.Map        // for the crew: those that must hear of its end
	Marking sync.Map        // for the crew: the incarnations of the processes whose calls it follows
	Entered sync.Map        // for the crew: the token.Via of each of its calls that has reached a process with hooks, by link
	// ClosedCaller, for the crew, names a caller that the step has not returned to, since that is not Within its groups.
	ClosedCaller atomic.Pointer[string]

	cancel context.CancelFunc
	ended  StepEnded
}

// A Job is one that has begun.
type Job struct {
	JobBegun
	taker Taker
	// These are guarded by the floor until done is closed.
	ctx    context.Context // of its copies that are under way, or of its storing
	cancel context.CancelFunc
	limit  *time.Timer   // which ends those copies
	idle   chan struct{} // closed once the taker's work so far is over
	kept   api.Hit
	err    error
	done   chan struct{}
}

// Await returns the hit of the job's snapshot, once that is safe on the disk.
func (j *Job) Await(ctx context.Context) (api.Hit, error) {
	if err := notify.Await(ctx, j.done); err != nil {
		return api.Hit{}, err
	}
	return j.kept, j.err
}

// JobOf returns the job of a hit that is under way or has just ended, or nil.
func (f *Floor) JobOf(hit string) *Job {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.jobOfHit[hit]
}

// Jobs describes those that are under way, and the step.
func (f *Floor) Jobs() []api.Job {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Jobs()
}

// work carries out an effect that is for the crew.
func (f *Floor) work(effect Effect, outcome *Outcome) {
	switch e := effect.(type) {
	case StepBegun:
		s := &Step{Course: e.Course, From: e.From}
		s.Ctx, s.cancel = context.WithCancel(f.ctx)
		f.steps[s.Step], outcome.Step = s, s
		go f.runStep(s)
	case StepEnded:
		s := f.steps[e.Step]
		if e.Failure != "" {
			f.failed[s] = true
		}
		s.ended = e
		s.cancel()
		delete(f.steps, e.Step)
	case JobBegun:
		j := &Job{JobBegun: e, taker: f.crew.Taker(e), cancel: func() {}, idle: make(chan struct{}), done: make(chan struct{})}
		close(j.idle)
		f.jobs[e.Job], f.jobOfHit[e.Hit.ID], outcome.Job = j, j, j
	case Copy:
		j := f.jobs[e.Job]
		if e.IsAhead {
			j.limit.Reset(e.Limit)
		} else {
			f.renew(j)
			j.limit = time.AfterFunc(e.Limit, j.cancel)
		}
		await := j.taker.Copy(j.ctx, e.Hit)
		j.enqueue(func() {
			lacks, err := await()
			f.Tell(Copied{e.Job, lacks, err})
		})
	case Prolong:
		f.jobs[e.Job].limit.Reset(e.Limit)
	case Store:
		j := f.jobs[e.Job]
		ctx := f.renew(j)
		j.enqueue(func() {
			kept, err := j.taker.Store(ctx, e)
			_, _ = f.Ask(Stored{Job: e.Job, Err: err, HasOneCopy: kept.Storing}, func() error {
				if f.jobs[e.Job] != nil {
					j.kept = kept
				}
				return nil
			})
		})
	case LetGo:
		f.crew.LetGo(e)
	case JobEnded:
		f.endJob(f.jobs[e.Job], e.Err)
	}
}

func (f *Floor) runStep(s *Step) {
	f.crew.Step(s)
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.failed, s)
	f.changed.Broadcast()
}

// AwaitStill returns the first state in which no step may be running a process alone, so that "paused" is true.
func (f *Floor) AwaitStill(ctx context.Context) (state api.FleetState) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		state = f.machine.State()
		m := f.machine
		return !m.stopped || len(m.holds) == 0 || m.step == nil && !m.recordRunsAlone() && len(f.failed) == 0
	})
	return state
}

// AwaitFailedSteps waits until the processes of steps that have failed are frozen again.
func (f *Floor) AwaitFailedSteps(ctx context.Context) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.failed) == 0
	})
}

// renew ends a job's work so far, and returns the context of its next.
func (f *Floor) renew(j *Job) context.Context {
	j.cancel()
	j.ctx, j.cancel = context.WithCancel(f.ctx)
	return j.ctx
}

// enqueue does some work once the job's earlier work is over.
func (j *Job) enqueue(work func()) {
	last, idle := j.idle, make(chan struct{})
	j.idle = idle
	go func() {
		defer close(idle)
		<-last
		work()
	}()
}

func (f *Floor) endJob(j *Job, err error) {
	j.cancel()
	j.err = err
	close(j.done)
	delete(f.jobs, j.Job)
	time.AfterFunc(outcomeLife, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.jobOfHit[j.Hit.ID] == j {
			delete(f.jobOfHit, j.Hit.ID)
		}
	})
}

// Steps returns those that are under way: at most one of a user's, and any number of records'.
func (f *Floor) Steps() []*Step {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.steps))
}

// FindStep returns the step with a number, or nil if that is not under way.
func (f *Floor) FindStep(id uint64) *Step {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.steps[id]
}

// Running returns the user's step for which the fleet runs, or nil.
func (f *Floor) Running() *Step {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s := f.machine.step; s != nil && s.running {
		return f.steps[s.id]
	}
	return nil
}

// AwaitRecord waits while a record finishes a step that keeps a user's stop from being shown.
func (f *Floor) AwaitRecord(ctx context.Context) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.machine.isRecordsTurn() || !f.machine.recordRunsAlone()
	})
}

// AwaitStep returns how a step ended. It interrupts the step if ctx ends first.
func (f *Floor) AwaitStep(ctx context.Context, s *Step) StepEnded {
	_ = notify.Await(ctx, s.Ctx.Done())
	f.Tell(FailStep{Step: s.Step, Why: "it was interrupted", Stop: true}) // which does nothing to one that has ended
	return s.ended
}

// AwaitCopies waits until no process is being copied, so that a step may let them run.
func (f *Floor) AwaitCopies(ctx context.Context) error {
	return f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return !f.machine.Copying()
	})
}

// AwaitOthersCopies is AwaitCopies for one step. It reports whether the step's own record is still being copied.
func (f *Floor) AwaitOthersCopies(ctx context.Context, s *Step) (own bool, err error) {
	err = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		var others bool
		others, own = f.machine.CopiesBefore(s.Step)
		return !others
	})
	return own, err
}
