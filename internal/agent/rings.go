package agent

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/inject/trap"
)

// idleScan is how often the rings are read with no bell, in case a process died before it could ring.
const idleScan = time.Second

// watchRings takes hits from the members' rings each time a stub rings the bell.
func (a *agent) watchRings() error {
	defer context.AfterFunc(a.ctx, a.page.Ring)()
	for {
		bell, mark, began := a.page.Bell(), a.page.Mark(), a.page.Real()
		if a.ctx.Err() != nil {
			return nil
		}
		conditional := a.scanRings()
		if _, held := a.page.Now(); held && !a.parked.holdClock() && a.stills.Load() == 0 {
			if host := a.clock.Load(); host != nil {
				host.Release(mark)
			}
		}
		wait := idleScan
		if conditional {
			wait = faultScan
		}
		if began-a.lastHits.Load() < int64(2*trap.HushTime) { // twice, for a thread that was slow to write its hit
			wait = trap.HushTime
		}
		a.page.WaitBell(bell, wait)
	}
}

// scanRings reports whether some member has a breakpoint with a condition.
func (a *agent) scanRings() (conditional bool) {
	a.scanning.Lock()
	defer a.scanning.Unlock()
	for _, m := range a.members.all() {
		exited := m.exited.Load() // read first: if so, the ring has its last hit
		if m.traps != nil && m.traps.Head() > m.ring.taken {
			a.hush(m)
			for _, hit := range m.traps.Hits(m.ring.taken) {
				m.ring.take(hit.Seq)
				a.dispatch(m, hit)
			}
		}
		if m.traps != nil {
			a.countOverflow(m)
		}
		conditional = a.countFaults(m, exited) || conditional
		if exited && m.ring.isSettled() {
			a.retire(m)
		}
	}
	return conditional
}

// hush saves a wake-up for each hit of a hot line. Those that park still ring at once.
func (a *agent) hush(m *member) {
	now := a.page.Real()
	if now-a.lastHits.Swap(now) < int64(trap.HushTime) {
		m.traps.Hush(now)
	}
}

// countOverflow charges hits that found no room to their breakpoints.
func (a *agent) countOverflow(m *member) {
	if lost := m.traps.Lost(); lost > m.ring.lost {
		for id, count := range m.traps.LostBy() {
			a.losses.overflowed(m.Incarnation, count, int(id))
		}
		m.ring.lost = lost
	}
}

// settle says that a hit needs its place in the ring no more.
func (a *agent) settle(m *member, hit trap.Hit) {
	if through := m.ring.settle(hit.Seq); through != 0 {
		m.traps.Ack(through)
	}
	if m.exited.Load() && m.ring.isSettled() {
		a.page.Ring()
	}
}

// ringProgress follows the hits of one ring. They are finished in any order, and
// acknowledged in order, so that the next agent sees again all that were not.
type ringProgress struct {
	faultsSeen int64 // when, by real time; see countFaults
	// Only the scan uses these.
	taken uint64
	lost  uint64

	mu      sync.Mutex
	open    []uint64 // taken and not acknowledged, in order
	settled map[uint64]bool
}

func (r *ringProgress) take(seq uint64) {
	r.taken = seq
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = append(r.open, seq)
}

// settle returns the number through which all hits are now settled, or 0 if that has not moved.
func (r *ringProgress) settle(seq uint64) (through uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.settled == nil {
		r.settled = map[uint64]bool{}
	}
	r.settled[seq] = true
	for len(r.open) > 0 && r.settled[r.open[0]] {
		through, r.open = r.open[0], r.open[1:]
		delete(r.settled, through)
	}
	return through
}

func (r *ringProgress) isSettled() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.open) == 0
}
