package agent

import (
	"context"
	"log/slog"

	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/base/proc"
)

// answerProbes answers a new service's probes, or says why it cannot.
func (a *memberService) answerProbes(service proc.ID, probes []string) error {
	return a.forEachProbe(service, probes, func(ctx context.Context, spec probe.Spec) error { return probe.Serve(ctx, spec, a.isPaused) })
}

// forEachProbe calls serve with a context that lasts as long as the service, unless one call fails.
func (a *memberService) forEachProbe(service proc.ID, probes []string, serve func(context.Context, probe.Spec) error) error {
	if len(probes) == 0 {
		return nil
	}
	if _, already := a.probed.LoadOrStore(service, nil); already { // a launch can be admitted twice
		return nil
	}
	ctx, exited := context.WithCancel(a.ctx)
	context.AfterFunc(ctx, func() { a.probed.Delete(service) })
	err := proc.Watch(ctx, service, exited)
	for i := 0; err == nil && i < len(probes); i++ {
		var spec probe.Spec
		if spec, err = probe.Parse(probes[i]); err == nil {
			err = serve(ctx, spec)
		}
	}
	if err != nil {
		exited()
	}
	return err
}

// adoptProbes takes over the last agent's probes, which each service remembers.
func (a *memberService) adoptProbes() {
	for _, m := range a.members.Living() {
		f, err := a.launcher.Gate.FamilyOf(m.PID)
		if err != nil || f.Root != m.ID {
			continue
		}
		warn := func(err error) { slog.Warn("a service's probe is failing", "process", m.Name, "error", err) }
		err = a.forEachProbe(m.ID, f.Probes, func(ctx context.Context, spec probe.Spec) error {
			probe.TakeOver(ctx, spec, a.isPaused, warn)
			return nil
		})
		if err != nil {
			warn(err)
		}
	}
}
