package lend

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/snapshot/dump"
)

// A process stands still while the kernel copies its page tables for a fork. So while snapshots are in use, the agent has
// large heaps collapsed into huge pages. A write during a fork's life splits such a page, and it is collapsed again afterwards.
// See journal/large-forks.md.

const (
	// A process's clock hides what a fork takes beyond seenFork, up to longestFork. One of up to plainFork goes ahead even if that cannot be done.
	// They leave a millisecond for the rest of the freeze.
	seenFork, plainFork = 3 * time.Millisecond, 4 * time.Millisecond
	longestFork         = 4 * seenFork // since the clock keeps a quarter of its rate
	// These are what a fork takes for a table of 512 entries, for a small page, and for a part of a huge page that has been split.
	tableTime, smallPageTime, splitPageTime = 3 * time.Microsecond, 115 * time.Nanosecond, 35 * time.Nanosecond
	// collapseTime is the agent's CPU time for one huge page.
	collapseTime = 700 * time.Microsecond

	// readyFor is how long heaps are kept ready after the last sign of a snapshot, since a breakpoint may last only a moment.
	readyFor = 10 * time.Minute
	// A split page keeps all its memory beside the parts that were copied. So once those may be one such part of a process,
	// it is collapsed again tidyDelay after its last fork, however cheap the next one is.
	wastedShare, tidyDelay = 10, 5 * time.Second
	// failedRest is the wait after a collapse that did not help, as on a host with no free huge page.
	failedRest = 30 * time.Second
)

// A heapState is what is known of a member's huge pages.
type heapState struct {
	// huge is the bytes that were in huge pages after the last collapse, and faulted is the member's proc.Footprint.Faulted then.
	huge, faulted int64
	// wasted is what it has faulted since then while it had forks.
	wasted    int64
	collapsed time.Time // zero if it never was
	forked    time.Time // or when a fork was last wanted
	hasFailed bool      // the last collapse left it too large to fork
}

// forkTime estimates how long a fork takes, if some of the process's bytes are mapped by small pages.
func (h heapState) forkTime(now proc.Footprint, small int64) time.Duration {
	const page, breaksOfFault = 4096, 2 // a copied page also cuts the run that it lay in
	split := min(small, max(0, h.huge-(now.Written-small)-breaksOfFault*(now.Faulted-h.faulted)))
	return time.Duration(now.PageTables/page)*tableTime + time.Duration(split/page)*splitPageTime + time.Duration((small-split)/page)*smallPageTime
}

// heaps has the state of each member that has been forked or collapsed. Its zero value is ready.
type heaps struct {
	mu       sync.Mutex
	byMember map[*members.Member]heapState
	wanted   time.Time // the last sign of a snapshot
	changed  notify.Signal
}

func (t *heaps) of(m *members.Member) heapState {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byMember[m]
}

func (t *heaps) update(m *members.Member, change func(*heapState)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byMember == nil {
		t.byMember = map[*members.Member]heapState{}
	}
	maps.DeleteFunc(t.byMember, func(other *members.Member, _ heapState) bool { return other.Local.Exited() })
	h := t.byMember[m]
	change(&h)
	t.byMember[m] = h
}

// want notes a sign of a snapshot.
func (t *heaps) want() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.wanted) > readyFor {
		defer t.changed.Broadcast()
	}
	t.wanted = time.Now()
}

// hurry has a member collapsed soon, whatever its build.
func (t *heaps) hurry(m *members.Member) {
	t.want()
	t.update(m, func(h *heapState) { h.forked = time.Now() })
	t.changed.Broadcast()
}

// noteFork returns what is to be called when a member's new fork has ended.
func (t *heaps) noteFork(m *members.Member, before proc.Footprint) (ended func()) {
	t.update(m, func(h *heapState) { h.forked = time.Now() })
	return func() {
		if t.of(m).huge > 0 {
			faulted := proc.FootprintOf(m.PID).Faulted - before.Faulted
			t.update(m, func(h *heapState) { h.wasted += faulted })
		}
		t.changed.Broadcast()
	}
}

func (t *heaps) areWanted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.wanted) < readyFor
}

