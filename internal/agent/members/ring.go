package members

import (
	"sync"

	"lull.example/lull/internal/agent/batch"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/inject/trap"
)

// ringProgress follows the hits of one ring. They are finished in any order, and
// acknowledged in order, so that the next agent sees again all that were not.
type ringProgress struct {
	FaultsSeen int64 // when, by real time; see countFaults
	// Only the scan uses these.
	Lost uint64
	// Later has the hits that were taken to find the quiet ones among them, and are left to the next scan.
	Later []TakenHit

	// Batch, unless it is nil, is gathering hits. LastBatch is how many the one before had.
	Batch     *batch.Batch
	LastBatch int
	BusyUntil int64 // before this real time, no hit is stored alone that could be in a batch

	mu      sync.Mutex
	taken   uint64   // the last number that the scan has seen
	open    []uint64 // taken and not acknowledged, in order
	settled map[uint64]bool
}

// Take holds up the ring at a hit, until that is settled.
func (r *ringProgress) Take(seq uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open, r.taken = append(r.open, seq), seq
}

// Taken returns the last number that the scan has seen.
func (r *ringProgress) Taken() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken
}

// Skip ends a scan at a number. A hit that was not taken holds up nothing, as in a batch whose first hit does. It returns as Settle does.
func (r *ringProgress) Skip(seq uint64) (through uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken = seq; len(r.open) > 0 {
		return 0
	}
	return seq
}

// Settle returns the number through which all hits are now settled, or 0 if that has not moved.
func (r *ringProgress) Settle(seq uint64) (through uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.open) == 0 || seq < r.open[0] { // it has given up its place before
		return 0
	}
	if r.settled == nil {
		r.settled = map[uint64]bool{}
	}
	r.settled[seq] = true
	for len(r.open) > 0 && r.settled[r.open[0]] {
		delete(r.settled, r.open[0])
		if through, r.open = r.taken, r.open[1:]; len(r.open) > 0 {
			through = r.open[0] - 1
		}
	}
	return through
}

func (r *ringProgress) IsSettled() bool { return r.HeldUp() == 0 }

// HeldUp returns how many hits the scan has seen that are not acknowledged.
func (r *ringProgress) HeldUp() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.open) == 0 {
		return 0
	}
	return int(r.taken - r.open[0] + 1)
}

// A TakenHit waits to be dispatched, unless it has been read ahead of a flood. A logpoint's then still needs its place in the order.
type TakenHit struct {
	trap.Hit
	Closed          *batch.Batch // if not nil, the hit stands for all of this
	IsAhead         bool
	Asking, Listing *Turn
	Counting        *hitcount.Turn // nil unless its breakpoint has a count
}
