package pod

import (
	"context"
	"errors"
	"flag"
	"time"

	"lull.example/lull/internal/kube/grace"
)

// failureNote has how many times running a probe has failed, the fleet time at which its last try began, and when kubelet asked for that.
func failureNote(container, kind string) string { return container + "." + kind }

// graceNote has the grace period of the probe for whose failure kubelet now stops a container.
func graceNote(container string) string { return container + ".grace" }

func forgetProbes(notes grace.Notes, container string) {
	for _, note := range []string{graceNote(container), failureNote(container, "startup"), failureNote(container, "liveness")} {
		notes.Remove(note)
	}
}

// awaitDelay returns once so much fleet time has passed since a container's first probe.
func awaitDelay(ctx context.Context, now fleetClock, notes grace.Notes, container string, delay time.Duration) error {
	started, err := grace.Started()
	if err != nil {
		return err
	}
	note := container + ".started"
	var noted uint64
	var first time.Duration
	if !notes.Read(note, &noted, &first) || noted != started {
		first = now()
		_ = notes.Write(note, started, int64(first)) // a full disk must not fail the probe
	}
	now.sleep(ctx, min(delay, first+delay-now()))
	return nil
}

// runProbe gives kubelet one verdict. Kubelet counts a probe's period in real time, so it has a try waiting at each resume.
// After a failure, the next try therefore waits for a period of fleet time. Otherwise a few steps would use up the threshold.
func runProbe(ctx context.Context, now fleetClock, notes grace.Notes, args []string, parse func([]string) (action, error)) error {
	flags := flag.NewFlagSet("probe", flag.ContinueOnError)
	container := flags.String("container", "", "the container's name")
	kind := flags.String("kind", "", "startup, liveness or readiness")
	timeout := flags.Duration("timeout", 0, "the probe's own timeout")
	period := flags.Duration("period", 0, "the probe's period")
	delay := flags.Duration("delay", 0, "the probe's initial delay")
	threshold := flags.Int("threshold", 0, "after how many failures kubelet stops the container, if the probe has a grace period of its own")
	ownGrace := flags.Duration("grace", 0, "that grace period")
	err := flags.Parse(args)
	if err != nil || flags.NArg() == 0 {
		return errors.Join(err, errUsage)
	}
	act, err := parse(flags.Args())
	if err == nil && (*delay > 0 || *kind == "startup") { // a startup probe runs first, and the others' delays count from then
		err = awaitDelay(ctx, now, notes, *container, *delay)
	}
	if err != nil {
		return err
	}
	note := failureNote(*container, *kind)
	var failures int
	var began time.Duration
	var lastAsked int64
	asked := time.Now().UnixNano()
	if notes.Read(note, &failures, &began, &lastAsked) {
		gap := min(*period, time.Duration(asked-lastAsked))  // kubelet tries a pod that is not ready more often
		now.sleep(ctx, min(gap, began+gap-now())-pollPeriod) // a sleep overruns by up to pollPeriod, which must not add up
	}
	began = now()
	verdict := now.probe(ctx, *timeout, act)
	// Kubelet discards a try whose command cannot start, and no exit status asks for that. So do what changes nothing:
	// a startup probe gives no verdict, a liveness probe passes, and a readiness probe fails, as it has from the start.
	for *kind == "startup" && errors.Is(verdict, errNotStarted) {
		now.sleep(ctx, *period)
		began = now()
		verdict = now.probe(ctx, *timeout, act)
	}
	if verdict == nil || *kind == "liveness" && errors.Is(verdict, errNotStarted) {
		notes.Remove(note)
		if *threshold > 0 {
			notes.Remove(graceNote(*container))
		}
		return nil
	}
	failures++
	if *threshold > 0 && failures >= *threshold {
		err = notes.Write(graceNote(*container), int64(*ownGrace))
	}
	return errors.Join(verdict, err, notes.Write(note, failures, int64(began), asked))
}
