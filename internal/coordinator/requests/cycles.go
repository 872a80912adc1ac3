package requests

import (
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token"
)

// nobody stands for the holder of a lock that no listed request is known to hold.
const nobody = -1

type lock struct {
	process token.Incarnation
	addr    uint64
}

// holdersOf returns, for each request, the index of the one that holds the lock which it waits for. Processes are
// read at different moments, so a wait counts only if it is older than the whole reading.
func holdersOf(paths []path, reading time.Duration) []int {
	writers, readers := map[lock][]int{}, map[lock][]int{}
	for i, p := range paths {
		for _, s := range p {
			// Only these two are known to get no further until the request's innermost goroutine does.
			for _, worker := range slices.Compact([]*hostapi.FlightWorker{s.handler(), s.worker}) {
				for _, addr := range worker.Holds {
					writers[lock{s.ID.Incarnation, addr}] = append(writers[lock{s.ID.Incarnation, addr}], i)
				}
				for _, addr := range worker.Shares {
					readers[lock{s.ID.Incarnation, addr}] = append(readers[lock{s.ID.Incarnation, addr}], i)
				}
			}
		}
	}
	holders := slices.Repeat([]int{nobody}, len(paths))
	for i, p := range paths {
		s := p.innermost()
		switch wanted := (lock{s.ID.Incarnation, s.worker.Wants}); {
		case wanted.addr == 0, s.worker.Since == 0, time.Duration(s.now-s.worker.Since) < reading+waitError:
		case s.worker.State == image.AwaitsReaders && len(readers[wanted]) > 0:
			holders[i] = readers[wanted][0]
		case len(writers[wanted]) == 1: // of two, one has let go for a while
			holders[i] = writers[wanted][0]
		}
	}
	return holders
}

// waitError is about the most by which a process overstates how long a goroutine has waited.
const waitError = 20 * time.Millisecond

// cyclesOf takes the result of holdersOf. In each cycle a request waits for the next, and the last for the first.
func cyclesOf(holders []int) (cycles [][]int) {
	isSeen := make([]bool, len(holders))
	for first := range holders {
		var walk []int
		at := first
		for ; at != nobody && !isSeen[at]; at = holders[at] {
			isSeen[at], walk = true, append(walk, at)
		}
		if start := slices.Index(walk, at); start >= 0 {
			cycles = append(cycles, walk[start:])
		}
	}
	return cycles
}
