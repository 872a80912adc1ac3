package agent

import (
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/hostapi"
)

// hostCapturesPerSecond limits each breakpoint on each host, in bursts of hostCaptureBurst.
const (
	hostCapturesPerSecond = 50
	hostCaptureBurst      = 200
)

// captureLimits rations captures.
type captureLimits struct {
	mu       sync.Mutex
	limiters map[int]*rate.Limiter // by breakpoint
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
	maps.DeleteFunc(l.limiters, func(id int, _ *rate.Limiter) bool { _, stands := intents[id]; return !stands })
}
