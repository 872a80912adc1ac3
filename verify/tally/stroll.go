package tally

import (
	"time"

	"lull.example/lull/verify/record"
)

// StrollModulus tells the witnesses' tickets apart: those of host n leave n*WatchedEvery.
const StrollModulus = 1024 * WatchedEvery

const strollSleep = 30 * time.Millisecond

// stroll passes the watched line between sleeps. So a breakpoint can be aimed at one host, a step from
// there must wait while the fleet runs, and the process that is stepped is one whose clock is watched.
func (w *witness) stroll() {
	for turn := uint64(record.Now()) / uint64(time.Millisecond); ; turn++ { // no ticket of an earlier life comes again
		w.handle(turn*StrollModulus + uint64(w.Number)*WatchedEvery)
	}
}

//go:noinline
func (w *witness) handle(ticket uint64) {
	w.pass(ticket, []string{w.Name})
	time.Sleep(strollSleep)
	time.Sleep(strollSleep)
	time.Sleep(strollSleep)
	checksum.Add(ticket)
}
