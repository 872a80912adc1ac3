// Package check judges a run's record against lull's promises. It sees only the record.
package check

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/verify/record"
)

// The limits that lull promises, with its default settings.
const (
	PromisedJump    = 5 * time.Millisecond
	PromisedSkew    = 15 * time.Millisecond
	PromisedWait    = 50 * time.Millisecond // a thread that waits can silence its process, and this is a leader's lease
	promisedResume  = 10 * time.Second
	promisedContext = 64
)

const (
	// slack covers the disagreement of different machines' real clocks.
	slack = 150 * time.Millisecond
	// recovery is how long after a fault's end the fleet may still be recovering from it.
	recovery = 10 * time.Second
	// shownViolations is how many a report prints for each promise.
	shownViolations = 6
)

// Options adapt the checks to a run.
type Options struct {
	Control          bool // the run had no lull: skip what only lull's answers can show
	Jump, Skew, Wait time.Duration
}

// A Result is one promise's outcome.
type Result struct {
	Name       string
	Checked    int // how many observations were judged
	Summary    string
	Violations []string
}

// A Report is a run's outcome.
type Report struct {
	Summary string
	Results []Result
}

// Broken names the results that have violations.
func (r Report) Broken() (names []string) {
	for _, result := range r.Results {
		if len(result.Violations) > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

func (r Report) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, r.Summary)
	for _, result := range r.Results {
		verdict := "ok"
		if n := len(result.Violations); n > 0 {
			verdict = fmt.Sprintf("%d BROKEN", n)
		} else if result.Checked == 0 {
			verdict = "untried"
		}
		fmt.Fprintf(&text, "%-12s %-10s %7d checked  %s\n", result.Name, verdict, result.Checked, result.Summary)
		for _, violation := range result.Violations[:min(len(result.Violations), shownViolations)] {
			fmt.Fprintln(&text, "    ", violation)
		}
	}
	return text.String()
}

// A run is a record with what several checks need from it.
type run struct {
	Options
	events     []record.Event
	wide       bool
	begin, end record.Time
	rest       record.Time
	faults     []record.Event
	commands   []record.Event
	stalls     []record.Event
	reference  []record.Event          // a cache for fleetTime
	starts     map[string]record.Event // each process's first, by name
	passes     map[passKey]*pass
}

// A finding collects one check's result.
type finding struct {
	Result
	run *run
}

// violate notes a violation, with its time in the run and the latest fault before it.
func (f *finding) violate(at record.Time, format string, args ...any) {
	when := fmt.Sprintf("%.3fs", at.Sub(f.run.begin).Seconds())
	for _, fault := range slices.Backward(f.run.faults) {
		if fault.At <= at {
			when += fmt.Sprintf(" (%s +%.1fs)", fault.Fault, at.Sub(fault.At).Seconds())
			break
		}
	}
	f.Violations = append(f.Violations, when+": "+fmt.Sprintf(format, args...))
}

type promise struct {
	name     string
	needLull bool
	check    func(*run, *finding)
}

var checks = []promise{
	{"backward", false, (*run).checkBackward},
	{"jumps", false, (*run).checkJumps},
	{"frozen", false, (*run).checkFrozen},
	{"skew", true, (*run).checkSkew},
	{"stopped", true, (*run).checkStopped},
	{"resume", true, (*run).checkResume},
	{"held", true, (*run).checkHeld},
	{"released", true, (*run).checkReleased},
	{"mid-pause", true, (*run).checkMidPause},
	{"joined", true, (*run).checkJoined},
	{"full-rate", true, (*run).checkFullRate},
	{"hits", true, (*run).checkHits},
	{"hit-count", true, (*run).checkHitCounts},
	{"times", true, (*run).checkTimes},
	{"windows", true, (*run).checkWindows},
	{"unread", true, (*run).checkUnread},
	{"armed", true, (*run).checkArmed},
	{"hits-kept", true, (*run).checkHitsKept},
	{"breakpoints", true, (*run).checkBreakpoints},
	{"stacks", true, (*run).checkStacks},
	{"recordings", true, (*run).checkRecordings},
	{"kept", true, (*run).checkKept},
	{"steps", true, (*run).checkSteps},
	{"late", true, (*run).checkLateContinues},
	{"revoked", true, (*run).checkRevoked},
	{"commands", true, (*run).checkCommands},
	{"context", true, (*run).checkContext},
	{"elections", false, (*run).checkElections},
	{"aborts", false, (*run).checkAborts},
	{"survival", false, (*run).checkSurvival},
	{"history", false, (*run).checkHistory},
}

// wideChecks need a wide layout.
var wideChecks = []promise{
	{"bursts", true, (*run).checkBursts},
	{"links", true, (*run).checkLinks},
	{"gated", true, (*run).checkGated},
	{"requests", true, (*run).checkRequests},
	{"skew-failing", true, (*run).checkSkewInFailures},
}

