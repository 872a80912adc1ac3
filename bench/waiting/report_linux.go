package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"lull.example/lull/internal/fleettest"
)

// A span is one phase of one round.
type span struct {
	phase        string
	began, ended fleettest.Moment
	cpu          float64 // of lull's daemons, in seconds
}

func (r *run) enter(ctx context.Context, p phase) error {
	err := p.begin(r, ctx)
	if err != nil {
		return err
	}
	before, err := r.stage.DaemonsCPU(ctx)
	if err != nil {
		return err
	}
	s := span{phase: p.name, began: fleettest.Now()}
	slept := fleettest.Sleep(ctx, r.length)
	s.ended = fleettest.Now()
	after, err := r.stage.DaemonsCPU(ctx)
	for kind := range after {
		s.cpu += after[kind] - before[kind]
	}
	r.spans = append(r.spans, s)
	return errors.Join(slept, err)
}

// report ends the fleet, and prints what the services' own record has for each phase.
func (r *run) report(ctx context.Context, out io.Writer) error {
	breaks := fleettest.SpreadOf(r.breaks)
	fmt.Fprintf(out, "break --mine: median %.1f, worst %.0f ms; lull send to its stop: %d ms\n", breaks.Median, breaks.Max, r.toStop.Milliseconds())
	if r.stage.IsRemote() {
		return r.logPhases()
	}
	whole, err := r.stage.Judge(ctx, r.spans[0].began, fleettest.Now())
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "worst skew: %.1f ms\n", whole.WorstSkew)
	var names []string
	for _, p := range phases {
		names = append(names, p.name)
	}
	return r.table(ctx, out, names...)
}

// table has a row for all the spans of each phase.
func (r *run) table(ctx context.Context, out io.Writer, phases ...string) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\tseconds\tclock rate\trequests/s\tCPU ms/s\tworst skew\tincidents")
	for _, name := range phases {
		var seconds, count, rate, requests, cpu, skew float64
		incidents := map[string]int{}
		for _, s := range r.spans {
			if s.phase != name {
				continue
			}
			v, err := r.stage.Fernhill.Check(ctx, fmt.Sprint("--since=", s.began), fmt.Sprint("--until=", s.ended))
			if err != nil {
				return err
			}
			count, rate, requests, cpu, skew = count+1, rate+v.OverallRate, requests+v.RequestRate, cpu+s.cpu, max(skew, v.WorstSkew)
			seconds += time.Duration(s.ended - s.began).Seconds()
			for kind, number := range v.Incidents {
				if number > 0 {
					incidents[kind] += number
				}
			}
		}
		fmt.Fprintf(w, "%s\t%.0f\t%.3f\t%.0f\t%.0f\t%.1f\t%v\n", name, seconds, rate/count, requests/count, 1000*cpu/seconds, skew, incidents)
	}
	return w.Flush()
}

func (r *run) logPhases() (err error) {
	for _, s := range r.spans {
		err = errors.Join(err, r.stage.LogPhase(s.phase, s.began, s.ended))
	}
	return err
}
