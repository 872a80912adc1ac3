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

const burstNote = "suspended: a process passes its line over 50,000 times a second, and only holding the fleet would hide that delay; " +
	"set it outside the loop, or with the role debug (and --allow-holds, in lull mcp)"

// suspensions follows the breakpoints whose passes cost too much, as when their conditions need a reader. No pass goes untested in silence:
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
	b := s.standingOf(id, revision)
	then := time.Now().Add(-ago)
	if b.revision > revision || b.tests.AllowN(then, 1) && (!pauses || b.pauses.AllowN(then, 1)) {
		return true
	}
	a.suspend(b, suspendedNote)
	return false
}

// SuspendForBurst disarms a breakpoint on this host until it is changed, since its traps take too much of a process's time.
func (a *Armer) SuspendForBurst(id int) {
	intent, stands := a.config.Orders.Get().Intents.ByID[id]
	if !stands {
		return
	}
	a.suspensions.mu.Lock()
	defer a.suspensions.mu.Unlock()
	a.suspend(a.suspensions.standingOf(id, intent.Revision), burstNote)
}

// suspend needs the suspensions' lock, as standingOf does.
func (a *Armer) suspend(b *standing, why string) {
	if !b.suspended {
		b.suspended, b.warning = true, why
		go a.ArmAll()
	}
}

func (s *suspensions) standingOf(id int, revision int64) *standing {
	if s.byID == nil {
		s.byID = map[int]*standing{}
	}
	b := s.byID[id]
	if b == nil || b.revision < revision {
		b = &standing{revision: revision, tests: rate.NewLimiter(testsPerSecond, testBurst), pauses: rate.NewLimiter(pausesPerSecond, testBurst)}
		s.byID[id] = b
	}
	return b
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