// Check judges events, which are in order of time.
func Check(events []record.Event, options Options) (Report, error) {
	r := &run{Options: options, events: events, starts: map[string]record.Event{}, passes: map[passKey]*pass{}}
	hosts := map[string]bool{}
	var faults []string
	promises := checks
	for _, e := range events {
		switch {
		case e.Milestone == record.Begin:
			r.begin = e.At
		case e.Milestone == record.Wide:
			r.wide, promises = true, slices.Concat(checks, wideChecks)
		case e.Milestone == record.Rest:
			r.rest = e.At
		case e.Milestone == record.End:
			r.end = e.At
		case e.Fault != nil:
			r.faults, faults = append(r.faults, e), append(faults, e.Fault.String())
		case e.Command != nil:
			r.commands = append(r.commands, e)
		case e.Stall != nil:
			r.stalls = append(r.stalls, e)
		case e.Pass != nil:
			r.addPass(e)
		case e.Start != nil && e.Group != "" && r.starts[e.Process].Start == nil:
			r.starts[e.Process], hosts[e.Host] = e, true
		}
	}
	if r.begin == 0 || r.end == 0 {
		return Report{}, errors.New("the record has no beginning or no end; copy the driver's file too, once it has finished")
	}
	report := Report{Summary: fmt.Sprintf("%d hosts, %d processes, %v, %d faults: %s",
		len(hosts), len(r.starts), r.end.Sub(r.begin).Round(time.Second), len(faults), strings.Join(faults, " ")) + r.aims()}
	for _, c := range promises {
		if !c.needLull || !r.Control {
			f := finding{Result{Name: c.name}, r}
			c.check(r, &f)
			report.Results = append(report.Results, f.Result)
		}
	}
	return report, nil
}

func (r *run) judged(at record.Time) bool { return r.begin <= at && at <= r.end }

// struck reports whether a fault of some kind, or the recovery from it, overlaps a span.
func (r *run) struck(from, to record.Time, kind func(*record.Fault) bool) bool {
	return slices.ContainsFunc(r.faults, func(e record.Event) bool { return kind(e.Fault) && overlaps(e, from, to) })
}

func overlaps(fault record.Event, from, to record.Time) bool {
	return fault.At.Add(-slack) <= to && from <= fault.At.Add(fault.Fault.For+recovery)
}

// isInForce is overlaps without the recovery.
func isInForce(fault record.Event, from, to record.Time) bool {
	return fault.At.Add(-slack) <= to && from <= fault.At.Add(fault.Fault.For+slack)
}

// strikesLeader matches the failures of the coordinator that leads, and those of its disk or its links.
func strikesLeader(f *record.Fault) bool {
	return f.Effect == record.Coordinator || failure(f) && strings.Contains(f.Name, "coordinator")
}

// strikesHost matches the failures of a host, its agent or its links. A follower's fault names a host that it does not touch.
func strikesHost(f *record.Fault, host string) bool {
	return failure(f) && !strings.Contains(f.Name, "follower") && slices.Contains(f.Hosts, host)
}

func anyFault(*record.Fault) bool { return true }

func failure(f *record.Fault) bool { return f.Effect != record.Slow && f.Effect != record.Reader }

// mayRefuse matches the faults that excuse a refused command.
func mayRefuse(f *record.Fault) bool { return f.Effect != record.Slow }

func harmsServices(f *record.Fault) bool {
	return f.Effect == record.Crash || f.Effect == record.Outage || f.Effect == record.PowerLoss
}

// harms matches the faults that stop, cut off or kill a host's services.
func harms(host string) func(*record.Fault) bool {
	return func(f *record.Fault) bool { return harmsServices(f) && slices.Contains(f.Hosts, host) }
}

// outageOf matches the faults that stop or cut off a host's services, and let them live.
func outageOf(host string) func(*record.Fault) bool {
	return func(f *record.Fault) bool { return f.Effect == record.Outage && slices.Contains(f.Hosts, host) }
}

// kills matches the faults that kill a host's services.
func kills(host string) func(*record.Fault) bool {
	return func(f *record.Fault) bool { return f.Effect == record.PowerLoss && slices.Contains(f.Hosts, host) }
}

// crashesOn matches the faults that kill any of a host's services.
func crashesOn(host string) func(*record.Fault) bool {
	return func(f *record.Fault) bool { return f.Effect != record.Outage && harms(host)(f) }
}

// answered returns the successful commands with one of some names.
func (r *run) answered(names ...string) (found []record.Event) {
	for _, e := range r.commands {
		if e.Command.Exit == 0 && slices.Contains(names, e.Command.Args[0]) {
			found = append(found, e)
		}
	}
	return found
}

// spread sums up some lengths of time.
func spread(lengths []time.Duration) string {
	if len(lengths) == 0 {
		return "none"
	}
	slices.Sort(lengths)
	at := func(percent int) float64 { return lengths[(len(lengths)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("median %.1f, p99 %.1f, worst %.1f ms", at(50), at(99), at(100))
}
