package check

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

func second(s float64) record.Time { return record.Time(time.Hour + time.Duration(s*1e9)) }

func faultOn(host, name string, effect record.Effect, from, to float64) record.Event {
	return record.Event{At: second(from), Fault: &record.Fault{Name: name, Effect: effect, Hosts: []string{host}, For: second(to).Sub(second(from))}}
}

// storeOn starts a store that is named after its host.
func storeOn(host string) record.Event {
	return record.Event{At: second(-2), Process: host, Host: host, Group: layout.Store, Start: &record.Start{}}
}

func command(at float64, reply record.Reply, watch *record.Watch, args ...string) record.Event {
	return record.Event{At: second(at), Command: &record.Command{User: "ada", Args: args, Sent: second(at), Reply: reply, Intent: record.Intent{Watch: watch}}}
}

// resultOf judges a wide run of 100 s.
func resultOf(t *testing.T, name string, events ...record.Event) Result {
	t.Helper()
	events = append([]record.Event{{Milestone: record.Wide}, {At: second(0), Milestone: record.Begin}, {At: second(100), Milestone: record.End}}, events...)
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	report, err := Check(events, Options{Jump: PromisedJump, Skew: PromisedSkew, Wait: PromisedWait})
	if err != nil {
		t.Fatal(err)
	}
	return report.Results[slices.IndexFunc(report.Results, func(r Result) bool { return r.Name == name })]
}

type causes map[string][]record.Event

// checkExcuses adds each cause in turn to a record with a flaw. Only the good ones may pass.
func checkExcuses(t *testing.T, name string, flawed []record.Event, good, bad causes) {
	t.Helper()
	for cause, events := range good {
		if found := resultOf(t, name, slices.Concat(flawed, events)...).Violations; len(found) > 0 {
			t.Errorf("%s is no excuse: %q", cause, found)
		}
	}
	for cause, events := range bad {
		if len(resultOf(t, name, slices.Concat(flawed, events)...).Violations) == 0 {
			t.Errorf("%s passes for an excuse", cause)
		}
	}
}

func TestEveryFailureOfTheLeaderMustEndAnUnclaimedPause(t *testing.T) {
	pause := record.Event{At: second(30), Clock: &record.Clock{Since: second(9), Stopped: true}}
	holds := func(at float64) record.Event {
		return command(at, record.Reply{Holds: []record.Hold{{Owner: "ada"}}}, nil, "status")
	}
	short := faultOn("b", "kill-coordinator", record.Coordinator, 10, 16)
	checkExcuses(t, "resume", []record.Event{pause}, causes{"a hold that the next leader keeps": {short, holds(17), holds(25)}}, causes{
		"a short outage":             {short},
		"a stalled disk":             {faultOn("b", "stalled-coordinator", record.Daemon, 10, 16)},
		"a hold that comes too late": {short, holds(25)},
		"a hold in a long outage":    {faultOn("b", "kill-coordinator", record.Coordinator, 10, 21), holds(17), holds(25)},
	})
}

func TestOnlyFailuresInForceDoubleTheTolerance(t *testing.T) {
	skew := record.Event{At: second(15), Clock: &record.Clock{Since: second(14.9), Behind: 20 * time.Millisecond}}
	cut := faultOn("b", "cut-agent", record.Daemon, 10, 16)
	checkExcuses(t, "skew-failing", []record.Event{skew},
		causes{"a second failure": {cut, faultOn("c", "cut-agent", record.Daemon, 11, 16)}},
		causes{"one failure": {cut}, "a second failure that is over": {cut, faultOn("c", "cut-agent", record.Daemon, 11, 12)}})
}

func TestTheRawJumpIsToldEvenOfAHarmedHost(t *testing.T) {
	stop := record.Event{At: second(12), Host: "b", Clock: &record.Clock{Since: second(11), Stopped: true, Gap: time.Millisecond, Moved: 42 * time.Millisecond}}
	if summary := resultOf(t, "jumps", stop, faultOn("b", "kill-gate", record.Crash, 10, 11)).Summary; !strings.Contains(summary, "worst 42.0 ms") {
		t.Errorf("the summary is %q", summary)
	}
}

func TestHarmToAFollowerExcusesNoElection(t *testing.T) {
	becomes := func(at float64, host, state string) record.Event {
		return record.Event{At: second(at), Process: host, Host: host, Group: layout.Store, Role: &record.Role{State: state}}
	}
	reboot := func(host string) record.Event { return faultOn(host, "reboot-host", record.PowerLoss, 10, 12) }
	checkExcuses(t, "elections",
		[]record.Event{storeOn("a"), storeOn("b"), storeOn("c"), becomes(-1, "a", "Leader"), becomes(11, "b", "Leader"), becomes(13, "b", "Follower")},
		causes{"the leader's reboot": {reboot("a")}, "its own reboot": {reboot("b")}},
		causes{"another follower's reboot": {reboot("c")}})
}

