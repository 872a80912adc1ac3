package members

import (
	"sync"

	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/inject/trap"
)

// ringProgress follows the hits of one ring. They are finished in any order, and
// acknowledged in order, so that the next agent sees again all that were not.
type ringProgress struct {
	FaultsSeen int64 // when, by real time; see countFaults
	// Only the scan uses these.
	Taken uint64
	Lost  uint64
	// Later has the hits that were taken to find the quiet ones among them, and are left to the next scan.
	Later []TakenHit

	mu      sync.Mutex
	open    []uint64 // taken and not acknowledged, in order
	settled map[uint64]bool
}

func (r *ringProgress) Take(seq uint64) {
	r.Taken = seq
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = append(r.open, seq)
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
		through, r.open = r.open[0], r.open[1:]
		delete(r.settled, through)
	}
	return through
}

func (r *ringProgress) IsSettled() bool { return r.Open() == 0 }

// Open returns how many hits are taken and not acknowledged.
func (r *ringProgress) Open() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.open)
}

// A TakenHit waits to be dispatched, unless it has been read ahead of a flood. A logpoint's then still needs its place in the order.
type TakenHit struct {
	trap.Hit
	IsAhead         bool
	Asking, Listing *Turn
	Counting        *hitcount.Turn // nil unless its breakpoint has a count
}
