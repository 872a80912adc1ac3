package agent

import (
	"context"
	"log/slog"

	"lull.example/lull/internal/probe"
	"lull.example/lull/internal/proc"
)

// answerProbes answers a service's probes for as long as it lives.
func (a *agent) answerProbes(service proc.ID, probes []string) error {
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
			err = probe.Serve(ctx, spec, a.isPaused)
		}
	}
	if err != nil {
		exited()
	}
	return err
}

// adoptProbes takes over the last agent's probes, which each service remembers.
func (a *agent) adoptProbes() {
	for _, m := range a.members.living() {
		if f, err := a.launcher.Gate.FamilyOf(m.PID); err == nil && f.Root == m.ID {
			if err := a.answerProbes(m.ID, f.Probes); err != nil {
				slog.Warn("a service's probes will fail", "process", m.Name, "error", err)
			}
		}
	}
}

func (a *agent) isPaused() bool {
	_, held := a.page.Now()
	return held || a.page.Curve().RateAt(a.page.Real()) == 0
}
