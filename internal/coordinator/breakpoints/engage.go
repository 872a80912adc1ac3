package breakpoints

import (
	"context"
	"time"

	"lull.example/lull/internal/hostapi"
)

// expectTimeout is how long a host may take to arm an old breakpoint again.
const expectTimeout = 2 * time.Second

// needStops begins to engage the horizon for a breakpoint that can stop the fleet, until done is called.
func (c *Service) needStops(intent hostapi.Intent) (done func()) {
	if !intent.CanStop() {
		return func() {}
	}
	return c.Clock.NeedStops()
}

// awaitStops waits until a breakpoint's first hit could stop the fleet. If that cannot be, hits are captured, and describe warns of it.
func (c *Service) awaitStops(ctx context.Context, intent hostapi.Intent) {
	if !intent.CanStop() {
		return
	}
	defer c.Clock.NeedStops()()
	_ = c.Clock.AwaitEngaged(ctx)
}
