package agent

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/inject/trap"
)

// idleScan is how often the rings are read with no bell, in case a process died before it could ring.
const idleScan = time.Second

// manyHits in one scan of a ring bring the next scan sooner, so that the ring does not fill.
const manyHits = 128

// watchRings takes hits from the members' rings each time a stub rings the bell.
func (a *hitService) watchRings() error {
	defer context.AfterFunc(a.ctx, a.page.Ring)()
	for {
		bell, mark, began := a.page.Bell(), a.page.Mark(), a.page.Real()
		if a.ctx.Err() != nil {
			return nil
		}
		conditional, isGathering := a.scan(nil)
		if _, held := a.page.Now(); held {
			a.pauses.Scanned(uint32(mark))
		}
		wait := idleScan
		if conditional {
			wait = faultScan
		}
		if isGathering || began-a.lastHits.Load() < int64(2*trap.HushTime) { // twice, for a thread that was slow to write its hit
			wait = trap.HushTime
			if a.lastCount.Load() > manyHits {
				wait /= 4
			}
		}
		a.page.WaitBell(bell, wait)
	}
}

// scanRings takes every hit so far from the rings.
func (a *hitService) scanRings() { a.scan(nil) }

// scan closes the batches that are due, and those with hits of some breakpoints unless closes is nil.
// It reports whether some member has a breakpoint with a condition, and whether some batch is still open.
func (a *hitService) scan(closes func(breakpoint int) bool) (conditional, isGathering bool) {
	if a.lacksOrders.Load() {
		return false, false
	}
	a.scanning.Lock()
	defer a.scanning.Unlock()
	began := a.page.Real()
	a.freePlaces()
	areDue := a.batches.begin(len(a.orders.Get().Roster.ByID), began) && a.batches.open > 0
	all := a.members.All()
	haveExited, newest := make([]bool, len(all)), make([][]members.TakenHit, len(all))
	for i, m := range all { // all rings first, since a count orders their passes by time
		haveExited[i] = m.Exited.Load() // read first: if so, the ring has its last hit
		if m.Traps != nil && m.Traps.Head() > m.Ring.Taken() || len(m.Ring.Later) > 0 {
			a.hush(m)
			a.lastCount.Store(m.Traps.Head() - m.Ring.Taken())
			newest[i] = a.takeNew(m)
		}
		if m.Ring.Batch != nil && (areDue || haveExited[i] || closes != nil && m.Ring.Batch.Has(closes)) {
			newest[i] = a.closeBatch(m, newest[i])
		}
	}
	if a.counts.Pending.Scanned(began) {
		a.page.Ring()
	}
	for i, m := range all {
		exited := haveExited[i]
		a.visitAll(m, newest[i])
		if m.Traps != nil {
			a.countOverflow(m)
			m.Bursts.Look(a.ctx, hotMember{a, m}, &a.trapBrake.Budget)
		}
		conditional = a.countFaults(m, exited) || conditional
		if exited && m.Ring.IsSettled() {
			a.losses.Flush() // the next agent could not count them from its file
			a.processes.Retire(m)
		}
	}
	a.adopting.Do(func() { go a.adoptWaiting(a.orders.Get().Fleet) })
	return conditional, a.batches.open > 0
}

// visitAll dispatches a ring's newest hits, after those that the last scan has left.
func (a *hitService) visitAll(m *members.Member, newest []members.TakenHit) {
	hits, isFlood := m.Ring.Later, len(m.Ring.Later) > 0
	m.Ring.Later = nil
	hits = append(hits, newest...)
	var busy map[uint32]bool
	if isFlood || len(hits) >= floodHits {
		busy = busyAmong(hits)
		a.visitQuiet(m, hits[len(hits)-len(newest):], busy)
	}
	var unawaited sync.WaitGroup
	for i, hit := range hits {
		if hit.IsAhead {
			hit.Asking.Join()
			hit.Listing.Join()
		} else {
			a.dispatch(m, &hit, &unawaited)
		}
		if (i+1)%floodHits == 0 { // or else a quiet hit's copy would be written over before its turn came
			later := a.takeNew(m)
			a.visitQuiet(m, later, busy)
			m.Ring.Later = append(m.Ring.Later, later...)
		}
	}
	if len(m.Ring.Later) > 0 {
		a.page.Ring()
	}
}

func (a *hitService) takeNew(m *members.Member) (taken []members.TakenHit) {
	hits := m.Traps.Hits(m.Ring.Taken())
	if len(hits) == 0 {
		return nil
	}
	clear(a.batches.intents) // a hit may be of a breakpoint that was set or changed during this scan
	for _, hit := range hits {
		taken = a.take(m, hit, taken)
	}
	if through := m.Ring.Skip(hits[len(hits)-1].Seq); through != 0 {
		m.Traps.Ack(through)
	}
	return taken
}

// hush saves a wake-up for each hit of a hot line. Those that park still ring at once.
func (a *hitService) hush(m *members.Member) {
	now := a.page.Real()
	if now-a.lastHits.Swap(now) < int64(trap.HushTime) {
		m.Traps.Hush(now)
	}
}

// countOverflow charges hits that found no room to their breakpoints.
func (a *hitService) countOverflow(m *members.Member) {
	if lost := m.Traps.Lost(); lost > m.Ring.Lost {
		for id, count := range m.Traps.LostBy() {
			a.losses.Overflowed(sourceOf(m), count, int(id))
		}
		m.Ring.Lost = lost
	}
}
