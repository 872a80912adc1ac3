package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon/pacer"
)

const (
	// unclaimedLimit is how long a pause that a host began may wait for its hit to be announced.
	unclaimedLimit = 250 * time.Millisecond
	// rememberedRulings bounds the hits for which a repeated announcement gets the same answer.
	rememberedRulings = 10_000
)

var errCleared = errors.New("its breakpoint was being cleared")

// A stopper stops and resumes the fleet's clock.
type stopper interface {
	Pause() (uint32, error)
	Resume(pause uint32, pace pacer.Pace)
	Status() pacer.Status
}

// A hold keeps the fleet paused.
type hold struct {
	holder
	reason  string
	expires time.Time
	since   uint64 // the stop at which it began
	forHit  bool   // it came with the hit being shown
}

// The floor decides who has the stopped fleet: it keeps the holds, shows waiting
// hits in turn, and resumes the fleet when the last hold ends.
type floor struct {
	clock     stopper
	holdLimit time.Duration
	stands    func(breakpoint int) bool
	changed   notify.Signal

	mu        sync.Mutex
	pause     uint32 // the pause that is held, or 0
	stopped   bool   // every host has confirmed it
	holds     []hold
	current   *stoppedHit
	queue     []*stoppedHit
	version   uint64
	stop      uint64
	notice    string
	lastTurn  map[string]uint64 // the stop at which each user's hit was last shown
	rulings   map[string]uint32 // the pause in which each recent hit was queued
	unclaimed uint32            // the last pause that was seen with no hold
	step      *step             // under way, or nil
	steps     uint64            // the number of the last
}

func newFloor(clock stopper, holdLimit time.Duration, stands func(breakpoint int) bool) *floor {
	// Counting from the time keeps a client from mistaking a new coordinator's state for the old one's.
	start := uint64(time.Now().UnixMicro())
	return &floor{clock: clock, holdLimit: holdLimit, stands: stands, version: start, stop: start, steps: start, lastTurn: map[string]uint64{}, rulings: map[string]uint32{}}
}

func (f *floor) state() api.FleetState {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := api.FleetState{Version: f.version, State: api.Running, Stop: f.stop, Notice: f.notice}
	if !f.stopped {
		return state
	}
	state.State, state.Queued = api.Paused, len(f.queue)
	if f.current != nil {
		state.Hit = f.current.describe()
	}
	for _, h := range f.holds {
		state.Holds = append(state.Holds, api.Hold{Owner: h.user, Reason: h.reason, Expires: h.expires})
	}
	return state
}

func (f *floor) announceChange() {
	f.version++
	f.changed.Broadcast()
}

// begin stops the fleet, or joins the pause that is under way.
func (f *floor) begin() error {
	pause, err := f.clock.Pause()
	if err != nil {
		return err
	}
	if pause != f.pause {
		f.clear()
		f.pause, f.notice = pause, ""
		f.stop++
	}
	status := f.clock.Status()
	f.stopped = f.stopped || status.Paused && status.Pause == pause && status.Confirmed
	return nil
}

func (f *floor) clear() {
	f.pause, f.stopped, f.holds, f.current, f.queue = 0, false, nil, nil, nil
}

// hold takes or extends a user's hold, and returns the number of the pause.
func (f *floor) hold(who holder, reason string, length time.Duration) (uint32, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.announceChange()
	if err := f.begin(); err != nil {
		return 0, err
	}
	expires := time.Now().Add(cmp.Or(length, f.holdLimit))
	if i := slices.IndexFunc(f.holds, func(h hold) bool { return h.user == who.user }); i >= 0 {
		f.holds[i].reason, f.holds[i].expires = cmp.Or(reason, f.holds[i].reason), expires
	} else {
		f.holds = append(f.holds, hold{holder: who, reason: cmp.Or(reason, "paused by hand"), expires: expires, since: f.stop})
	}
	return f.pause, nil
}

// admit queues a hit, and returns the pause in which it waits. A hit that was
// admitted before is not queued again.
func (f *floor) admit(hit *stoppedHit) (pause uint32, isNew bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if pause, ruled := f.rulings[hit.ID]; ruled {
		return pause, false, nil
	}
	if !f.stands(hit.Breakpoint) { // asked under the lock, so that a clearing either finds the hit or keeps it out
		return 0, false, errCleared
	}
	if f.checkStep(); f.step != nil && f.step.running {
		return 0, false, errStepping
	}
	defer f.announceChange()
	if err := f.begin(); err != nil {
		return 0, false, err
	}
	if len(f.rulings) >= rememberedRulings && len(f.holds) == 0 {
		clear(f.rulings)
	}
	hit.pause, f.rulings[hit.ID] = f.pause, f.pause
	if !f.current.overtakes(hit) {
		f.queue = append(f.queue, hit)
	}
	if len(f.holds) == 0 {
		f.showNext()
	}
	return f.pause, true, nil
}

