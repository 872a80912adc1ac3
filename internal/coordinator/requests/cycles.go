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

// A holder is a request that has a lock.
type holder struct {
	request int
	// isSure is false if it may have let go of the lock for a while.
	isSure bool
	// isHeldUp says that the goroutine with the lock gets no further until the request's innermost one does.
	isHeldUp bool
}

// isAwaited reports whether a stage's handler is known to wait for its worker. One in a select or a receive may wait for anything.
func (s stage) isAwaited() bool {
	return s.worker == s.handler() || s.worker.Joined || !s.worker.Unproven && s.handler().State == "sync.WaitGroup.Wait"
}

func (p path) isAwaited() bool {
	return !slices.ContainsFunc(p, func(s stage) bool { return !s.isAwaited() })
}

// heldLocks returns who has each lock, for writing and for reading.
func heldLocks(paths []path) (writers, readers map[lock][]holder) {
	writers, readers = map[lock][]holder{}, map[lock][]holder{}
	for i, p := range paths {
		for depth, s := range p {
			for _, worker := range slices.Compact([]*hostapi.FlightWorker{s.handler(), s.worker}) {
				isHeldUp := (worker == s.worker || s.isAwaited()) && p[depth+1:].isAwaited()
				add := func(to map[lock][]holder, addrs ...uint64) {
					for _, addr := range addrs {
						held := lock{s.ID.Incarnation, addr}
						to[held] = append(to[held], holder{i, !slices.Contains(worker.Doubted, addr), isHeldUp})
					}
				}
				add(writers, worker.Holds...)
				add(readers, worker.Shares...)
				if worker.State == image.AwaitsReaders { // it already keeps out other writers, and new readers
					add(writers, worker.Wants)
				}
			}
		}
	}
	return writers, readers
}

// holdersOf returns, for each request, those that hold the lock which it waits for. Processes are
// read at different moments, so a wait counts only if it is older than the whole reading.
func holdersOf(paths []path, reading time.Duration) [][]holder {
	writers, readers := heldLocks(paths)
	for held, all := range writers {
		if len(all) > 1 { // so all but one have let go for a while
			all = slices.DeleteFunc(all, func(h holder) bool { return !h.isSure })
		}
		if writers[held] = all; len(all) != 1 {
			delete(writers, held)
		}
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
func cyclesOf(holders [][]holder) (w waits, proven, possible [][]int) {
	w = waits{holders, map[int]holder{}}
	proven = w.takeCycles(func(h holder) bool { return h.isSure && h.isHeldUp })
	return w, proven, w.takeCycles(func(holder) bool { return true })
}

func (w waits) takeCycles(follows func(holder) bool) (cycles [][]int) {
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
			if taken[at] = next; follows(next) && !isInCycle(at) {
				visit(append(walk, at), next.request)
			}
		}
	}
	for first := range w.holders {
		visit(nil, first)
	}
	return cycles
}

// holderFor picks the one to name, of those that a request waits for.
func (w waits) holderFor(request int) (holder, bool) {
	all := w.holders[request]
	if next, found := w.inCycle[request]; found || len(all) == 0 {
		return next, found
	}
	return all[max(slices.IndexFunc(all, func(h holder) bool { return h.isSure }), 0)], true
}
