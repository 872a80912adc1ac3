package agent

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/hostapi"
)

// hostCapturesPerSecond limits each breakpoint on each host, in bursts of hostCaptureBurst.
const (
	hostCapturesPerSecond = 50
	hostCaptureBurst      = 200
)

// captureLimits rations captures, and counts the hits that could not even be recorded.
type captureLimits struct {
	mu       sync.Mutex
	limiters map[int]*rate.Limiter // by breakpoint
	lost     map[int]int
	untold   bool // lost has changed, and a report of it is due
}

func (l *captureLimits) allow(breakpoint int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.limiters == nil {
		l.limiters = map[int]*rate.Limiter{}
	}
	if l.limiters[breakpoint] == nil {
		l.limiters[breakpoint] = rate.NewLimiter(hostCapturesPerSecond, hostCaptureBurst)
	}
	return l.limiters[breakpoint].Allow()
}

// keepOnly forgets all other breakpoints.
func (l *captureLimits) keepOnly(intents map[int]hostapi.Intent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gone := func(id int) bool { _, stands := intents[id]; return !stands }
	maps.DeleteFunc(l.limiters, func(id int, _ *rate.Limiter) bool { return gone(id) })
	maps.DeleteFunc(l.lost, func(id, _ int) bool { return gone(id) })
}

func (l *captureLimits) lostAt(breakpoint int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost[breakpoint]
}

func (a *agent) loseHits(breakpoint, count int) {
	a.limits.mu.Lock()
	defer a.limits.mu.Unlock()
	if a.limits.lost == nil {
		a.limits.lost = map[int]int{}
	}
	a.limits.lost[breakpoint] += count
	if !a.limits.untold {
		a.limits.untold = true
		time.AfterFunc(lossDelay, a.reportLosses)
	}
}

// lossDelay lets losses gather, since each report of them carries the whole inventory.
const lossDelay = 100 * time.Millisecond

func (a *agent) reportLosses() {
	a.limits.mu.Lock()
	defer a.limits.mu.Unlock()
	a.limits.untold = false
	a.uplink.inventoryChanged()
}
