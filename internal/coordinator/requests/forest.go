package requests

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// A hop is one process's part in a request: an inbound call, and the calls that are being served for it.
type hop struct {
	hostapi.Flight
	process hosts.Resident
	now     int64 // on the process's clock
	below   []callee
}

// A callee is a hop, and the worker above that waits for it. That is nil for a stream that nobody reads just now.
type callee struct {
	*hop
	waiter *hostapi.FlightWorker
}

func (h *hop) age() time.Duration { return time.Duration(max(0, h.now-h.Since)) }

func (h *hop) handler() *hostapi.FlightWorker { return &h.Workers[0] }

// waitsFor reports whether the request is taken to wait for a worker. One that it only started may do
// anything, so that counts only while the handler waits for other goroutines.
func (h *hop) waitsFor(worker *hostapi.FlightWorker) bool {
	state := h.handler().State
	receives := state == "select" || state == "chan receive"
	return !worker.Unproven || worker.Joined || receives && (!worker.Call.IsZero() || worker.Wants != 0)
}

// join puts each hop below its caller. Roots are where requests have entered the fleet. Orphans have a caller that was not seen to wait.
func join(hops []*hop, others []token.Link) (roots, orphans []*hop) {
	callers := map[token.Link]callee{{}: {}} // with no hop for a call that is made for no request
	for _, link := range others {
		callers[link] = callee{}
	}
	for _, h := range hops {
		for _, link := range h.Open {
			callers[link] = callee{hop: h}
		}
		for i := range h.Workers {
			switch worker := &h.Workers[i]; {
			case worker.Call.IsZero():
			case h.waitsFor(worker):
				callers[worker.Call] = callee{h, worker}
			default:
				callers[worker.Call] = callee{}
			}
		}
	}
	for _, h := range hops {
		switch caller, isSeen := callers[h.Caller]; {
		case !isSeen:
			orphans = append(orphans, h)
		case caller.hop == nil:
			roots = append(roots, h)
		default:
			caller.below = append(caller.below, callee{h, caller.waiter})
		}
	}
	return roots, orphans
}

// find returns the first hop at or below h that matches, or nil. Each hop has one caller, so no walk from a root can loop.
func (h *hop) find(match func(*hop) bool) *hop {
	if match(h) {
		return h
	}
	for _, c := range h.below {
		if found := c.find(match); found != nil {
			return found
		}
	}
	return nil
}

// A stage is a hop on a request's way down, and the worker at which the request waits there.
type stage struct {
	*hop
	worker *hostapi.FlightWorker
}

// A path leads from a request's first hop to its innermost goroutine.
type path []stage

func (p path) innermost() stage { return p[len(p)-1] }

// descend follows the calls that the request waits for. Of several, it takes the deepest among those
// that are at least half as old as the oldest, since a quick call beside a stuck one explains nothing.
func (h *hop) descend() path {
	var oldest time.Duration
	awaited := slices.DeleteFunc(slices.Clone(h.below), func(c callee) bool { return c.waiter == nil })
	for _, c := range awaited {
		oldest = max(oldest, c.age())
	}
	// A gRPC server inside an HTTP server serves the same call, and has the program's code.
	slices.SortFunc(awaited, func(a, b callee) int {
		return cmp.Or(cmp.Compare(a.nesting(), b.nesting()), cmp.Compare(b.age(), a.age()))
	})
	best := path{{h, h.innermostWorker()}}
	for _, c := range awaited {
		if c.age() < oldest/2 {
			continue
		}
		if below := c.descend(); len(below) >= len(best) {
			best = append(path{{h, c.waiter}}, below...)
		}
	}
	return best
}

// nesting is lower for a gRPC call, whose operation has no verb.
func (h *hop) nesting() int {
	if strings.HasPrefix(h.Operation, "/") {
		return 0
	}
	return 1
}

// innermostWorker prefers a worker that waits for a lock, then one that waits for no other worker, and then the longest wait.
func (h *hop) innermostWorker() *hostapi.FlightWorker {
	rank := func(w *hostapi.FlightWorker) int {
		switch {
		case w.Wants != 0:
			return 3
		case w.State == "sync.WaitGroup.Wait":
			return 0
		case w == h.handler() && w.Call.IsZero() && (w.State == "select" || w.State == "chan receive"):
			return 1
		}
		return 2
	}
	best := h.handler()
	for i := range h.Workers[1:] {
		worker := &h.Workers[1+i]
		isLonger := best != h.handler() && cmp.Or(worker.Since, h.now) < cmp.Or(best.Since, h.now)
		if h.waitsFor(worker) && len(worker.Calls) > 0 && (rank(worker) > rank(best) || rank(worker) == rank(best) && isLonger) {
			best = worker
		}
	}
	return best
}