// forkTime estimates how long a member's fork would take now. Only a large one's page tables are read for that.
func (t *heaps) forkTime(m *members.Member, now proc.Footprint) time.Duration {
	if most := (heapState{}).forkTime(now, now.PageTables*512); most <= plainFork {
		return min(most, heapState{}.forkTime(now, now.Written))
	}
	return t.of(m).forkTime(now, dump.SmallBytes(m.PID))
}

// willCollapse reports whether a member that is too large to fork is going to be made ready.
func (t *heaps) willCollapse(m *members.Member) bool {
	return freeze.MayCollapse() && !t.of(m).hasFailed
}

// KeepReady does ahead of time what would delay a snapshot, while snapshots are in use.
func (a *Copies) KeepReady() error {
	for a.ctx.Err() == nil {
		changed := a.heaps.changed.Next()
		if a.hasBreakpoint(hostapi.Intent.Keeps) {
			a.heaps.want()
			a.renewFitness()
		}
		a.histories.trim()
		if a.heaps.areWanted() && freeze.MayCollapse() {
			a.collapseAll()
		}
		select {
		case <-changed:
		case <-time.After(warmPeriod):
		case <-a.ctx.Done():
		}
	}
	return nil
}

func (a *Copies) renewFitness() {
	for _, m := range a.Members.Living() {
		if m.Local != nil {
			a.fitness.of(m, time.Second)
		}
	}
}

// collapseAll begins with the members that breakpoints are set in. It leaves out those that can be in no snapshot.
func (a *Copies) collapseAll() {
	var armed, callers []*members.Member
	for _, m := range a.Members.Living() {
		if m.Local == nil {
			continue
		}
		if !a.heaps.of(m).forked.IsZero() || a.hasBreakpoint(func(i hostapi.Intent) bool { return i.Keeps() && i.Covers(m.Group) }) {
			armed = append(armed, m)
		} else if _, err := m.Local.CallRecords(m.Local); err == nil {
			callers = append(callers, m)
		}
	}
	for _, m := range slices.Concat(armed, callers) {
		if a.needsCollapse(m) {
			a.collapse(m)
		}
	}
}

func (a *Copies) needsCollapse(m *members.Member) bool {
	h := a.heaps.of(m)
	isSplit := h.huge > 0 && h.forked.After(h.collapsed)
	switch {
	case a.forks.hasForksOf(m.PID), h.hasFailed && time.Since(h.collapsed) < failedRest:
		return false
	case isSplit && h.wasted > h.huge/wastedShare && time.Since(h.forked) > tidyDelay:
		return true
	case !isSplit && time.Since(h.collapsed) < tidyDelay: // so what is left cannot be collapsed
		return false
	}
	return a.heaps.forkTime(m, proc.FootprintOf(m.PID)) > plainFork
}

// collapse stops at the member's next fork, since a collapse of pages that a fork shares would double them.
func (a *Copies) collapse(m *members.Member) {
	const mostRefusals = 16 // in a row; each may have searched long for a free huge page
	id, err := proc.Identify(m.PID)
	if err != nil || m.Local.Exited() {
		return
	}
	pidfd, err := id.Open()
	if err != nil {
		return
	}
	defer unix.Close(pidfd)
	known, footprint := a.fitness.of(m, 0), proc.FootprintOf(m.PID)
	refusals := 0
	if known.err != nil || known.guard.Headroom(known.spare, footprint) < needOf(footprint.Written) { // it will not be forked
		refusals = mostRefusals
	}
	for _, addr := range dump.Collapsible(m.PID) {
		if refusals == mostRefusals {
			break
		}
		a.awaitPace(a.ctx, collapseTime)
		if a.forks.hasForksOf(m.PID) || a.ctx.Err() != nil {
			return
		}
		if err := freeze.Collapse(pidfd, addr); err == nil {
			refusals = 0
		} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINVAL) { // those are for this page alone
			refusals++
		}
	}
	footprint = proc.FootprintOf(m.PID)
	small := dump.SmallBytes(m.PID)
	a.heaps.update(m, func(h *heapState) {
		h.huge, h.faulted, h.collapsed = max(0, footprint.Written-small), footprint.Faulted, time.Now()
		h.wasted, h.hasFailed = 0, h.forkTime(footprint, small) > longestFork
	})
}
