package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// settleTime lets the clock and the daemons get over what came before.
const settleTime = 3 * time.Second

// A result covers the time from the first `break` until the last snapshot is stored.
type result struct {
	began, ended fleettest.Moment
	attempts     []attempt
	stored       map[string]api.Snapshot // by hit
	lost         float64                 // seconds of the fleet's time
	cpu          map[string]float64      // seconds, by kind of daemon
}

func (o options) measure(ctx context.Context, fleet *stage.Stage) (*result, error) {
	engineers, err := o.prepare(ctx, fleet)
	if err != nil {
		return nil, err
	}
	before, err := readMeters(ctx, fleet)
	if err != nil {
		return nil, err
	}
	r := &result{began: fleettest.Now(), attempts: make([]attempt, o.users*o.rounds), stored: map[string]api.Snapshot{}}
	var crowd sync.WaitGroup
	for i, start := 0, time.Now(); i < len(r.attempts) && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * o.period / time.Duration(o.users))))
		if o.loseHost && i == len(r.attempts)/4 {
			fleet.Network.Cut(fleet.Hosts[o.Hosts].Name)
		}
		crowd.Go(func() { r.attempts[i] = engineers[i%o.users].takeSnapshot(ctx) })
	}
	crowd.Wait()
	if _, err := fleet.Until(ctx, func(s api.Status) bool { return len(s.Jobs) == 0 }); err != nil {
		return nil, err
	}
	after, err := readMeters(ctx, fleet)
	if err != nil {
		return nil, err
	}
	r.ended, r.lost, r.cpu = fleettest.Now(), after.lag-before.lag, after.cpu
	for kind, seconds := range before.cpu {
		r.cpu[kind] -= seconds
	}
	list, err := api.GetSnapshots.Call(ctx, fleet.Admin, api.None{})
	for _, s := range list.Snapshots {
		r.stored[s.Hit.ID] = s
	}
	return r, errors.Join(err, fleettest.Sleep(ctx, time.Second)) // so that the services' record reaches past the end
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
	first := engineers[0].takeSnapshot(ctx)
	if first.read == 0 {
		return nil, fmt.Errorf("the first snapshot: %w", first.flaw)
	}
	return engineers, fleettest.Sleep(ctx, settleTime)
}

type meters struct {
	lag float64
	cpu map[string]float64
}

func readMeters(ctx context.Context, fleet *stage.Stage) (meters, error) {
	status, err := fleet.Status(ctx)
	if err != nil {
		return meters{}, err
	}
	cpu, err := fleet.DaemonsCPU(ctx)
	return meters{status.Clock.LagSeconds, cpu}, err
}

// print has no verdict for a fleet on other machines.
func (r *result) print(out io.Writer, verdict *fleettest.Verdict) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	count, flaws := float64(len(r.attempts)), map[string]int{}
	var whole int
	var bytes int64
	for _, a := range r.attempts {
		stored, isStored := r.stored[a.hit]
		bytes += stored.Bytes
		switch {
		case a.flaw != nil:
			flaws[a.flaw.Error()]++
		case !isStored || stored.Hit.Note != "":
			flaws[cmp.Or(stored.Hit.Note, "it was read, but not stored")]++
		default:
			whole++
		}
	}
	fmt.Fprintf(w, "whole and stored\t%d of %d\n", whole, len(r.attempts))
	for _, flaw := range slices.Sorted(maps.Keys(flaws)) {
		fmt.Fprintf(w, "  not whole\t%d: %.200s\n", flaws[flaw], flaw)
	}
	spread := func(name string, of func(attempt) time.Duration) {
		var values []float64
		for _, a := range r.attempts {
			if of(a) > 0 {
				values = append(values, of(a).Seconds()*1000)
			}
		}
		s := fleettest.SpreadOf(values)
		fmt.Fprintf(w, "%s\tmedian %.0f, p99 %.0f ms\n", name, s.Median, s.P99)
	}
	spread("break until armed", func(a attempt) time.Duration { return a.armed })
	spread("break until listed", func(a attempt) time.Duration { return a.listed })
	spread("break until its stack is read", func(a attempt) time.Duration { return a.read })
	spread("print", func(a attempt) time.Duration { return a.printing })
	spread("the fleet was held", func(a attempt) time.Duration {
		return time.Duration(r.stored[a.hit].HeldMS * float64(time.Millisecond))
	})
	fmt.Fprintf(w, "disk for a snapshot\t%.1f MB\n", float64(bytes)/1e6/count)
	if verdict == nil {
		return
	}
	took := r.ended.Sub(r.began).Seconds()
	rate := 1 - r.lost/took
	fmt.Fprintf(w, "clock rate\t%.2f over %.0f s, with %.0f requests a real second outside pauses\n", rate, took, verdict.RequestRate)
	fmt.Fprintf(w, "CPU for a snapshot\t%.0f ms: agents %.0f, readers %.0f, coordinator %.0f\n",
		1000*(r.cpu["agents"]+r.cpu["readers"]+r.cpu["coordinator"])/count, 1000*r.cpu["agents"]/count, 1000*r.cpu["readers"]/count, 1000*r.cpu["coordinator"]/count)
	fmt.Fprintf(w, "checker\tclean: %v; worst skew %.1f ms; largest jump %.1f ms, and gap away from pauses %.1f ms %.300q\n",
		verdict.Clean, verdict.WorstSkew, verdict.Jumps.Max, verdict.OtherGaps.Max, verdict.Problems)
}
