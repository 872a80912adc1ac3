package agent

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A hit is missed if it should stop the fleet and cannot: no window is open, a colleague steps, a host is silent or the coordinator is away.
// It is then a snapshot, and does not use up its breakpoint. So nothing ends the snapshots of a busy line but this limit, past which they are captures.
const (
	missedBurst  = 4
	missedPeriod = 10 * time.Second

	tooManyMissed = "its breakpoint has just had several"
)

// whyMissed says why a pass that has just left its ring cannot stop the fleet. It is empty if the pass may, or need not.
func (v *visit) whyMissed() string {
	switch {
	case !v.intent.Stops(), v.Outcome == trap.Forked:
		return ""
	case !v.mayStop():
		return hostapi.StepNote
	case v.Outcome == trap.Held:
		return ""
	case !v.hits.uplink.Connected():
		return pause.ErrUnheard.Error()
	}
	return hostapi.NotReadyNote
}

// missedNote begins the note of a missed hit.
func (v *visit) missedNote() string {
	if v.intent.NeedsStop() {
		return "it did not stop the fleet, because " + v.missed
	}
	return "it had no pause, because " + v.missed
}

// missedSnapshots limits them for each breakpoint on this host. Its zero value is ready.
type missedSnapshots struct {
	mu       sync.Mutex
	limiters map[int]*rate.Limiter
}

func (s *missedSnapshots) mayKeep(breakpoint int, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limiters[breakpoint] == nil || s.limiters[breakpoint].TokensAt(now) >= 1
}

// keep is mayKeep, and counts the snapshot.
func (s *missedSnapshots) keep(breakpoint int, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.limiters, func(_ int, l *rate.Limiter) bool { return l.TokensAt(now) >= missedBurst })
	if s.limiters == nil {
		s.limiters = map[int]*rate.Limiter{}
	}
	if s.limiters[breakpoint] == nil {
		s.limiters[breakpoint] = rate.NewLimiter(rate.Every(missedPeriod), missedBurst)
	}
	return s.limiters[breakpoint].AllowN(now, 1)
}
