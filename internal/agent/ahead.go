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

// Hits reach the coordinator in the order of the host's log, so one behind a flood would be seconds late.
// A quiet breakpoint's capture is therefore read first, and also sent ahead. The coordinator lists each id once.

const (
	// floodHits is how many must be on their way for a capture to go ahead of them.
	floodHits = 5000
	// A breakpoint sends aheadBurst captures ahead, and then aheadPerSecond.
	aheadBurst, aheadPerSecond = 8, 2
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

// visitQuietCaptures sees to the captures of the breakpoints that have few of a ring's many hits, and returns the other hits.
func (a *hitService) visitQuietCaptures(m *members.Member, hits []trap.Hit) (rest []trap.Hit) {
	counts := map[uint32]int{}
	for _, hit := range hits {
		counts[hit.Breakpoint]++
	}
	var visits sync.WaitGroup
	rest, isHeld := hits[:0], false
	for _, hit := range hits {
		isHeld = isHeld || hit.Outcome == trap.Held
		if counts[hit.Breakpoint] <= aheadBurst && a.isPlainCapture(hit) {
			a.dispatch(m, hit, &visits)
		} else {
			rest = append(rest, hit)
		}
	}
	if isHeld { // a thread holds the host's clock until its hit is seen to
		return rest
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
	return rest
}

func (a *hitService) isPlainCapture(hit trap.Hit) bool {
	intent, known := a.orders.IntentAt(int(hit.Breakpoint), hit.Edition)
	return known && hit.Outcome.Parks() && intent.Capture && !intent.Stops() && !intent.Keeps() && intent.Log == "" && !intent.Counts()
}

// sendAheadOfFlood sends a capture or a snapshot's hit straight to the coordinator, if it would otherwise wait behind many hits.
// A logpoint's hits keep their order, and a counted capture is stored with its number.
func (a *hitService) sendAheadOfFlood(record hostapi.HitRecord) {
	if record.Kind == api.HitSnapshot && !record.AwaitsVerdict() && (a.outbox.IsRationed() || a.outbox.Undelivered() >= floodHits) {
		// It is small, and snapshots have limits of their own. If this fails, it comes in its turn.
		go func() { _ = a.ahead.send([]hostapi.HitRecord{record}) }()
	}
	isCapture := record.Kind == api.HitCapture && record.Stack != nil && record.HitCondition == "" && record.Judgement == hitlog.Judgement{}
	if !isCapture || a.outbox.IsSeldomRead(record.Breakpoint) {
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
