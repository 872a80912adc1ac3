package governor

import (
	"context"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon"
)

const (
	period = 100 * time.Millisecond
	// idlePeriod is how often the host is sensed anyway, so that its state is known at the first hit.
	idlePeriod = 2 * time.Second
)

type flood struct {
	wake     chan struct{}
	watching atomic.Bool
}

// Busy notes work that cannot be refused. CPU time counts only while there is some.
func (g *Governor) Busy() {
	select {
	case g.flood.wake <- struct{}{}:
	default:
	}
}

// Run keeps the brake on during floods, which then cost the fleet real time instead of its deadlines.
func (g *Governor) Run(ctx context.Context, fleetTime func() time.Duration, brake func() (release func())) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(idlePeriod):
			g.review(idlePeriod)
		case <-g.flood.wake:
			g.watch(ctx, fleetTime, brake)
		}
	}
}

// watch returns once nothing has happened for a while.
func (g *Governor) watch(ctx context.Context, fleetTime func() time.Duration, brake func() func()) {
	const idlePeriods = 10
	g.review(period)
	g.flood.watching.Store(true)
	defer g.flood.watching.Store(false)
	release := func() {}
	for idle := 0; idle < idlePeriods && ctx.Err() == nil; idle++ {
		began := fleetTime()
		notify.Sleep(ctx, period)
		select {
		case <-g.flood.wake:
			idle = 0
		default:
		}
		releaseLast := release
		release = func() {}
		if load := g.review(max(fleetTime()-began, time.Duration(float64(period)*horizon.BrakeRate))); load > 1 && idle == 0 {
			release = brake()
		}
		releaseLast()
	}
	release()
}
