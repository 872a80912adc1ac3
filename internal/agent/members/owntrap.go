package members

import (
	"errors"
	"log/slog"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap"
)

// OwnTrap is the breakpoint under which a program's calls of runtime.Breakpoint are captured. Nobody sets or clears it.
const OwnTrap = 0

var OwnTrapIntent = hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Location: "runtime.breakpoint", Capture: true}}

func (m *Member) ArmOwnTrap() {
	if m.Traps == nil || m.Traps.OwnTrap() == 0 {
		return
	}
	err := m.Traps.Arm(trap.Breakpoint{ID: OwnTrap, Places: []trap.Place{{PC: m.Traps.OwnTrap()}}, Mode: trap.Capture, HoldsReply: true})
	if err != nil && !errors.Is(err, trap.ErrExited) {
		slog.Warn("runtime.Breakpoint will end this process, as it does outside lull", "process", m.Name, "error", err)
	}
}

// GuardLibraries must follow hookWaits, which has the loader map them.
func (m *Member) GuardLibraries(t *tracee.Tracee) {
	if m.Traps == nil {
		return
	}
	if err := m.Traps.GuardLibraries(t); err != nil && !errors.Is(err, tracee.ErrExited) {
		slog.Warn("a breakpoint will end this process if its C code blocks or handles SIGTRAP", "process", m.Name, "error", err)
	}
	m.Unguarded, m.Libraries = m.Traps.Unguarded(), m.Traps.Guarded()
}

// UnguardedNow is Unguarded, with the libraries that the member has opened since its start.
func (m *Member) UnguardedNow() string {
	if m.Unguarded != "" || m.Traps == nil {
		return m.Unguarded
	}
	return m.Traps.UnguardedSince(m.Libraries)
}
