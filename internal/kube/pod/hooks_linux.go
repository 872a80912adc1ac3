package pod

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"io"
	"net"
	"slices"
	"time"

	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/grace"
)

const (
	unlimited = 365 * 24 * time.Hour
	// agentPatience is how much of a grace period a hook spends to find that its agent is stalled.
	agentPatience = time.Second
)

// runStop is a preStop hook. It runs the container's own hook, and has the node count what is left of the grace period.
func runStop(ctx context.Context, now fleetClock, notes grace.Notes, args []string) error {
	flags := flag.NewFlagSet("stop", flag.ContinueOnError)
	container := flags.String("container", "", "the container's name")
	period := flags.Duration("grace", 0, "the pod's own grace period")
	turn := flags.Int("turn", 0, "for a sidecar, its place in the order of stopping")
	hook := hookFlags(flags)
	err := flags.Parse(args)
	if err != nil {
		return err
	}
	notes.Read(graceNote(*container), period)
	forgetProbes(notes, *container)
	left, err := stop(ctx, now, cmp.Or(*period, unlimited), hook)
	if *period == 0 { // the webhook has not lengthened it, so kubelet counts whichever period it has
		return err
	}
	return errors.Join(err, notes.EndAfter(kube.TimeToEnd(left, *turn)))
}

// runStart is a postStart hook. A container that starts in a pause waits for its end, and so must its own hook.
func runStart(ctx context.Context, now fleetClock, args []string) error {
	flags := flag.NewFlagSet("start", flag.ContinueOnError)
	hook := hookFlags(flags)
	err := flags.Parse(args)
	if err == nil {
		now.awaitRunning(ctx)
		_, err = runHook(ctx, now, unlimited, hook())
	}
	return err
}

// hookFlags returns a function that gives the container's own hook, once the flags are parsed.
func hookFlags(flags *flag.FlagSet) func() []string {
	group := flags.String("group", "", "the group and the name under which a hook's command joins the fleet")
	permit := flags.String("permit", "", "the permit for that")
	return func() []string { return inFleet(flags.Args(), kube.AgentDir+"/"+kube.SocketFile, *group, *permit) }
}

// stop keeps SIGTERM back until a pause is over, and then runs a hook.
func stop(ctx context.Context, now fleetClock, period time.Duration, hook func() []string) (left time.Duration, err error) {
	if now.awaitRunning(ctx) {
		now.sleep(ctx, kube.Linger)
	}
	return runHook(ctx, now, period, hook())
}

// runHook runs a hook for at most a period, and returns what is left of that.
func runHook(ctx context.Context, now fleetClock, period time.Duration, hook []string) (left time.Duration, err error) {
	end := now() + period
	switch {
	case len(hook) == 2 && hook[0] == "sleep":
		var delay time.Duration
		delay, err = parseSeconds(hook[1])
		now.sleep(ctx, min(delay, period))
	case len(hook) > 0:
		var act action
		act, err = podAction(hook)
		if err == nil {
			err = now.runUntil(ctx, end, act)
		}
	}
	return end - now(), err
}

// inFleet has a hook's command join the fleet, so that a pause does not use up its `sleep`. A hook never waits for an agent.
func inFleet(hook []string, socket, group, permit string) []string {
	if len(hook) < 2 || hook[0] != "exec" {
		return hook
	}
	agent, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return hook
	}
	defer agent.Close()
	// The kernel takes a connection for a stalled agent too, but only one that runs hangs up in turn.
	err = errors.Join(agent.CloseWrite(), agent.SetDeadline(time.Now().Add(agentPatience)))
	if _, readErr := io.ReadAll(agent); err != nil || readErr != nil {
		return hook
	}
	return slices.Concat(hook[:1], kube.Launch(group, group, permit), hook[1:])
}
