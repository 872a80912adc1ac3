package processes

import (
	"errors"
	"log/slog"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/tcptimer"
	"lull.example/lull/internal/inject/tracee"
)

// hookWaits makes a new member's C library wait in fleet time. A member whose
// library cannot be hooked still starts.
func (k *Keeper) hookWaits(m *members.Member, t *tracee.Tracee, stub clock.Stub) error {
	err := k.libc.Install(t, stub)
	if err == nil || errors.Is(err, tracee.ErrExited) {
		return err
	}
	if !m.ID.Alive() {
		return tracee.ErrExited
	}
	slog.Warn("a pause may cut this process's waits short", "process", m.Name, "error", err)
	return nil
}

// guardConnections keeps the kernel from timing out members' connections in a pause.
func (k *Keeper) guardConnections() error {
	guard := tcptimer.Guard{Clock: k.config.Page, Path: k.config.Dir.Path("tcp-limits"), Log: slog.Default()}
	guard.Members = func() (ids []proc.ID) {
		for _, m := range k.config.Members.Living() {
			ids = append(ids, m.ID)
		}
		for _, pid := range k.forks(k.config.Members.LivingPids()) {
			if id, err := proc.Identify(pid); err == nil {
				ids = append(ids, id)
			}
		}
		return ids
	}
	guard.Run(k.config.Ctx)
	return nil
}
