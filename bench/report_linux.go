package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"lull.example/lull/internal/fleettest"
)

type report struct {
	Stops      *stopFigures `json:"stops,omitempty"`
	Throughput *throughput  `json:"throughput,omitempty"`
}

// stopFigures join the client's timings with the services' record.
type stopFigures struct {
	Count          int               `json:"count"`
	Unseen         int               `json:"unseen"` // stops at which the record shows no pause of the whole fleet
	Slow           string            `json:"slow,omitempty"`
	SlowHosts      []string          `json:"slow_hosts,omitempty"`
	Services       int               `json:"fewest_services_in_a_stack"`
	Arming         float64           `json:"arming_ms"`
	ArmedRate      float64           `json:"clock_rate_while_armed"`
	HeldSkew       fleettest.Spread  `json:"held_skew"`
	HeldSkewAtMost fleettest.Spread  `json:"held_skew_at_most"`
	HitToLastStop  fleettest.Spread  `json:"hit_to_last_stop"`
	HitToStack     fleettest.Spread  `json:"hit_to_stack"`
	StackAlone     fleettest.Spread  `json:"stack_alone"`
	ToRunning      fleettest.Spread  `json:"continue_to_all_running"`
	Verdict        fleettest.Verdict `json:"checker"`
}

// judge runs the checker, and finds each of the session's stops in its report.
// A hit stops its own host at once, so that host's last clock sample dates it.
func judge(ctx context.Context, fernhill fleettest.Fernhill, s session, flags ...string) (*stopFigures, error) {
	check := func(since, until fleettest.Moment) (fleettest.Verdict, error) {
		return fernhill.Check(ctx, append(flags, fmt.Sprint("--since=", since), fmt.Sprint("--until=", until))...)
	}
	armed, err := check(s.Armed+(s.Steady-s.Armed)/2, s.Steady)
	if err != nil {
		return nil, err
	}
	f := &stopFigures{Count: len(s.Stops), Arming: millis(s.Armed.Sub(s.Began)), ArmedRate: armed.OverallRate}
	if f.Verdict, err = check(s.Began, 0); err != nil {
		return nil, err
	}
	var skews, skewBounds, toLastStop, toStack, stackAlone, toRunning []float64
	for i, stop := range s.Stops {
		if i == 0 || stop.Services < f.Services {
			f.Services = stop.Services
		}
		stackAlone = append(stackAlone, millis(stop.Stacked.Sub(stop.Reported)))
		pause, paused := f.Verdict.PauseAt(stop.Stacked)
		hit, dated := pause.HostsStopped[stop.Host]
		if !paused || !dated {
			f.Unseen++
			continue
		}
		skews, skewBounds = append(skews, pause.HeldSkew), append(skewBounds, pause.HeldSkewAtMost)
		toLastStop = append(toLastStop, millis(pause.LastStop.Sub(hit)))
		toStack = append(toStack, millis(stop.Stacked.Sub(hit)))
		toRunning = append(toRunning, millis(pause.LastResume.Sub(stop.Continued)))
	}
	f.HeldSkew, f.HeldSkewAtMost = fleettest.SpreadOf(skews), fleettest.SpreadOf(skewBounds)
	f.HitToLastStop, f.HitToStack = fleettest.SpreadOf(toLastStop), fleettest.SpreadOf(toStack)
	f.StackAlone, f.ToRunning = fleettest.SpreadOf(stackAlone), fleettest.SpreadOf(toRunning)
	f.Verdict.Pauses = nil
	return f, nil
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (r *report) print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	if r.Stops != nil {
		r.Stops.print(w)
	}
	if r.Throughput != nil {
		r.Throughput.print(w)
	}
}

func (f *stopFigures) print(w io.Writer) {
	v := f.Verdict
	fmt.Fprintf(w, "Fernhill\t%d processes on %d hosts, %d stops\n", v.Processes, v.Hosts, f.Count)
	if f.Slow != "" {
		fmt.Fprintf(w, "slow hosts\t%s: %s\n", strings.Join(f.SlowHosts, " "), f.Slow)
	}
	if v.SurveyError > 0 {
		fmt.Fprintf(w, "real time across machines\twithin %.2f ms\n", v.SurveyError)
	}
	fmt.Fprintf(w, "worst skew\t%.2f ms\n", v.WorstSkew)
	if v.ResumeSkew != nil {
		fmt.Fprintf(w, "skew 1 s after a resume\t%.2f ms\n", *v.ResumeSkew)
	}
	for _, row := range []struct {
		name string
		fleettest.Spread
	}{
		{"skew of held clocks, at least", f.HeldSkew},
		{"skew of held clocks, at most", f.HeldSkewAtMost},
		{"hit to last stop", f.HitToLastStop},
		{"hit to full stack", f.HitToStack},
		{"`lull stack --locals` alone", f.StackAlone},
		{"continue to all running", f.ToRunning},
		{"jumps at pauses", v.Jumps},
		{"jumps since the hold", v.SinceHold},
		{"gaps just after a resume", v.WakeGaps},
		{"scheduling gaps elsewhere", v.OtherGaps},
	} {
		fmt.Fprintf(w, "%s\tmedian %.2f, p99 %.2f, worst %.2f ms (of %d)\n", row.name, row.Median, row.P99, row.Max, row.Count)
	}
	if f.Unseen > 0 {
		fmt.Fprintf(w, "stops with no full pause in the record\t%d\n", f.Unseen)
	}
	fmt.Fprintf(w, "fewest services in a stack\t%d\n", f.Services)
	fmt.Fprintf(w, "first breakpoint armed in\t%.0f ms\n", f.Arming)
	fmt.Fprintf(w, "clock rate while armed\t%.2f\n", f.ArmedRate)
	if v.Clean {
		fmt.Fprintf(w, "checker\tclean (%d writes read back)\n", v.ReadBack)
	}
	for _, problem := range v.Problems {
		fmt.Fprintf(w, "checker\tFAILED: %s\n", problem)
	}
}
