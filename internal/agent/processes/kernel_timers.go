package processes

import (
	"errors"
	"log/slog"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/inject/clock"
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
