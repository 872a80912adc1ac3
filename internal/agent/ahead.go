package agent

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// Passes that have a count, or are undecided, are in no batches. Hits reach the coordinator in the order of the host's log, so one behind a flood of those would be seconds late.
// A quiet breakpoint's capture is therefore read first, and also sent ahead. The coordinator lists each id once.
// A quiet logpoint is copied first too, but is listed in its turn.

const (
	// floodHits is how many must be on their way for a capture to go ahead of them.
	floodHits = 5000
	// A breakpoint sends aheadBurst captures ahead, and then aheadPerSecond.
	aheadBurst, aheadPerSecond = 8, 2
	// mostQuietLogs is how many of the hits that are taken at once a quiet logpoint may have.
	mostQuietLogs = 60
	// busyHits is more than a quiet breakpoint has while a full ring is read.
	busyHits = 200
	// mostAhead is how many of a host's captures may be on that way at once, so that a slow coordinator is not given ever more.
	mostAhead = 2 * aheadBurst
	// longestLead is the most that the hits of a flood wait in their ring for such captures.
	longestLead = 250 * time.Millisecond
)

type ahead struct {
	send     func([]hostapi.HitRecord) error
	underWay atomic.Int32

	mu           sync.Mutex
	byBreakpoint map[int]*rate.Limiter // since the flood began
}

func countHits(hits []members.TakenHit) map[uint32]int {
	counts := map[uint32]int{}
	for i := range hits {
		counts[hits[i].Breakpoint]++
	}
	return counts
}

// busyAmong returns the breakpoints that make a flood. While their ring is full, they have as few new hits as a quiet one.
func busyAmong(hits []members.TakenHit) map[uint32]bool {
	busy := map[uint32]bool{}
	for breakpoint, count := range countHits(hits) {
		busy[breakpoint] = count > busyHits
	}
	return busy
}

// visitQuiet sees to the captures and logpoints that have few of a ring's many hits.
func (a *hitService) visitQuiet(m *members.Member, hits []members.TakenHit, busy map[uint32]bool) {
	counts := countHits(hits)
	var visits sync.WaitGroup
	var isHeld bool
	for i := range hits {
		hit := &hits[i]
		isHeld = isHeld || hit.Outcome == trap.Held
		if hit.IsAhead = hit.Closed == nil && !busy[hit.Breakpoint] && a.mayGoAhead(hit.Hit, counts[hit.Breakpoint]); hit.IsAhead {
			a.dispatch(m, hit, &visits)
		}
	}
	if isHeld { // a thread holds the host's clock until its hit is seen to
		return
	}
	ended := make(chan struct{})
	go func() {
		visits.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(longestLead):
	}
}

// mayGoAhead is for a hit whose breakpoint has so many among those that were taken with it.
func (a *hitService) mayGoAhead(hit trap.Hit, hits int) bool {
	if hits > mostQuietLogs || !hit.Outcome.Parks() && hit.Outcome != trap.Overloaded {
		return false
	}
	intent, known := a.orders.IntentAt(int(hit.Breakpoint), hit.Edition)
	isQuiet := intent.Log != "" || intent.Capture && hits <= aheadBurst
	return known && isQuiet && !intent.Stops() && !intent.Keeps() && !intent.Counts()
}

// sendAheadOfFlood sends a capture or a snapshot's hit straight to the coordinator, if it would otherwise wait behind many hits.
// A logpoint's hits keep their order, and a counted capture is stored with its number.
func (a *hitService) sendAheadOfFlood(record hostapi.HitRecord) {
	if record.Kind == api.HitSnapshot && !record.AwaitsVerdict() && a.outbox.Undelivered() >= floodHits {
		// It is small, and snapshots have limits of their own. If this fails, it comes in its turn.
		go func() { _ = a.ahead.send([]hostapi.HitRecord{record}) }()
	}
	isCapture := record.Kind == api.HitCapture && record.Stack != nil && record.HitCondition == "" && record.Judgement == hitlog.Judgement{}
	if !isCapture {
		return
	}
	if a.ahead.underWay.Load() < mostAhead && a.ahead.allows(record.Breakpoint, a.outbox.Undelivered() >= floodHits) {
		a.ahead.underWay.Add(1)
		go func() {
			defer a.ahead.underWay.Add(-1)
			_ = a.ahead.send([]hostapi.HitRecord{record}) // or else it comes in its turn
		}()
	}
}

func (h *ahead) allows(breakpoint int, isFlood bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !isFlood {
		h.byBreakpoint = nil
		return false
	}
	if h.byBreakpoint == nil {
		h.byBreakpoint = map[int]*rate.Limiter{}
	}
	if h.byBreakpoint[breakpoint] == nil {
		h.byBreakpoint[breakpoint] = rate.NewLimiter(aheadPerSecond, aheadBurst)
	}
	return h.byBreakpoint[breakpoint].Allow()
}
