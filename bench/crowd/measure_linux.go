package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// settleTime lets the clock and the daemons get over what came before.
const settleTime = 3 * time.Second

// A result covers the time from the first `break` until the last snapshot is stored.
type result struct {
	began, ended    fleettest.Moment
	attempts        []attempt
	lost            float64    // seconds of the fleet's time
	costs           []api.Cost // in the last minute
	watched, unread int        // hits of the captures and logpoints, and those of them that a limit left unread
	trouble         error      // of the benchmark itself, which makes some figures untrue
	usage
}

func (o options) measure(ctx context.Context, fleet *stage.Stage) (*result, error) {
	engineers, err := o.prepare(ctx, fleet)
	if err != nil {
		return nil, err
	}
	watchers, err := o.setWatchers(ctx, engineers)
	if err != nil {
		return nil, err
	}
	time.Sleep(settleTime)
	before, err := fleet.Status(ctx)
	if err != nil {
		return nil, err
	}
	r := &result{began: fleettest.Now()}
	stopWatching := r.watch(ctx, fleet)
	var crowd errgroup.Group
	crowd.Go(func() error { return o.cause(ctx, fleet, time.Duration(o.rounds)*o.period) })
	r.attempts = make([]attempt, o.users*o.rounds)
	for i, start := 0, time.Now(); i < len(r.attempts) && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * o.period / time.Duration(o.users))))
		crowd.Go(func() error {
			r.attempts[i] = engineers[i%o.users].takeSnapshot(ctx, o.stepsOf(i))
			return nil
		})
	}
	errFault := crowd.Wait()
	after, err := fleet.Until(ctx, func(s api.Status) bool { return len(s.Jobs) == 0 })
	r.ended, r.lost = fleettest.Now(), after.Clock.LagSeconds-before.Clock.LagSeconds
	r.costs = after.Costs
	stopWatching()
	r.trouble = errors.Join(errFault, err, r.clearWatchers(ctx, fleet, watchers), r.explainAbsent(ctx, fleet), o.killHostOfHits(ctx, fleet, after), r.readAgain(ctx, fleet))
	return r, nil
}

// stepsOf says how many steps an attempt records.
func (o options) stepsOf(attempt int) int {
	if o.recordEvery == 0 || attempt%o.recordEvery != 0 {
		return 0
	}
	return o.steps
}

// readAgain reads each snapshot from the disk, after all faults, unless the quota has evicted it.
func (r *result) readAgain(ctx context.Context, fleet *stage.Stage) error {
	list, err := insist(ctx, api.GetSnapshots, fleet.Admin, api.None{})
	isListed := map[string]bool{}
	for _, s := range list.Snapshots {
		isListed[s.Hit.ID] = true
	}
	for i := range r.attempts {
		if a := &r.attempts[i]; a.flaw == nil && isListed[a.hit] {
			a.flaw = a.checkOrder(ctx, fleet.Admin)
			if a.flaw != nil {
				r.vanished++
			}
		}
	}
	return err
}

// prepare hires the engineers, and takes one snapshot so that every build has been read.
func (o options) prepare(ctx context.Context, fleet *stage.Stage) (engineers []engineer, _ error) {
	for i := range o.users {
		hired, err := o.hire(ctx, fleet, fmt.Sprint("user", i))
		if err != nil {
			return nil, err
		}
		engineers = append(engineers, hired)
	}
	time.Sleep(settleTime)
	first := engineers[0].takeSnapshot(ctx, 0)
	if first.read == 0 {
		return nil, fmt.Errorf("the first snapshot: %w", first.flaw)
	}
	return engineers, nil
}