// showNext shows the waiting hit whose owner has gone longest without a turn.
func (f *floor) showNext() {
	f.show(slices.MinFunc(f.queue, func(a, b *stoppedHit) int { return cmp.Compare(f.lastTurn[a.Owner], f.lastTurn[b.Owner]) }), time.Time{})
}

// show makes a hit the current one, with a hold for its owner. That lasts the usual
// time, unless it was extended to later than that, or the owner's present hold is.
func (f *floor) show(current *stoppedHit, extended time.Time) {
	ends := []time.Time{time.Now().Add(f.holdLimit), extended}
	if i := slices.IndexFunc(f.holds, func(h hold) bool { return h.user == current.Owner }); i >= 0 {
		ends = append(ends, f.holds[i].expires)
	}
	f.current = current
	f.queue = slices.DeleteFunc(f.queue, func(hit *stoppedHit) bool { return hit == f.current })
	f.stop++
	f.lastTurn[f.current.Owner] = f.stop
	f.holds = slices.DeleteFunc(f.holds, func(h hold) bool { return h.user == f.current.Owner })
	f.holds = append(f.holds, hold{
		holder:  f.current.holder,
		reason:  fmt.Sprintf("breakpoint %d in %s", f.current.Breakpoint, f.current.Process),
		expires: slices.MaxFunc(ends, time.Time.Compare),
		since:   f.stop,
		forHit:  true,
	})
}

// release ends the holds that match. The next hit is then shown, unless
// skipQueue matches it too; with no hold left, the fleet resumes. It returns
// the holds that ended, and the number of the pause if that did.
func (f *floor) release(match func(hold) bool, skipQueue bool, notice string) (ended []hold, resumed uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.holds = slices.DeleteFunc(f.holds, func(h hold) bool {
		if match(h) {
			ended = append(ended, h)
		}
		return match(h)
	})
	if len(ended) == 0 {
		return nil, 0
	}
	defer f.announceChange()
	for _, h := range ended {
		if h.forHit {
			f.current = nil
			f.stop++
		}
		if skipQueue {
			f.queue = slices.DeleteFunc(f.queue, func(hit *stoppedHit) bool { return hit.Owner == h.user })
		}
	}
	if f.current == nil && len(f.queue) > 0 {
		f.showNext()
	}
	if len(f.holds) == 0 {
		resumed, f.notice = f.pause, notice
		f.clear()
		f.clock.Resume(resumed, pacer.Normal)
	}
	return ended, resumed
}

// dequeue takes the hits that match out of the queue.
func (f *floor) dequeue(match func(*stoppedHit) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.ContainsFunc(f.queue, match) {
		f.queue = slices.DeleteFunc(f.queue, match)
		f.announceChange()
	}
}

// follow takes in the clock's state. If the pause has ended by itself, it says why.
func (f *floor) follow(status pacer.Status, stopsOff func(pacer.Status) string) (lapsed string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.pause == 0:
		if status.Paused && status.Pause != f.unclaimed {
			f.unclaimed = status.Pause
			time.AfterFunc(unclaimedLimit, func() { f.resumeUnclaimed(status.Pause) })
		}
	case status.Lapsed >= f.pause:
		f.clear()
		f.notice = "the pause ended by itself: " + cmp.Or(stopsOff(status), "a host was silent for too long")
		f.announceChange()
		return f.notice
	case !f.stopped && status.Paused && status.Pause == f.pause && status.Confirmed:
		f.stopped = true
		f.announceChange()
	}
	return ""
}

// resumeUnclaimed ends a pause that a host began for a hit that is not to be shown.
func (f *floor) resumeUnclaimed(pause uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pause == 0 {
		f.clock.Resume(pause, f.pace())
	}
}

// hits returns the hit being shown, which may be nil, and all of this pause's
// hits. Their threads are parked.
func (f *floor) hits() (current *stoppedHit, all []*stoppedHit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all = slices.Clone(f.queue)
	if f.current != nil {
		all = append(all, f.current)
	}
	return f.current, all
}

// awaitStop waits until a pause is confirmed or over, and reports whether the fleet is stopped in it.
func (f *floor) awaitStop(ctx context.Context, pause uint32) (stopped bool) {
	_ = f.changed.Until(ctx, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		stopped = f.stopped && f.pause == pause
		return stopped || f.pause != pause
	})
	return stopped
}
