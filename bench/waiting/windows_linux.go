package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// windowsInBlock are opened one after another. A control of half their time follows, so that both meet the same weather.
const windowsInBlock = 25

// openWindows engages and lifts the horizon so many times under load. Each window is a stop that is set and cleared, and every fifth is hit.
func (r *run) openWindows(ctx context.Context, count int, out io.Writer) error {
	for opened := 0; opened < count; {
		block := span{phase: "windows", began: fleettest.Now()}
		for end := min(count, opened+windowsInBlock); opened < end; opened++ {
			if err := r.openWindow(ctx, opened); err != nil {
				return fmt.Errorf("window %d: %w", opened, err)
			}
		}
		block.ended = fleettest.Now()
		if err := fleettest.Sleep(ctx, time.Duration(block.ended-block.began)/2); err != nil {
			return err
		}
		r.spans = append(r.spans, block, span{phase: "control", began: block.ended, ended: fleettest.Now()})
	}
	whole, err := r.stage.Judge(ctx, r.spans[0].began, fleettest.Now())
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%d windows, with a worst skew of %.1f ms\n", count, whole.WorstSkew)
	return r.table(ctx, out, "windows", "control")
}

func (r *run) openWindow(ctx context.Context, number int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	engineer := number % engineers
	set, err := api.Break.Call(ctx, r.engineers[engineer], api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true})
	if err != nil || set.Warning != "" {
		return cmp.Or(err, errors.New(set.Warning))
	}
	if number%5 == 0 {
		if err := r.stopAt(ctx, engineer); err != nil {
			return err
		}
	}
	if _, err := api.Clear.Call(ctx, r.engineers[engineer], api.ClearRequest{All: true}); err != nil {
		return err
	}
	_, err = r.stage.Until(ctx, func(s api.Status) bool { return !s.Clock.Engaged && s.Clock.Rate >= 1 })
	return cmp.Or(err, fleettest.Sleep(ctx, liftTime))
}

// liftTime is how long a near fleet takes to lift the horizon.
const liftTime = 700 * time.Millisecond