func TestADestroyedHostTakesOnlyHitsThatItCouldNotSend(t *testing.T) {
	pass := func(done bool) record.Event {
		return record.Event{At: second(11), Process: "b", Host: "b", Group: layout.Store, Pass: &record.Pass{Ticket: 1, Trail: []string{"b"}, Done: done}}
	}
	destroy := faultOn("b", "destroy-host", record.PowerLoss, 14, 15)
	destroy.Fault.Destroys = "h2"
	checkExcuses(t, "hits", []record.Event{
		storeOn("b"), command(1, record.Reply{ID: 1}, &record.Watch{Group: layout.Store, Modulus: 1}, "break", "--log"),
		pass(false), pass(true), destroy, command(50, record.Reply{Notes: []string{"host h2 was lost"}}, nil, "hits"),
	}, causes{
		"its own cut":        {faultOn("b", "cut-agent", record.Daemon, 10, 16)},
		"the leader's death": {faultOn("c", "kill-coordinator", record.Coordinator, 10, 16)},
	}, causes{
		"another host's cut": {faultOn("c", "cut-agent", record.Daemon, 10, 16)},
		"a follower's disk":  {faultOn("b", "full-follower", record.Daemon, 10, 16)},
	})
}

func TestNeitherAFollowerNorAStepExcusesALostSnapshot(t *testing.T) {
	lost := record.Hit{ID: "1", Breakpoint: 1, Process: "b", LetGo: true, Note: "no snapshot was kept"}
	step := command(11, record.Reply{}, nil, "next")
	step.Command.About = &record.Hit{ID: "another"}
	checkExcuses(t, "times", []record.Event{
		storeOn("b"), command(9, record.Reply{ID: 1}, &record.Watch{Group: layout.Store, Modulus: 1, Times: 1}, "break", "--snapshot"),
		{At: second(12), Listing: &record.Listing{Rest: []record.Hit{lost}}},
	}, causes{
		"its host's cut":     {faultOn("b", "cut-agent", record.Daemon, 10, 16)},
		"the leader's death": {faultOn("c", "kill-coordinator", record.Coordinator, 10, 16)},
	}, causes{
		"a follower's disk": {faultOn("b", "full-follower", record.Daemon, 10, 16)},
		"a step":            {step},
	})
}

func TestAFaultThatIsOverExcusesNoLostSnapshotOrRefusal(t *testing.T) {
	lost := record.Hit{ID: "1", Breakpoint: 1, Process: "b", LetGo: true, Note: "no snapshot was kept"}
	refused := command(21, record.Reply{}, nil, "stack")
	refused.Command.Exit, refused.Command.About = 1, &lost
	flawed := []record.Event{
		storeOn("b"), command(9, record.Reply{ID: 1}, &record.Watch{Group: layout.Store, Modulus: 1, Times: 1}, "break", "--snapshot"),
		{At: second(10), Listing: &record.Listing{Rest: []record.Hit{lost}}}, refused,
	}
	for _, name := range []string{"times", "commands"} {
		checkExcuses(t, name, flawed,
			causes{"a cut in force": {faultOn("b", "cut-agent", record.Daemon, 5, 10)}},
			causes{"a cut that is over": {faultOn("b", "cut-agent", record.Daemon, 5, 8)}, "no fault": nil})
	}
}

func TestOnlyAStopGivesWayAndOnlyToAStepOfItsOwnTime(t *testing.T) {
	set := func(args ...string) record.Event {
		return command(9, record.Reply{ID: 1}, &record.Watch{Group: layout.Store, Modulus: 1, Times: 1}, append([]string{"break"}, args...)...)
	}
	step := func(at float64) record.Event {
		e := command(at, record.Reply{}, nil, "next")
		e.Command.About = &record.Hit{ID: "another"}
		return e
	}
	checkExcuses(t, "times",
		[]record.Event{storeOn("b"), {At: second(12), Listing: &record.Listing{Rest: []record.Hit{{ID: "1", Breakpoint: 1, Process: "b", LetGo: true}}}}},
		causes{"a stop in a step": {set(), step(11)}},
		causes{"a later step": {set(), step(30)}, "a record in a step": {set("--record"), step(11)}})
}

func TestOnlyHarmOnItsWayExcusesAFailedRequest(t *testing.T) {
	checkExcuses(t, "aborts", []record.Event{{At: second(12), Op: &record.Op{Sent: second(11), Ticket: 1, Error: "refused", Way: []string{"b"}}}},
		causes{"its gate's death": {faultOn("b", "kill-gate", record.Crash, 10, 12)}},
		causes{"another gate's death": {faultOn("c", "kill-gate", record.Crash, 10, 12)}})
}

func TestOnlyAFaultOnTheMailsWayExcusesItsGap(t *testing.T) {
	pass := func(at float64, group string, trail ...string) []record.Event {
		start := record.Event{At: second(-2), Process: group, Host: group, Group: group, Start: &record.Start{}}
		return []record.Event{start, {At: second(at), Process: group, Host: group, Group: group, Pass: &record.Pass{Ticket: 1, Trail: trail}}}
	}
	for gap, effect := range map[string]record.Effect{"returned": record.Daemon, "untraced": record.Crash} {
		stack := command(13, record.Reply{Value: "1", Frames: []record.Frame{{Gap: gap}}}, nil, "stack")
		stack.Command.About = &record.Hit{ID: "1", Breakpoint: 1, Process: layout.Sorter}
		set := command(1, record.Reply{ID: 1}, &record.Watch{Group: layout.Sorter, Modulus: 1}, "break")
		checkExcuses(t, "links", slices.Concat([]record.Event{set, stack}, pass(11, layout.Gate, layout.Gate), pass(12, layout.Sorter, layout.Gate, layout.Sorter)),
			causes{gap + " after its gate's fault": {faultOn(layout.Gate, "kill", effect, 11, 13)}},
			causes{gap + " after another host's fault": {faultOn("c", "kill", effect, 11, 13)}})
	}
}
