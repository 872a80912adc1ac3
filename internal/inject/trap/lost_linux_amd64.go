package trap

import (
	"iter"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
)

// Lost returns how many hits found no room in the ring. They had no number, and
// did not park.
func (p *Process) Lost() uint64 {
	if !p.use() {
		return 0
	}
	defer p.done()
	return p.header.lost.Load()
}

// LostBy is Lost for each breakpoint that has lost some, unless it is Transient.
func (p *Process) LostBy() map[uint32]uint64 {
	if !p.use() {
		return nil
	}
	defer p.done()
	lost := map[uint32]uint64{}
	for l := range p.allLosses() {
		if count := l.count.Load(); count > 0 {
			lost[l.id] = count
		}
	}
	return lost
}

// UnlistedFaults counts, by cond.Fault, a breakpoint's passes that had no value and are not among the hits.
// The counts outlast its changes and its clearing, and wrap around.
func (p *Process) UnlistedFaults(id uint32) (counts [cond.Faults]uint32) {
	if !p.use() {
		return counts
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	at, found := p.lossOffsets()[id]
	if !found {
		return counts
	}
	for fault := range counts {
		counts[fault] = inHeap[loss](p.mapping, at).faults[fault].Load()
	}
	return counts
}

// lossOffsets has the offset of each breakpoint's counts. The caller holds p.arming.
func (p *Process) lossOffsets() map[uint32]uint32 {
	if p.losses == nil { // an earlier agent may have made some
		p.losses = map[uint32]uint32{}
		for l := range p.allLosses() {
			p.losses[l.id] = uint32(uintptr(unsafe.Pointer(l)) - uintptr(unsafe.Pointer(p.sharedFile)))
		}
	}
	return p.losses
}

// allLosses yields the counts, newest first. The process can write to the file, so it follows only links that lead backward.
func (p *Process) allLosses() iter.Seq[*loss] {
	return func(yield func(*loss) bool) {
		at := p.header.newestLoss.Load()
		for {
			l := inHeap[loss](p.mapping, at)
			if l == nil || !yield(l) || l.earlier >= at {
				return
			}
			at = l.earlier
		}
	}
}

// lossOf returns the offset of a breakpoint's count of lost hits, which it makes if need be. The caller holds p.arming.
func (p *Process) lossOf(b Breakpoint) (uint32, error) {
	if b.Transient {
		return uint32(unsafe.Offsetof(p.header.lostTransient)), nil
	}
	if at, found := p.lossOffsets()[b.ID]; found {
		return at, nil
	}
	at, err := p.grow(uint32(unsafe.Sizeof(loss{})))
	if err != nil {
		return 0, err
	}
	l := inHeap[loss](p.mapping, at)
	l.id, l.earlier = b.ID, p.header.newestLoss.Load()
	p.header.newestLoss.Store(at)
	p.losses[b.ID] = at
	return at, nil
}
