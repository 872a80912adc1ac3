package taking

import (
	"context"
	"slices"
	"sync"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// maxSurveyed bounds the calls that one moment follows. Links come from the network, so they may lead anywhere.
const maxSurveyed = 1000

// A walker is what a walk does with the processes that it finds.
type walker interface {
	// survey says where the request goes on from a process on its path.
	survey(context.Context, hosts.Resident, hostapi.Start) hostapi.Surveyed
	// take is called for each process, perhaps more than once, and must not wait.
	take(context.Context, hosts.Resident, hostapi.DumpRequest)
	// serving asks a host which of its processes serve some calls.
	serving(context.Context, *hosts.Link, []token.Link) ([]hostapi.Serves, error)
}

// A walk finds the processes of a request. Its results are final once its work is over.
type walk struct {
	fleet  *reach.Service
	walker walker
	work   sync.WaitGroup

	mu      sync.Mutex
	seen    map[token.Link]bool
	callers []token.Link
	// hasServer has the calls in flight, and whether the process that serves each has been found.
	hasServer map[token.Link]bool
	unasked   bool // some host could not say which calls it serves
	isLate    bool // the request went on from its breakpoint before all hosts had said so
	isUnheld  bool // nothing has held the request at all
}

// unseen returns those of some links that are new.
func (w *walk) unseen(links []token.Link) (fresh []token.Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen == nil {
		w.seen, w.hasServer = map[token.Link]bool{}, map[token.Link]bool{}
	}
	for _, link := range links {
		if !link.IsZero() && !w.seen[link] && len(w.seen) < maxSurveyed {
			w.seen[link], fresh = true, append(fresh, link)
		}
	}
	return fresh
}

// visit takes a process on the request's path, and goes on from there.
func (w *walk) visit(ctx context.Context, start hostapi.Start) {
	process := w.fleet.Hosts.Find(start.Incarnation)
	if !start.Link.IsZero() {
		w.mu.Lock()
		w.callers = append(w.callers, start.Link)
		w.mu.Unlock()
	}
	w.walker.take(ctx, process, hostapi.DumpRequest{Start: start})
	w.work.Go(func() { w.follow(ctx, w.walker.survey(ctx, process, start)) })
}

// follow goes on to a process's callers, and to its other calls.
func (w *walk) follow(ctx context.Context, found hostapi.Surveyed) {
	for _, link := range w.unseen(found.Callers) {
		w.visit(ctx, hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link})
	}
	w.descend(ctx, found.Calls)
}

// descend takes the processes that serve some calls. It asks every host, since a caller does not know which member has its call.
func (w *walk) descend(ctx context.Context, calls []token.Link) {
	if calls = w.unseen(calls); len(calls) == 0 {
		return
	}
	w.noteServed(false, calls...)
	w.noteUnasked(!w.fleet.KnowsAllProcesses())
	for _, host := range w.fleet.Hosts.Connected() {
		if host.IsSilent() { // waiting for it would use up the time for the others' copies
			w.noteUnasked(true)
			continue
		}
		w.work.Go(func() {
			parts, err := w.walker.serving(ctx, host, calls)
			w.noteUnasked(err != nil)
			var below []token.Link
			for _, part := range parts {
				request := hostapi.DumpRequest{Start: hostapi.Start{Incarnation: part.Incarnation}}
				for _, activity := range part.Activities {
					w.noteServed(true, activity.Serves)
					below, request.Goroutines = append(below, activity.Call), append(request.Goroutines, activity.Goroutine.Addr)
				}
				w.walker.take(ctx, w.fleet.Hosts.Find(part.Incarnation), request)
			}
			w.descend(ctx, below)
		})
	}
}

func (w *walk) noteUnasked(unasked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unasked = w.unasked || unasked
}

func (w *walk) noteServed(isServed bool, calls ...token.Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, call := range calls {
		w.hasServer[call] = w.hasServer[call] || isServed
	}
}

// lacksServer judges the calls whose servers were not found. If every host has answered in time, those servers are outside the fleet.
func (w *walk) lacksServer() hostapi.Shortfall {
	for call, hasServer := range w.hasServer {
		switch {
		case hasServer || slices.Contains(w.callers, call):
		case w.unasked:
			return hostapi.Lost
		case w.isLate:
			return hostapi.Late
		}
	}
	return hostapi.Whole
}
