package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// settleTime lets the clock and the daemons get over what came before.
const settleTime = 3 * time.Second

// steppersArrive is the time over which the engineers who step begin.
const steppersArrive = 10 * time.Second

// closingTime is how long an interrupted run may take to read the clock and clear its breakpoints.
const closingTime = 30 * time.Second

// outlast returns a context that ends some time after another.
func outlast(ctx context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(by, cancel) })
	return longer, cancel
}

// A result covers the time from the first `break` until the last snapshot is stored.
type result struct {
	began, ended    fleettest.Moment
	attempts        []attempt
	walks           []walk
	stops           []liveStop
	costs           []api.Cost // in the last minute
	watched, unread int        // hits of the captures and logpoints, and those of them that a limit left unread
	trouble         error      // of the benchmark itself, which makes some figures untrue
	usage
}

func (o options) measure(ctx context.Context, fleet *stage.Stage) (*result, error) {
	if o.isControl {
		o.users, o.watchers, o.logpoints, o.waiting, o.steppers, o.stopEvery = 0, 0, 0, 0, 0, 0
	}
	engineers, err := o.prepare(ctx, fleet)
	if err != nil {
		return nil, err
	}
	watchers, err := o.setWatchers(ctx, engineers)
	if err != nil {
		return nil, err
	}
	waiting, err := o.setWaitingStops(ctx, engineers)
	if err != nil {
		return nil, err
	}
	watchers = append(watchers, waiting...)
	time.Sleep(settleTime)
	r := &result{began: fleettest.Now()}
	closing, cancel := outlast(ctx, closingTime)
	defer cancel()
	stopWatching := r.watch(closing, fleet)
	var crowd errgroup.Group
	crowd.Go(func() error { return o.cause(ctx, fleet, time.Duration(o.rounds)*o.period) })
	until := time.Now().Add(time.Duration(o.rounds) * o.period)
	walks := make([][]walk, o.steppers)
	for i := range walks {
		crowd.Go(func() error {
			err := fleettest.Sleep(ctx, time.Duration(i)*steppersArrive/time.Duration(o.steppers))
			walks[i] = engineers[o.users+i].keepStepping(ctx, o.think, until)
			return err
		})
	}
	if o.stopEvery > 0 {
		crowd.Go(func() error {
			r.stops = engineers[o.users+o.steppers].keepStopping(ctx, o.stopEvery, until)
			return nil
		})
	}
	attempts := make([]attempt, o.users*o.rounds)
	for i, start := 0, time.Now(); i < len(attempts); i++ {
		if fleettest.Sleep(ctx, time.Until(start.Add(time.Duration(i)*o.period/time.Duration(o.users)))) != nil {
			break
		}
		r.attempts = attempts[:i+1]
		crowd.Go(func() error {
			attempts[i] = engineers[i%o.users].takeSnapshot(ctx, o.stepsOf(i))
			return nil
		})
	}
	errFault := crowd.Wait()
	_, errJobs := fleet.Until(ctx, func(s api.Status) bool { return len(s.Jobs) == 0 })
	after, err := insist(closing, api.GetStatus, fleet.Admin, api.None{})
	r.ended, r.costs, r.walks = fleettest.Now(), after.Costs, slices.Concat(walks...)
	stopWatching()
	r.trouble = errors.Join(errFault, errJobs, err, r.clearWatchers(closing, fleet, watchers), r.explainAbsent(closing, fleet))
	if ctx.Err() != nil {
		r.trouble = errors.Join(errors.New("it was interrupted"), r.trouble)
		return r, nil
	}
	r.trouble = errors.Join(r.trouble, o.killHostOfHits(ctx, fleet, after), r.readAgain(ctx, fleet))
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

// prepare hires the engineers: those who take snapshots, those who step, and one who stops the fleet.
// It takes one snapshot so that every build has been read.
func (o options) prepare(ctx context.Context, fleet *stage.Stage) (engineers []engineer, _ error) {
	for i := range o.users + o.steppers + 1 {
		hired, err := o.hire(ctx, fleet, fmt.Sprint("user", i))
		if err != nil {
			return nil, err
		}
		engineers = append(engineers, hired)
	}
	time.Sleep(settleTime)
	if o.isControl {
		return nil, nil
	}
	first := engineers[0].takeSnapshot(ctx, 0)
	if first.read == 0 {
		return nil, fmt.Errorf("the first snapshot: %w", first.flaw)
	}
	return engineers, nil
}
