package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

var errStepping = errors.New(hostapi.StepNote)

// A step first runs its one process, within the pause that it began in. If that
// is not enough, the pause ends, and the step's arrival begins the next one.
type step struct {
	hostapi.StepID
	kind  api.StepKind
	from  *stoppedHit
	hosts sync.Map // the *hostLinks that must hear of its end

	// These are guarded by the floor.
	running bool   // the fleet runs for it
	pause   uint32 // the pause that shows its arrival
	failure string
	held    time.Time // when the hold that it gave up to run the fleet would have ended
}

func (s *step) involve(link *hostLink) {
	if link != nil {
		s.hosts.Store(link, true)
	}
}

// beginStep gives a user the floor's one step, from the hit being shown.
func (f *floor) beginStep(who api.User, kind api.StepKind) (*step, error) {
	state := f.state()
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.step != nil:
		return nil, rpc.Errorf(rpc.Conflict, "a step is under way; wait for it, or end it with `lull pause`")
	case !f.stopped:
		return nil, rpc.Errorf(rpc.Conflict, "the fleet is running; wait for a hit with `lull wait`, then step")
	case f.current == nil:
		return nil, rpc.Errorf(rpc.Conflict, "the fleet was paused by hand, so there is no request to step; set a breakpoint and continue")
	case len(f.holds) > 1 || f.current.Owner != who.Name && !who.Role.Includes(api.RoleAdmin):
		state.Holds = slices.DeleteFunc(state.Holds, func(h api.Hold) bool { return h.Owner == who.Name })
		return nil, notYours(state)
	}
	f.steps++
	f.step = &step{StepID: hostapi.StepID{Step: f.steps}, kind: kind, from: f.current}
	return f.step, nil
}

// stepping returns the step that is under way, or nil.
func (f *floor) stepping() *step {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checkStep()
	return f.step
}

// checkStep ends a step that another command, or a lapse, has overtaken.
func (f *floor) checkStep() {
	switch s := f.step; {
	case s == nil:
	case s.running && len(f.holds) > 0:
		f.step, s.failure = nil, f.holds[0].user+" paused the fleet"
	case !s.running && f.current != s.from:
		f.step, s.failure = nil, "its pause ended"
	}
}

// runForStep ends the pause, slowly, unless the step has ended meanwhile.
func (f *floor) runForStep(s *step) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.checkStep(); f.step != s {
		return
	}
	if len(f.holds) > 1 {
		f.dropStep(s, "someone else took a hold of the fleet")
		return
	}
	pause := f.pause
	s.held = f.holds[0].expires
	f.clear()
	s.running = true
	f.clock.Resume(pause, pacer.Step)
	f.announceChange()
}

// pace says how to end a pause that nobody holds.
func (f *floor) pace() pacer.Pace {
	if f.step != nil {
		return pacer.Step
	}
	return pacer.Normal
}

// arrive shows the end of a step, and returns its pause, or 0 if nobody waits for it.
func (f *floor) arrive(id uint64, at hostapi.Announcement) uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if pause, ruled := f.rulings[at.Hit.ID]; ruled {
		return pause
	}
	f.checkStep()
	s := f.step
	if s == nil || s.Step != id {
		return 0
	}
	defer f.announceChange()
	if err := f.begin(); err != nil {
		f.dropStep(s, "the fleet could not be stopped; see `lull status`")
		return 0
	}
	at.Hit.Breakpoint, at.Hit.Owner = s.from.Breakpoint, s.from.Owner
	hit := newStoppedHit(at.Hit.Hit, s.from.holder, at.At)
	close(hit.recorded) // its stack is read when someone asks, and is not kept
	close(hit.stored)
	hit.onDisk.final = true
	hit.pause, s.pause, f.rulings[hit.ID], f.step = f.pause, f.pause, f.pause, nil
	f.queue = slices.DeleteFunc(f.queue, hit.overtakes)
	f.show(hit, s.held)
	return f.pause
}

// overtakes reports whether s is the end of a step that has taken in another hit.
func (s *stoppedHit) overtakes(other *stoppedHit) bool {
	return s != nil && s.Kind == api.HitStep && s.at.Incarnation == other.at.Incarnation && s.Goroutine == other.Goroutine
}

func (f *floor) failStep(s *step, why string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropStep(s, why)
}

// dropStep gives up a step whose goroutine has left its hit. A pause that is
// still held stays, as if it had been taken by hand.
func (f *floor) dropStep(s *step, why string) {
	if f.checkStep(); f.step != s {
		return
	}
	if s.running {
		why += "; the fleet is running"
	}
	f.step, f.current, s.failure, f.notice = nil, nil, why, "a step did not finish: "+why
	for i := range f.holds {
		f.holds[i].forHit = false
	}
	f.stop++
	f.announceChange()
}

// forgetStep frees the floor of a step that could not begin.
func (f *floor) forgetStep(s *step) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.step == s {
		f.step = nil
	}
}

// awaitStep returns the pause in which a step arrived, or why it did not.
func (f *floor) awaitStep(ctx context.Context, s *step) (pause uint32, failure string) {
	if f.changed.Until(ctx, func() bool { return f.stepping() != s }) != nil {
		f.failStep(s, fmt.Sprintf("it was interrupted, or its goroutine was still waiting after %v", hostapi.StepLimit))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return s.pause, s.failure
}
