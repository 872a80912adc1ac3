package agent

import (
	"sync"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// Hits reach the coordinator in the order of the host's log, so one behind a flood would be seconds late.
// A quiet breakpoint's capture is therefore also sent ahead. The coordinator lists each id once.

const (
	// floodHits is how many must be on their way for a capture to go ahead of them.
	floodHits = 5000
	// A breakpoint sends aheadBurst captures ahead, and then aheadPerSecond.
	aheadBurst, aheadPerSecond = 8, 2
)

type ahead struct {
	send func([]hostapi.HitRecord) error

	mu           sync.Mutex
	byBreakpoint map[int]*rate.Limiter // since the flood began
}

// sendAheadOfFlood sends a capture straight to the coordinator, if it would otherwise wait behind many hits.
// A logpoint's hits keep their order, and a counted one is stored with its number.
func (a *hitService) sendAheadOfFlood(record hostapi.HitRecord) {
	if record.Kind != api.HitCapture || record.Stack == nil || record.HitCondition != "" || record.Judgement != (hitlog.Judgement{}) {
		return
	}
	if a.ahead.allows(record.Breakpoint, a.outbox.Undelivered() >= floodHits) {
		go func() { _ = a.ahead.send([]hostapi.HitRecord{record}) }() // or else it comes in its turn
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
