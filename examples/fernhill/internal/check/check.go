// Package check judges a run of Fernhill from its record alone.
package check

import (
	"errors"
	"fmt"
	"math"
	"time"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/record"
)

// ErrNotSteady means that the record ends before start-up did.
var ErrNotSteady = errors.New("the fleet has not finished starting, so there is nothing to check")

// Options narrow or tighten a check.
type Options struct {
	Since, Until     int64 // if not 0, look only between these moments
	MaxSkew, MaxJump time.Duration
	Processes        bool // list each process's part in each pause
}

// A window is a stretch of real time.
type window struct{ from, to int64 }

func (w window) contains(real int64) bool { return w.from <= real && real <= w.to }

// Run checks the records. It rewrites their real times to one time line.
func Run(processes []*record.Process, o Options) (*Report, error) {
	return newTimeline(processes).check(o)
}

// A timeline is the records, with their real times rewritten to the reference machine's.
type timeline struct {
	processes   []*record.Process
	surveyError Millis
	unsurveyed  int
}

func newTimeline(processes []*record.Process) timeline {
	surveyError, unsurveyed := align(processes)
	return timeline{processes, surveyError, unsurveyed}
}

// check changes nothing, so several can run at once.
func (t timeline) check(o Options) (*Report, error) {
	processes := t.processes
	r := &Report{
		Problems: []string{}, Pauses: []Pause{}, Joiners: []Join{}, Leaders: map[string]string{}, HostGaps: map[string]HostGaps{},
		SurveyError: t.surveyError, Unsurveyed: t.unsurveyed,
	}
	w, err := steadyWindow(processes)
	if err != nil {
		return nil, err
	}
	w.from = max(w.from, o.Since)
	if o.Until != 0 {
		w.to = min(w.to, o.Until)
	}
	if w.to <= w.from {
		return nil, errors.New("the record has no steady running in the time asked for")
	}
	r.From, r.To = w.from, w.to

	r.measureClocks(processes, w, o.Processes)
	r.countWork(processes, w)
	r.countIncidents(processes, w)
	r.checkWrites(processes)
	if r.WorstSkew > millis(int64(o.MaxSkew)) {
		r.problem("clocks differed by %v, over the limit of %v", r.WorstSkew, o.MaxSkew)
	}
	if r.Jumps.Count > 0 && r.Jumps.Max > millis(int64(o.MaxJump)) {
		g := r.worstJump
		r.problem("a clock jumped by %v across a pause, over the limit of %v; in %s, which took no sample from %v to %v of %v",
			g.jump, o.MaxJump, g.process.Name, rounded(g.before.Real-w.from), rounded(g.after.Real-w.from), rounded(w.to-w.from))
	}
	r.Clean = len(r.Problems) == 0
	return r, nil
}

func (r *Report) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

// Steady reports whether start-up is over.
func Steady(processes []*record.Process) bool {
	_, err := steadyWindow(processes)
	return err == nil
}

// steadyWindow runs from when the first load generators were all steady, and the first members' caches full,
// until shut-down began.
func steadyWindow(processes []*record.Process) (window, error) {
	firstSteady := int64(math.MaxInt64)
	for _, p := range processes {
		if steady, ok := p.Reached(record.Steady); ok {
			firstSteady = min(firstSteady, steady)
		}
	}
	if firstSteady == math.MaxInt64 {
		return window{}, ErrNotSteady
	}
	w := window{to: shutdown(processes)}
	for _, p := range processes {
		awaited := record.Steady
		if _, fills := p.Reached(record.Filling); fills {
			awaited = record.Filled
		} else if p.Group != catalog.Load {
			continue
		}
		if p.Began < firstSteady {
			ready, ok := p.Reached(awaited)
			if !ok {
				return window{}, ErrNotSteady
			}
			w.from = max(w.from, ready)
		}
	}
	return w, nil
}

// shutdown returns when the first process was asked to stop, among those that
// were asked near the end of the load. In a running fleet it is the end of the record.
func shutdown(processes []*record.Process) int64 {
	const shutdownTakes = int64(5 * time.Second)
	var end int64
	for _, p := range processes {
		if n := len(p.Entries); n > 0 && p.Group == catalog.Load {
			end = max(end, p.Entries[n-1].Real)
		}
	}
	began, loadStopped := end, false
	for _, p := range processes {
		if stop, ok := p.Reached(record.Stopping); ok && stop > end-shutdownTakes {
			began, loadStopped = min(began, stop), loadStopped || p.Group == catalog.Load
		}
	}
	if !loadStopped {
		return end
	}
	return began
}

func (r *Report) countWork(processes []*record.Process, w window) {
	hosts := map[string]bool{}
	ledSince := map[string]int64{}
	var calls, depth int64
	for _, p := range processes {
		hosts[p.Host] = true
		first, last := countsAt(p, w.from), countsAt(p, w.to)
		calls += last.Calls - first.Calls
		depth += last.Depth - first.Depth
		r.Requests += last.Requests - first.Requests
		for _, e := range p.Entries {
			if e.Phase == record.Leading && e.Real > ledSince[p.Group] {
				ledSince[p.Group], r.Leaders[p.Group] = e.Real, p.Host
			}
		}
	}
	r.Processes, r.Hosts = len(processes), len(hosts)
	seconds := time.Duration(w.to - w.from - r.paused()).Seconds()
	r.RequestRate, r.CallRate = float64(r.Requests)/seconds, float64(calls)/seconds
	if r.Requests == 0 {
		r.problem("no request was answered")
		return
	}
	r.MeanDepth = float64(depth) / float64(r.Requests)
}

// countsAt interpolates a process's totals.
func countsAt(p *record.Process, real int64) record.Counts {
	before := record.Entry{Real: p.Began, Counts: &record.Counts{}}
	for _, e := range p.Entries {
		if e.Counts == nil {
			continue
		}
		if e.Real > real {
			share := float64(max(0, real-before.Real)) / float64(max(1, e.Real-before.Real))
			between := func(a, b int64) int64 { return a + int64(share*float64(b-a)) }
			return record.Counts{
				Calls:    between(before.Counts.Calls, e.Counts.Calls),
				Requests: between(before.Counts.Requests, e.Counts.Requests),
				Depth:    between(before.Counts.Depth, e.Counts.Depth),
			}
		}
		before = e
	}
	return *before.Counts
}

func (r *Report) countIncidents(processes []*record.Process, w window) {
	r.Incidents = map[record.Kind]int{}
	for _, i := range incidentNames {
		count, first, detail := 0, int64(math.MaxInt64), ""
		for _, p := range processes {
			for _, e := range p.Entries {
				// Nothing excuses a clock that goes back, not even start-up.
				if e.Incident == nil || e.Incident.Kind != i.kind || (!w.contains(e.Real) && i.kind != record.Backward) {
					continue
				}
				count += e.Incident.Count
				if e.Real < first {
					first, detail = e.Real, fmt.Sprintf("in %s at %v: %s", p.Name, rounded(e.Real-w.from), e.Incident.Detail)
				}
			}
		}
		if r.Incidents[i.kind] = count; count > 0 {
			r.problem("%s: %d; the first %s%s", i.name, count, detail, stillnessBefore(processes, first))
		}
	}
}
