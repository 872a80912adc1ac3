// Package pause is the one owner of what stands still on a host: which processes
// are frozen, which threads hold the clock, and when the clock may go on.
//
// It keeps two rules. A process is frozen only while the host's clock is held, and
// thaws before that clock moves. And a thread holds the clock only for as long as
// the coordinator answers for it: a host that is not heard stops nobody.
//
// Machine has the rules, and does no I/O. Owner runs it on real processes.
package pause

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// Why the clock cannot be held.
var (
	ErrStopsOff = errors.New("stops were off; see `lull status`")
	ErrUnheard  = errors.New("the coordinator did not answer")
)

// A Clock is the host's side of the clock protocol, as horizon.Host describes it.
type Clock interface {
	Stop() bool
	Keep() bool
	Release(mark uint32)
	Over() uint32
}

// An Effect is one of the types below.
type Effect any

// Effects.
type (
	// Revoke says that a lease has ended under its holder.
	Revoke struct {
		Lease Lease
		Why   error
	}
	// Hurry tells whoever works on a thread to wait for nothing more, and to let it go.
	Hurry struct{ Thread }
	// Unpark lets a thread go on.
	Unpark struct{ Thread }
	// Unclaim tells the coordinator that some threads will not stay to be shown. It is
	// repeated until it is answered, and Unclaimed must then follow.
	Unclaim struct{ Threads []Thread }
	// Rescan asks for a reading of the rings, and then for Scanned.
	Rescan struct{}
)

// A Machine is a host's pauses, leases and parked threads. After any call,
// its owner looks at Effects, Next and Due. It is not safe for concurrent use.
type Machine struct {
	clock   Clock
	effects []Effect

	// What should be frozen.
	paused bool
	leases []lease
	alone  []int // the processes that run in the pause, for a step
	issued Lease

	// What the freezer has been told: a process is frozen if all differs from except[pid].
	all     bool
	except  map[int]bool
	again   bool // a new pause must look for processes again
	working bool // a task is under way

	threads []*thread
	link    link
}

// NewMachine returns the machine of a host whose processes all run.
func NewMachine(clock Clock) *Machine { return &Machine{clock: clock, except: map[int]bool{}} }

// Effects returns what has come of the calls since the last time.
func (m *Machine) Effects() []Effect {
	effects := m.effects
	m.effects = nil
	return effects
}

func (m *Machine) emit(effect Effect) { m.effects = append(m.effects, effect) }

// Pause takes the clock's task to freeze. That is done once the machine is Settled.
func (m *Machine) Pause() { m.paused, m.again, m.alone = true, true, nil }

// Resume takes the clock's task to thaw, which is done once the machine is Settled.
// If a hit has yet to be shown, the processes stay frozen and that is the next pause.
func (m *Machine) Resume() {
	m.alone = nil
	if m.dismissShown(); m.hasStoppers() && m.clock.Stop() {
		return
	}
	m.paused = false
	for _, t := range slices.Clone(m.threads) {
		if t.stops {
			m.unpark(t)
		}
	}
	// The clock goes on when the thaw is done, unless it is kept anew.
	if len(m.leases)+len(m.threads) > 0 && !m.clock.Keep() {
		m.revoke(func(lease) bool { return true }, ErrStopsOff)
	}
}

// Paused reports whether the processes are to be frozen for a pause.
func (m *Machine) Paused() bool { return m.paused }

// Scanned lets the clock go on if nothing has a claim on it. The mark is
// from before the rings were read, so that no stub's hold is missed.
func (m *Machine) Scanned(mark uint32) {
	if m.isFree() {
		m.clock.Release(mark)
	}
}

func (m *Machine) isFree() bool {
	return len(m.threads)+len(m.leases) == 0 && (m.paused || m.Settled())
}

// Due returns when Tick has work to do, or the zero time.
func (m *Machine) Due() (due time.Time) {
	note := func(deadline time.Time) {
		if !deadline.IsZero() && (due.IsZero() || deadline.Before(due)) {
			due = deadline
		}
	}
	for _, l := range m.leases {
		note(l.deadline)
	}
	for _, t := range m.threads {
		note(t.deadline)
	}
	return due
}

// Tick ends the claims whose time is up.
func (m *Machine) Tick(now time.Time) {
	if m.revoke(func(l lease) bool { return !now.Before(l.deadline) }, errSlowReader) {
		m.doubt()
	}
	for _, t := range slices.Clone(m.threads) {
		if !t.deadline.IsZero() && !now.Before(t.deadline) {
			m.expire(t, now)
		}
	}
	m.unclaim()
}

// A Task is work for the freezer.
type Task struct {
	Freeze bool // or else thaw
	// All means every process, forks included. To thaw all leaves out PIDs.
	All  bool
	PIDs []int
}

// Next returns the task that the owner must do, and then follow with Done.
func (m *Machine) Next() (task Task, found bool) {
	if m.working {
		return Task{}, false
	}
	if task, found = m.plan(); !found {
		return Task{}, false
	}
	if task.All {
		m.all, m.again = task.Freeze, false
		clear(m.except)
	}
	for _, pid := range task.PIDs {
		if m.except[pid] {
			delete(m.except, pid)
		} else {
			m.except[pid] = true
		}
	}
	m.working = true
	return task, true
}

// Done confirms the task that is under way.
func (m *Machine) Done() {
	m.working = false
	m.rescanIfFree()
}

// Settled reports whether just those processes are frozen that should be.
func (m *Machine) Settled() bool {
	_, found := m.plan()
	return !found && !m.working
}

// plan returns the first task on the way from what is frozen to what should be.
func (m *Machine) plan() (task Task, found bool) {
	pids := slices.Concat(slices.Collect(maps.Keys(m.except)), m.alone)
	for _, l := range m.leases {
		if l.pid != NoProcess {
			pids = append(pids, l.pid)
		}
	}
	slices.Sort(pids)
	var stay, freeze, thaw []int
	for _, pid := range slices.Compact(pids) {
		switch is, should := m.all != m.except[pid], m.shouldFreeze(pid); {
		case is && should:
			stay = append(stay, pid)
		case should:
			freeze = append(freeze, pid)
		case is:
			thaw = append(thaw, pid)
		}
	}
	switch {
	case m.paused && m.again:
		return Task{Freeze: true, All: true}, true
	case !m.paused && m.all:
		return Task{All: true, PIDs: stay}, true
	case len(thaw) > 0:
		return Task{PIDs: thaw}, true
	}
	return Task{Freeze: true, PIDs: freeze}, len(freeze) > 0
}

func (m *Machine) shouldFreeze(pid int) bool {
	return m.paused && !slices.Contains(m.alone, pid) || slices.ContainsFunc(m.leases, func(l lease) bool { return l.pid == pid })
}

// Started takes in a process that has left its exec stop, which a pause has passed over.
func (m *Machine) Started(pid int) {
	if m.all {
		m.except[pid] = true
	}
}

func (m *Machine) rescanIfFree() {
	if m.isFree() {
		m.emit(Rescan{})
	}
}
