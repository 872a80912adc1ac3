package check

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"lull.example/fernhill/internal/record"
)

// smallJump is a jump that needs no excuse, however quiet its host is.
const smallJump Millis = 5

// A Phase is a named stretch of a run, which is judged by itself.
type Phase struct {
	Name         string
	Since, Until int64
	Report       *Report // set by Check
}

// Phases are the timed parts of one run.
type Phases []Phase

// ParsePhases reads lines of the form "SINCE UNTIL NAME". A name may have spaces.
func ParsePhases(text string) (Phases, error) {
	var phases Phases
	for line := range strings.Lines(text) {
		var p Phase
		_, err := fmt.Sscan(line, &p.Since, &p.Until, &p.Name)
		if err != nil {
			return nil, fmt.Errorf("line %d needs two moments and a name: %w", len(phases)+1, err)
		}
		p.Name = strings.Join(strings.Fields(line)[2:], " ")
		phases = append(phases, p)
	}
	return phases, nil
}

// Check gives each phase its report. A phase that the record does not cover gets that as its problem.
func (phases Phases) Check(processes []*record.Process, o Options) {
	timeline := newTimeline(processes)
	var checks sync.WaitGroup
	running := make(chan struct{}, runtime.GOMAXPROCS(0)) // each check needs much memory
	for i := range phases {
		p, o := &phases[i], o
		o.Since, o.Until = p.Since, p.Until
		running <- struct{}{}
		checks.Go(func() {
			defer func() { <-running }()
			var err error
			p.Report, err = timeline.check(o)
			if err != nil {
				p.Report = &Report{Problems: []string{err.Error()}}
			}
		})
	}
	checks.Wait()
}

// Clean reports whether every checked phase was clean.
func (phases Phases) Clean() bool {
	return !slices.ContainsFunc(phases, func(p Phase) bool { return !p.Report.Clean })
}

// Print writes a row for each checked phase, and then their problems.
func (phases Phases) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, "phase\tseconds\tclock rate\trequests a real second\taborts\telections\tdeadlines\tskew\tpauses\tjumps: p99, worst\tgaps elsewhere: count, p99, worst\thosts that jumped beyond their gaps")
	for _, p := range phases {
		r := p.Report
		seconds := time.Duration(r.To - r.From).Seconds()
		if seconds == 0 {
			continue
		}
		fmt.Fprintf(w, "%s\t%.0f\t%.3f\t%.0f\t%d\t%d\t%d\t%.1f\t%d\t%.1f, %.1f\t%d, %.1f, %.1f\t%d\n",
			p.Name, seconds, r.OverallRate, float64(r.Requests)/seconds,
			r.Incidents[record.Abort], r.Incidents[record.Election], r.Incidents[record.Deadline], r.WorstSkew, len(r.Pauses),
			r.Jumps.P99, r.Jumps.Max, r.OtherGaps.Count, r.OtherGaps.P99, r.OtherGaps.Max, r.hostsThatJumped())
	}
	for _, p := range phases {
		for _, problem := range p.Report.Problems {
			fmt.Fprintf(w, "FAILED: %s: %s\n", p.Name, problem)
		}
	}
}

// hostsThatJumped counts the hosts with a jump that an ordinary wait for a core there does not explain.
func (r *Report) hostsThatJumped() (count int) {
	for _, host := range r.HostGaps {
		if host.Jump > max(smallJump, host.Elsewhere) {
			count++
		}
	}
	return count
}
