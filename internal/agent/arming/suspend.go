package arming

import (
	"fmt"
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/hostapi"
)

// How often one breakpoint may have a reader test its condition, on each host.
// A test that pauses the fleet costs everyone a resume, so there may be fewer of those.
const testsPerSecond, pausesPerSecond, testBurst = 100, 5, 200

var suspendedNote = fmt.Sprintf("suspended: its condition needs a reader, which can test %d passes a second on a host with CPU to spare, or %d for a stop; "+
	"give its condition a first term that the process can test, or set it again with --mine", testsPerSecond, pausesPerSecond)

// suspensions follows the breakpoints whose conditions need a reader. No pass goes untested in silence:
// its owner is told why, and a breakpoint that is passed too often is disarmed.
type suspensions struct {
	mu   sync.Mutex
	byID map[int]*standing
}

type standing struct {
	tests, pauses *rate.Limiter
	warning       string
	suspended     bool
}

func (s *suspensions) edit(id int, change func(*standing)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[int]*standing{}
	}
	if s.byID[id] == nil {
		s.byID[id] = &standing{tests: rate.NewLimiter(testsPerSecond, testBurst), pauses: rate.NewLimiter(pausesPerSecond, testBurst)}
	}
	change(s.byID[id])
}

// MayTest reports whether a reader may test one more pass of a breakpoint.
func (a *Armer) MayTest(id int, pauses bool) (allowed bool) {
	a.suspensions.edit(id, func(b *standing) { allowed = b.tests.Allow() && (!pauses || b.pauses.Allow()) })
	return allowed
}

func (s *suspensions) of(id int) (b standing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found := s.byID[id]; found != nil {
		b = *found
	}
	return b
}

// lift gives a breakpoint that has been changed a fresh start, and reports whether it was suspended.
func (s *suspensions) lift(id int) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was = s.byID[id] != nil && s.byID[id].suspended
	delete(s.byID, id)
	return was
}

// keepOnly forgets all other breakpoints.
func (s *suspensions) keepOnly(intents map[int]hostapi.Intent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byID, func(id int, _ *standing) bool { _, stands := intents[id]; return !stands })
}

// Suspend disarms a breakpoint on this host, until it is changed.
func (a *Armer) Suspend(id int) {
	a.suspensions.edit(id, func(b *standing) {
		if !b.suspended {
			b.suspended, b.warning = true, suspendedNote
			go a.ArmAll()
		}
	})
}
