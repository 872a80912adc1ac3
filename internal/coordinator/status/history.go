package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/horizon/pacer"
)

const samplePeriod = time.Second

// A history has the clock's lag over the last api.ClockHistorySpan. It is in memory, and begins with each term.
type history struct {
	mu      sync.Mutex
	samples []api.ClockSample
}

// SampleClock is to be called a few times a second.
func (c *Service) SampleClock(context.Context) {
	clock, now, h := c.Clock.Status(), time.Now(), &c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if clock.Phase == pacer.Recovering || len(h.samples) > 0 && now.Sub(h.samples[len(h.samples)-1].Time) < samplePeriod {
		return
	}
	h.samples = slices.DeleteFunc(h.samples, func(old api.ClockSample) bool { return now.Sub(old.Time) > api.ClockHistorySpan })
	h.samples = append(h.samples, api.ClockSample{Time: now, LagSeconds: clock.Lag.Seconds()})
}

func (c *Service) GetClockHistory(context.Context, api.None) (api.ClockHistory, error) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	return api.ClockHistory{Samples: slices.Clone(c.history.samples)}, nil
}
