package breakpoints

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

// expectTimeout is how long a host may take to look for a new breakpoint's requests, or to arm an old one again.
const expectTimeout = 2 * time.Second

// needStops begins to engage the horizon for a breakpoint that needs it all along, until done is called.
func (c *Service) needStops(intent hostapi.Intent) (done func()) {
	if !intent.CanStop() || intent.GateKey() != 0 {
		return func() {}
	}
	return c.Clock.NeedStops()
}

// awaitStops waits until a breakpoint's first hit could stop the fleet. If that cannot be, hits are captured, and describe warns of it.
func (c *Service) awaitStops(ctx context.Context, intent hostapi.Intent) {
	if !intent.CanStop() {
		return
	}
	if intent.GateKey() != 0 {
		mayBeInside := c.expect(ctx, intent)
		if !mayBeInside && !c.Clock.AreStopsOff(c.Clock.Status()) { // or else the gates may be open
			return
		}
	}
	defer c.Clock.NeedStops()()
	_ = c.Clock.AwaitEngaged(ctx)
}

// expect closes the hosts' gates to a breakpoint's requests, and reports whether one may be in the fleet already.
func (c *Service) expect(ctx context.Context, intent hostapi.Intent) (mayBeInside bool) {
	ctx, cancel := context.WithTimeout(ctx, expectTimeout)
	defer cancel()
	answering := slices.DeleteFunc(c.Hosts.Connected(), (*hosts.Link).IsSilent)
	return slices.Contains(reach.Each(answering, func(link *hosts.Link) bool {
		isThere, err := hostapi.ExpectGated.Call(ctx, link.Client, intent.GateKey())
		return isThere || err != nil
	}), true)
}
