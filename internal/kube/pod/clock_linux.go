package pod

import (
	"context"
	"fmt"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// glance is how long a clock is watched to see whether it moves.
	glance = time.Millisecond
	// pollPeriod is how often a clock is read while something waits for it.
	pollPeriod = 50 * time.Millisecond
)

// A fleetClock reads fleet time, from any origin. It is for one goroutine.
type fleetClock func() time.Duration

// awaitRunning returns once the clock moves, and reports whether it had to wait.
func (now fleetClock) awaitRunning(ctx context.Context) (waited bool) {
	before := now()
	notify.Sleep(ctx, glance)
	for now() == before && ctx.Err() == nil {
		waited = true
		notify.Sleep(ctx, pollPeriod)
	}
	return waited
}

func (now fleetClock) sleep(ctx context.Context, d time.Duration) {
	for end := now() + d; now() < end && ctx.Err() == nil; {
		notify.Sleep(ctx, pollPeriod)
	}
}

// probe gives an action timeout of fleet time in which to succeed. An action that fails across a pause is tried again,
// since it may have a timeout of its own, in real time.
func (now fleetClock) probe(ctx context.Context, timeout time.Duration, act action) error {
	for end := now() + timeout; ; {
		now.awaitRunning(ctx)
		began, fleetBegan := time.Now(), now()
		err := now.runUntil(ctx, end, act)
		lost := time.Since(began) - (now() - fleetBegan)
		if err == nil || now() >= end || ctx.Err() != nil || lost < pollPeriod {
			return err
		}
	}
}

func (now fleetClock) runUntil(ctx context.Context, end time.Duration, act action) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- act(ctx) }()
	tick := time.NewTicker(pollPeriod)
	defer tick.Stop()
	for {
		select {
		case err := <-done:
			return err
		case <-tick.C:
		}
		if now() >= end {
			cancel()
			err := <-done
			if err != nil {
				return fmt.Errorf("timed out: %w", err)
			}
			return nil
		}
	}
}
