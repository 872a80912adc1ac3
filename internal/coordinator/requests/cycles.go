package requests

import (
	"slices"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token"
)

type lock struct {
	process token.Incarnation
	addr    uint64
}

// A holder is a request that has a lock, or may have.
type holder struct {
	request int
	// isSure is true only of a writer that waits for a lock's readers, since it keeps out all others meanwhile. A deferred
	// unlock proves nothing: any code that has run since may have let go of the lock, and Go's locks keep no record of that.
	isSure bool
	// isWaiter says that the goroutine which deferred the unlock is itself waiting for that lock.
	isWaiter bool
}

// heldLocks returns who may have each lock, for writing and for reading.
func heldLocks(paths []path) (writers, readers map[lock][]holder) {
	writers, readers = map[lock][]holder{}, map[lock][]holder{}
	for i, p := range paths {
		for _, s := range p {
			for _, worker := range slices.Compact([]*hostapi.FlightWorker{s.handler(), s.worker}) {
				add := func(to map[lock][]holder, isSure bool, addrs ...uint64) {
					for _, addr := range addrs {
						held := lock{s.ID.Incarnation, addr}
						to[held] = append(to[held], holder{request: i, isSure: isSure, isWaiter: addr == worker.Wants})
					}
				}
				add(writers, false, worker.Holds...)
				add(readers, false, worker.Shares...)
				if worker.State == image.AwaitsReaders {
					add(writers, true, worker.Wants)
				}
			}
		}
	}
	return writers, readers
}

// likeliest narrows down those that may have a lock for writing. Only one has it, so the others have let go for a while.
func likeliest(writers []holder) []holder {
	if sure := slices.IndexFunc(writers, func(h holder) bool { return h.isSure }); sure >= 0 {
		return writers[sure : sure+1]
	}
	if others := slices.DeleteFunc(slices.Clone(writers), func(h holder) bool { return h.isWaiter }); len(others) > 0 || len(writers) > 1 {
		return others // those that wait are taking it back
	}
	return writers
}

// holdersOf returns, for each request, those that may hold the lock which it waits for. Processes are
// read at different moments, so a wait counts only if it is older than the whole reading.
func holdersOf(paths []path, reading time.Duration) [][]holder {
	writers, readers := heldLocks(paths)
	for held, all := range writers {
		writers[held] = likeliest(all)
	}
	holders := make([][]holder, len(paths))
	for i, p := range paths {
		s := p.innermost()
		switch wanted := (lock{s.ID.Incarnation, s.worker.Wants}); {
		case wanted.addr == 0, s.worker.Since == 0, time.Duration(s.now-s.worker.Since) < reading+waitError:
		case s.worker.State == image.AwaitsReaders:
			holders[i] = readers[wanted]
		default:
			holders[i] = writers[wanted]
		}
	}
	return holders
}

// waitError is about the most by which a process overstates how long a goroutine has waited.
const waitError = 20 * time.Millisecond

// waits is the graph of the requests that wait for each other's locks.
type waits struct {
	holders [][]holder     // by waiter
	inCycle map[int]holder // the next request, for each that is in a cycle
}

// cyclesOf takes the result of holdersOf. In each cycle a request waits for the next, and the last for the first. No request is in two.
// No cycle is proven: a sure holder waits for readers, of whom none is sure.
func cyclesOf(holders [][]holder) (w waits, cycles [][]int) {
	w = waits{holders, map[int]holder{}}
	isSeen, taken := make([]bool, len(w.holders)), make([]holder, len(w.holders))
	isInCycle := func(request int) bool { _, found := w.inCycle[request]; return found }
	var visit func(walk []int, at int)
	visit = func(walk []int, at int) {
		if start := slices.Index(walk, at); start >= 0 && !slices.ContainsFunc(walk[start:], isInCycle) {
			cycles = append(cycles, slices.Clone(walk[start:]))
			for _, request := range walk[start:] {
				w.inCycle[request] = taken[request]
			}
		}
		if isSeen[at] {
			return
		}
		isSeen[at] = true
		for _, next := range w.holders[at] {
			if taken[at] = next; !isInCycle(at) {
				visit(append(walk, at), next.request)
			}
		}
	}
	for first := range w.holders {
		visit(nil, first)
	}
	return w, cycles
}

// holderFor picks the one to name, of those that a request waits for.
func (w waits) holderFor(request int) (holder, bool) {
	all := w.holders[request]
	if next, found := w.inCycle[request]; found || len(all) == 0 {
		return next, found
	}
	return all[0], true
}
