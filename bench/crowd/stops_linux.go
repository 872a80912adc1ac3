package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const (
	// stopLimit is how long an engineer waits for a live stop.
	stopLimit = 30 * time.Second
	// stopLength is how long she looks at it.
	stopLength = 2 * time.Second
)

// A liveStop's times count from `break`, and are zero for what never happened.
type liveStop struct {
	armed, shown, read time.Duration
	held               time.Duration // from when it was shown until `continue` was sent
	flaw               error
}

// setWaitingStops sets stops that no request meets. It returns their IDs.
func (o options) setWaitingStops(ctx context.Context, engineers []engineer) (ids []int, _ error) {
	for i := range o.waiting {
		spec := api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Condition: fmt.Sprint("parcel.Lane == ", -1-i)}
		breakpoint, err := insist(ctx, api.Break, engineers[i%len(engineers)].lull, spec)
		if err != nil {
			return ids, fmt.Errorf("setting a stop that waits: %w", err)
		}
		ids = append(ids, breakpoint.ID)
	}
	return ids, nil
}

// keepStopping stops the fleet in the middle of each period, until a time.
func (e engineer) keepStopping(ctx context.Context, period time.Duration, until time.Time) (stops []liveStop) {
	for next := time.Now().Add(period / 2); next.Before(until) && fleettest.Sleep(ctx, time.Until(next)) == nil; next = next.Add(period) {
		var s liveStop
		s.flaw = e.stopOnce(ctx, &s, firstOrder-1-len(stops))
		stops = append(stops, s)
	}
	return stops
}

func (e engineer) stopOnce(ctx context.Context, s *liveStop, order int) (err error) {
	began := time.Now()
	waiting, cancel := context.WithTimeout(ctx, stopLimit)
	defer cancel()
	spec := api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Condition: fmt.Sprint("parcel.Order == ", order)}
	breakpoint, err := insist(waiting, api.Break, e.lull, spec)
	if err != nil {
		return err
	}
	s.armed = time.Since(began)
	defer func() {
		_, errClear := insist(ctx, api.Clear, e.lull, api.ClearRequest{ID: breakpoint.ID})
		err = errors.Join(err, errClear)
	}()
	go func() { _ = e.fleet.SendFreight(ctx, e.name, order) }() // if it fails, no stop comes
	stack, err := e.awaitStop(waiting, s, began, breakpoint.ID)
	if err != nil {
		return fmt.Errorf("no stop was read: %w", err)
	}
	errSleep := fleettest.Sleep(ctx, stopLength)
	s.held = time.Since(began) - s.shown
	_, err = insist(ctx, api.Continue, e.lull, api.ContinueRequest{})
	return errors.Join(errSleep, err, stage.CheckFreightStack(stack.Frames))
}

func (e engineer) awaitStop(ctx context.Context, s *liveStop, began time.Time, breakpoint int) (api.Stack, error) {
	var state api.FleetState
	for state.State != api.Paused || state.Hit == nil || state.Hit.Breakpoint != breakpoint {
		var err error
		state, err = insist(ctx, api.Watch, e.lull, api.WatchRequest{After: state.Version})
		if err != nil {
			return api.Stack{}, err
		}
	}
	s.shown = time.Since(began)
	stack, err := insist(ctx, api.GetStack, e.lull, api.StackRequest{Stop: state.Stop, Detail: api.Detail{Locals: true}})
	if err == nil {
		s.read = time.Since(began)
	}
	return stack, err
}
