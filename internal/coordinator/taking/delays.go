package taking

import (
	"context"
	"time"

	"lull.example/lull/internal/hostapi"
)

// NoteDelay answers the call of that name.
func (c *Service) NoteDelay(_ context.Context, delay hostapi.Delay) (most time.Duration, _ error) {
	for _, work := range delay.Work {
		if work != (hostapi.Work{}) {
			c.delays.Charge(work, delay.From, delay.To)
			most = max(most, c.delays.Owed(work, delay.To))
		}
	}
	return most, nil
}
