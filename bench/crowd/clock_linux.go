package main

import (
	"context"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
)

// A clockRecord has the fleet's lag about once a second, the oldest first.
type clockRecord []api.ClockSample

// extend adds the samples that the leader has taken since the last. A look that fails leaves them to the next.
func (c *clockRecord) extend(ctx context.Context, fleet *stage.Stage, since time.Time) {
	history, _ := api.GetClockHistory.Call(ctx, fleet.Admin, api.None{})
	if len(*c) > 0 {
		since = (*c)[len(*c)-1].Time
	}
	for _, sample := range history.Samples {
		if sample.Time.After(since) {
			*c = append(*c, sample)
		}
	}
}

// loss returns the seconds that the clock has lost, and those that the record covers. Lag that is repaid makes up for nothing.
func (c clockRecord) loss() (lost, of float64) {
	for i := 1; i < len(c); i++ {
		lost += max(0, c[i].LagSeconds-c[i-1].LagSeconds)
		of += c[i].Time.Sub(c[i-1].Time).Seconds()
	}
	return lost, of
}
