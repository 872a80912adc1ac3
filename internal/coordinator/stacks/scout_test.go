package stacks

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// In a bubble, each question takes exactly one trip.
func TestScoutFindsEachCallerOnceInFewTrips(t *testing.T) {
	const depth, trip = 9, time.Second
	link := func(hop int) token.Link {
		if hop > depth {
			return token.Link{}
		}
		return token.Link{Incarnation: token.Incarnation(hop)}
	}
	waiter := func(hop int) token.Waiter {
		return token.Waiter{Call: link(hop), Caller: link(hop + 1), Above: link(hop + 2)}
	}
	stranger := token.Waiter{Call: token.Link{Incarnation: 1, Record: 7}, Caller: token.Link{Incarnation: 2, Record: 7}}
	circle := token.Waiter{Call: link(depth), Caller: link(1)}
	all, wanted := []token.Waiter{stranger}, map[token.Link]int{}
	for hop := depth; hop > 0; hop-- {
		all, wanted[link(hop)] = append(all, waiter(hop)), 1
	}
	for name, c := range map[string]struct {
		listed []token.Waiter
		silent int
		trips  time.Duration
	}{
		"with no list":        {trips: 4},
		"past a silent host":  {silent: 4, trips: 4},
		"with the whole list": {listed: all, trips: 1},
		"with a circle":       {listed: append(all, circle), trips: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScout(func(call token.Link) []token.Waiter {
				time.Sleep(trip)
				if call == link(c.silent) {
					return nil
				}
				return []token.Waiter{waiter(int(call.Incarnation))}
			})
			var mu sync.Mutex
			var took time.Duration
			began, found := time.Now(), map[token.Link]int{}
			s.climb(hostapi.Origin{Caller: link(1), Above: link(2)})
			s.watch(func(call token.Link) {
				mu.Lock()
				defer mu.Unlock()
				found[call]++
				took = time.Since(began)
			})
			time.Sleep(trip)
			s.learn(c.listed)
			time.Sleep(depth * trip)
			mu.Lock()
			defer mu.Unlock()
			if !maps.Equal(found, wanted) || took != c.trips*trip {
				t.Errorf("%s: after %v it had found %v", name, took, found)
			}
		})
	}
}
