package lend

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

// Storing a fork can wait, but about 25 ms of CPU time cannot: the fork itself, the page faults that
// follow in its parent, and the first reading. On a host with no idle core, many of those would starve the services.
const (
	forksPerSecond, forksAtOnce = 4, 10
	// burstClaim is how long one request for the brake lasts.
	burstClaim = time.Second
)

type forkBursts struct {
	allowance *rate.Limiter
	isBraking atomic.Bool
}

// noteFork asks for the brake while forks come faster than the allowance.
func (a *Copies) noteFork(payer hostapi.Payer) {
	if a.bursts.allowance.Allow() || a.bursts.isBraking.Swap(true) {
		return
	}
	payer.Weight = 1
	go func() {
		release := a.governor.Brake(a.ctx, brake.BurstOfSnapshots, payer)
		defer release()
		notify.Sleep(a.ctx, burstClaim/2)
		a.bursts.isBraking.Store(false) // so the next claim overlaps this one
		notify.Sleep(a.ctx, burstClaim/2)
	}()
}
