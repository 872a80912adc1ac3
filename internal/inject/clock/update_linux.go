package clock

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/futex"
)

const (
	firstPatience = int64(25 * time.Microsecond)
	mostPatience  = int64(2 * time.Millisecond)
	mostAttempts  = 1000
	witnesses     = 2
	mostBatches   = 4096
)

// A Planner returns the clock's future, given that it reads fleet at real. The
// curve must pass through that point.
//
// Every reader on the host spins while a Planner runs, so it should take
// microseconds. It is called again if it was overtaken, so only its last call
// counts. It must not call the Page, except for Real.
type Planner = func(real, fleet int64) Curve

// Set steps the wall clock to fleet, at full rate, with no hold and nothing repaid. The monotonic
// clocks start again from their real values, unless they are past those. It is only for a host on which no
// process uses the page.
func (p *Page) Set(fleet int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	control := nextGeneration(atomic.LoadUint64(&p.mem.control)) &^ held
	s, real := p.slot(control), p.Real()
	last := p.slot(atomic.LoadUint64(&p.mem.control))
	clear(s.offsets[:])
	suspended := max(0, kernelTime(unix.CLOCK_BOOTTIME)-p.Real())
	restart := func(from int64, ids ...int) {
		for _, id := range ids {
			s.offsets[id] = max(from, last.at(real)+last.offsets[id]) - fleet
		}
	}
	restart(real, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_MONOTONIC_COARSE)
	restart(real+suspended, unix.CLOCK_BOOTTIME, unix.CLOCK_BOOTTIME_ALARM)
	leap := time.Duration(kernelTime(unix.CLOCK_TAI) - kernelTime(unix.CLOCK_REALTIME))
	s.offsets[unix.CLOCK_TAI] = int64(leap.Round(time.Second))
	_ = s.fill(Curve{Segments: []Segment{{real, fleet, 1}}}, real, fleet) // this curve is valid
	s.heldAt, s.pinned, p.mem.mayPin = unrecorded(control), 0, 1
	atomic.StoreUint64(&p.mem.control, control)
	p.past, p.mem.outline.added = nil, 0
}

// Update replaces the clock's future. A hold stays, until the new HoldUntil. A
// curve that would step the clock is refused, and the old one stays.
func (p *Page) Update(plan Planner) error {
	_, err := p.publish(plan, nil, 0)
	return err
}

// Release is an Update that also ends any hold. It changes nothing and returns
// false if anyone has been granted a hold since the mark.
func (p *Page) Release(mark Mark, plan Planner) (bool, error) {
	return p.publish(plan, &mark, 0)
}

// publish starts a new curve from the clock's present value. The pending flag
// keeps readers from passing that value meanwhile, which matters when the new
// rate is lower. Readers that lose patience clear the flag, and we try again.
func (p *Page) publish(plan Planner, release *Mark, wallStep int64) (bool, error) {
	defer p.written.Broadcast()
	p.mu.Lock()
	defer p.mu.Unlock()
	word := &p.mem.control
	defer func() {
		if atomic.LoadUint64(word)&(pending|hurry) != 0 {
			atomic.AndUint64(word, ^uint64(pending|hurry))
		}
	}()

	patience := firstPatience
	for range mostAttempts {
		atomic.StoreInt64(&p.mem.patience, patience)
		control := atomic.OrUint64(word, pending) | pending
		if release != nil && markOf(control) != *release {
			return false, nil
		}
		real := p.Real()
		next, wake, err := p.prepare(control, real, plan, release == nil, wallStep)
		switch {
		case err != nil:
			return false, fmt.Errorf("update the clock: %w", err)
		case wake && control&hurry == 0:
			// If we died between publishing and waking, the clock would run
			// away from the sleepers. So first make a few of them poll.
			if atomic.CompareAndSwapUint64(word, control, control&^pending|hurry) {
				futex.Wake(p.readerQueue(), witnesses)
			}
			continue
		case p.Real()-real <= patience && atomic.CompareAndSwapUint64(word, control, next):
			if wake {
				p.wakeReaders(p.slot(next).movesAt(real, next&held != 0) == real)
			}
			fleet, _ := p.valueAt(control, real)
			p.remember(control, point{real, fleet})
			return true, nil
		}
		atomic.AndUint64(word, ^uint64(pending))
		patience = min(2*patience, mostPatience)
	}
	return false, errors.New("update the clock: planning the curve is always too slow")
}

// prepare fills the spare slot. It returns the control word that publishes it,
// and whether some reader would then sleep too long.
func (p *Page) prepare(control uint64, real int64, plan Planner, keepHold bool, wallStep int64) (next uint64, wake bool, err error) {
	fleet, wasHeld := p.valueAt(control, real)
	next = nextGeneration(control) &^ (held | pending)
	old, spare := p.slot(control), p.slot(next)
	spare.offsets, spare.heldAt = old.offsets, unrecorded(next)
	for _, id := range wallClocks {
		spare.offsets[id] += wallStep
	}
	if keepHold && wasHeld {
		next |= held
		spare.heldAt = real
	}
	if err := spare.fill(plan(real, fleet), real, fleet); err != nil {
		return 0, false, err
	}
	p.markPin(spare)
	if control&sleepers != 0 && spare.movesAt(real, next&held != 0) < min(old.movesAt(real, wasHeld), real+longestSleep) {
		return next &^ sleepers, true, nil
	}
	return next, false, nil
}

func nextGeneration(control uint64) uint64 {
	return control&^generationMask | (control+oneGeneration)&generationMask | unsteady
}

func unrecorded(control uint64) int64 { return ^int64(control & generationMask) }

func (p *Page) readerQueue() *uint32 { return (*uint32)(unsafe.Pointer(&p.mem.control)) }

// wakeReaders wakes every sleeper. If the clock is moving, it goes batch by
// batch, and those who wake share the work.
func (p *Page) wakeReaders(moving bool) {
	for i := 0; moving && i < mostBatches; i++ {
		if futex.Wake(p.readerQueue(), wakeBatch) < wakeBatch {
			return
		}
		// Readers that have blocked again would keep the queue full.
		moving = atomic.LoadUint64(&p.mem.control)&sleepers == 0
	}
	futex.Wake(p.readerQueue(), futex.Everyone)
}
