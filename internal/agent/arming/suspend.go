package arming

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/hostapi"
)

// How often one breakpoint may have a reader test its condition, on each host.
// A test that pauses the fleet costs everyone a resume, so there may be fewer of those.
const testsPerSecond, pausesPerSecond, testBurst = 100, 5, 200

var suspendedNote = fmt.Sprintf("suspended: its condition needs a reader, which can test %d passes a second on a host, or %d for a stop; "+
	"give its condition a first term that the process can test, or set it again with --mine", testsPerSecond, pausesPerSecond)

// suspensions follows the breakpoints whose conditions need a reader. No pass goes untested in silence:
// its owner is told why, and a breakpoint that is passed too often is disarmed.
type suspensions struct {
	mu   sync.Mutex
	byID map[int]*standing
}

// A standing is of one revision of a breakpoint, so a change gives that a fresh start.
type standing struct {
	revision      int64
	tests, pauses *rate.Limiter
	warning       string
	suspended     bool
}

// MayTest reports whether a reader may test a pass of some time ago. If not, the breakpoint is disarmed on this host until it is changed.
// Only the rate of the passes counts, so those that piled up while the agent was away suspend nothing.
func (a *Armer) MayTest(id int, revision int64, pauses bool, ago time.Duration) bool {
	s := &a.suspensions
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[int]*standing{}
	}
	b := s.byID[id]
	if b == nil || b.revision < revision {
		b = &standing{revision: revision, tests: rate.NewLimiter(testsPerSecond, testBurst), pauses: rate.NewLimiter(pausesPerSecond, testBurst)}
		s.byID[id] = b
	}
	then := time.Now().Add(-ago)
	if b.revision > revision || b.tests.AllowN(then, 1) && (!pauses || b.pauses.AllowN(then, 1)) {
		return true
	}
	if !b.suspended {
		b.suspended, b.warning = true, suspendedNote
		go a.ArmAll()
	}
	return false
}

func (s *suspensions) of(id int, intent hostapi.Intent) (b standing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found := s.byID[id]; found != nil && found.revision == intent.Revision {
		b = *found
	}
	return b
}

// keepOnly forgets all other breakpoints, and other revisions.
func (s *suspensions) keepOnly(intents map[int]hostapi.Intent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byID, func(id int, b *standing) bool {
		intent, stands := intents[id]
		return !stands || intent.Revision != b.revision
	})
}
