package stacks

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// maxScouted bounds a scout's work. Links come from the network, so they may lead anywhere.
const maxScouted = 1000

// A scout guesses which calls lie above a request, so that all its callers are read at once and not in turn.
// A wrong or missing guess only costs time: the stack is made from what the callers themselves say.
type scout struct {
	// ask returns what the host of a call knows of it, and of the calls above it.
	ask func(token.Link) []token.Waiter

	mu       sync.Mutex
	waiters  map[token.Link]token.Waiter // by call; some may be of other requests
	isFound  map[token.Link]bool
	watchers []func(token.Link)
}

func (c *Service) newScout(ctx context.Context) *scout {
	return newScout(func(call token.Link) []token.Waiter {
		waiters, _ := hosts.Ask(ctx, hostapi.FindWaiters, c.Hosts.Find(uint64(call.Incarnation)), call) // reading that caller meets any error
		return waiters
	})
}

func newScout(ask func(token.Link) []token.Waiter) *scout {
	return &scout{ask: ask, waiters: map[token.Link]token.Waiter{}, isFound: map[token.Link]bool{}}
}

// watch calls found for each call that has been found or will be, each on its own goroutine.
func (s *scout) watch(found func(token.Link)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(s.watchers, found)
	for call := range s.isFound {
		go found(call)
	}
}

// climb begins to look above a segment. It does not wait.
func (s *scout) climb(from hostapi.Origin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reach(from.Caller, from.Above)
}

// learn takes calls of any requests, in any order.
func (s *scout) learn(waiters []token.Waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range waiters {
		s.waiters[w.Call] = w
	}
	for _, w := range waiters {
		if s.isFound[w.Call] {
			s.reach(w.Caller, w.Above)
		}
	}
}

// reach adds calls of the request, and all that are known to lie above them. The caller holds s.mu.
func (s *scout) reach(calls ...token.Link) {
	for _, call := range calls {
		if call.IsZero() || s.isFound[call] || len(s.isFound) == maxScouted {
			continue
		}
		s.isFound[call] = true
		for _, found := range s.watchers {
			go found(call)
		}
		if w, isKnown := s.waiters[call]; isKnown {
			s.reach(w.Caller, w.Above)
		} else {
			go func() { s.learn(s.ask(call)) }()
		}
	}
}

const (
	// farTrip is the round trip above which a few calls in turn take longer than a host's search of all its processes.
	farTrip = 1500 * time.Microsecond
	// maxHostsListed is the largest fleet in which one call to every host is quicker than a few calls in turn.
	maxHostsListed = 256
	// listingPeriod is the least time between two such calls. Of many hits at once, a user waits only for the first.
	listingPeriod = 50 * time.Millisecond
)

// listWaiters has every host tell a scout of all its waiting calls. That finds a stack of any depth in one round trip.
// It takes CPU time on each host, so it is only for a fleet that is stopping.
func (c *Service) listWaiters(ctx context.Context, s *scout) {
	links := c.Hosts.Connected()
	now, last := time.Now(), c.lastListing.Load()
	far := 0
	for _, link := range links {
		if link.Client.RoundTrip() > farTrip {
			far++
		}
	}
	if far <= max(1, len(links)/2) || len(links) > maxHostsListed || last != nil && now.Sub(*last) < listingPeriod {
		return
	}
	c.lastListing.Store(&now)
	for _, link := range links {
		go func() {
			waiters, _ := hosts.Ask(ctx, hostapi.ListWaiters, hosts.Resident{Link: link}, api.None{}) // the scout also asks for each call
			s.learn(waiters)
		}()
	}
}
