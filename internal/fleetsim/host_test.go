package fleetsim

import (
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/step"
	"lull.example/lull/internal/horizon/sim"
)

const processesPerHost = 2

// A host is what outlasts an agent: the processes, their rings, and the disk.
type host struct {
	*fleet
	id            int
	agent         *agent
	session       *session
	callsCutUntil time.Duration
	stallsUntil   time.Duration

	page      sim.PinnedPage // nil while it has no processes
	processes [processesPerHost]process
	ring      []*thread // the hits that are not yet both listed and released
	walkers   []*walker
}

type process struct {
	frozen   bool
	frozenAt int64 // the clock's value then
}

// A thread is one pass of a trap.
type thread struct {
	host *host
	at   pause.Thread
	pid  int
	held bool // it found the clock holdable

	breakpoint breakpoint
	leg        step.LegID // if the trap is a step's

	parked bool
	listed bool // as a hit, or reported as a pass that can never be known
	lost   bool // with its host's power
}

// A breakpoint is also the truth about one pass of it.
type breakpoint struct {
	owner            string
	snapshot         bool
	record           int
	tested, counted  bool // a reader and the coordinator must say whether it is a hit
	isFalse, isUnmet bool
}

func (b breakpoint) isHit() bool { return !b.isFalse && !b.isUnmet }

func (t *thread) id() string { return fmt.Sprintf("%d-%d", t.at.Incarnation, t.at.Hit) }

func (h *host) clock() int64 {
	now, _ := h.page.Now()
	return now
}

// trap is the stub: it parks a thread, holds the clock and rings the bell.
func (h *host) trap(t *thread) {
	h.threads = append(h.threads, t)
	t.host, t.at = h, pause.Thread{Incarnation: uint64(h.id*processesPerHost + t.pid), Hit: uint64(len(h.threads))}
	t.parked, t.held = true, h.page.Hold()
	h.ring = append(h.ring, t)
	h.agent.later(80*time.Microsecond, h.agent.scan)
}

func (f *fleet) threadAt(at pause.Thread) *thread { return f.threads[at.Hit-1] }

func (h *host) setFrozen(pid int, frozen bool) {
	if p := &h.processes[pid]; h.page != nil && p.frozen != frozen {
		h.checkFrozen()
		p.frozen, p.frozenAt = frozen, h.clock()
	}
	h.SetFrozen(h.id, !slices.ContainsFunc(h.processes[:], func(p process) bool { return !p.frozen }))
}

// loseAgent is what the kernel does when a tracer dies.
func (h *host) loseAgent() {
	if h.page != nil {
		h.page.Unpin()
	}
	for pid := range h.processes {
		h.setFrozen(pid, false)
	}
	h.walkers = nil // the next agent disarms their traps
}

func (h *host) losePower() {
	for _, t := range h.ring {
		t.parked, t.lost = false, true
	}
	h.page, h.ring, h.walkers, h.processes = nil, nil, nil, [processesPerHost]process{}
}

// A walker is a goroutine on its way to a leg's trap.
type walker struct {
	leg     step.LegID
	pid     int
	behind  *thread // which must go on first
	wakesAt int64   // in fleet time; zero if it only computes
}

// walk starts a goroutine on its next line, which may sleep, and may never end.
func (h *host) walk(leg step.LegID, pid int, behind *thread) {
	w := &walker{leg: leg, pid: pid, behind: behind}
	switch h.Random().IntN(20) {
	case 0:
		w.wakesAt = h.clock() + int64(time.Hour)
	case 1, 2, 3, 4, 5, 6, 7, 8:
		w.wakesAt = h.clock() + int64(h.upTo(5*time.Millisecond))
	}
	h.walkers = append(h.walkers, w)
}

// run lets the processes that are not frozen do a millisecond's work.
func (h *host) run() {
	if h.page = h.Page(h.id); h.page == nil {
		return
	}
	h.guardHold()
	_, held := h.page.Now()
	for _, t := range h.ring {
		t.parked = t.parked && (held || h.processes[t.pid].frozen || !t.held) // a stub waits only for as long as holds are allowed
	}
	h.ring = slices.DeleteFunc(h.ring, func(t *thread) bool { return !t.parked && (t.listed || t.leg != 0 && h.agent.took[t]) })
	for _, w := range slices.Clone(h.walkers) {
		if !h.processes[w.pid].frozen && (w.behind == nil || !w.behind.parked) && h.clock() >= w.wakesAt {
			h.walkers = slices.DeleteFunc(h.walkers, func(other *walker) bool { return other == w })
			h.trap(&thread{pid: w.pid, leg: w.leg})
		}
	}
}

// guardHold is the freezer, which thaws the processes before the hold
// runs out. It is left out while the agent runs, since that must do so itself.
func (h *host) guardHold() {
	const lead = 20 * time.Millisecond
	if h.Now() < h.stallsUntil && h.page.Real() >= h.page.Curve().HoldUntil-int64(lead) {
		h.page.Unpin()
		for pid := range h.processes {
			h.setFrozen(pid, false)
		}
	}
}

// pass sends a thread through a breakpoint, if its process runs.
func (h *host) pass(b breakpoint) {
	if pid := h.Random().IntN(processesPerHost); h.page != nil && !h.processes[pid].frozen {
		h.trap(&thread{pid: pid, breakpoint: b})
	}
}

// flood is a breakpoint that is hit after each 10 ms of fleet time.
func (h *host) flood(b breakpoint, until time.Duration, last int64) {
	if h.page == nil || h.Now() >= until {
		return
	}
	if now := h.clock(); now-last >= int64(10*time.Millisecond) {
		h.pass(b)
		last = now
	}
	h.After(5*time.Millisecond, func() { h.flood(b, until, last) })
}
