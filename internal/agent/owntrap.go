package agent

import (
	"errors"
	"log/slog"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap"
)

// ownTrap is the breakpoint under which a program's calls of runtime.Breakpoint are captured. Nobody sets or clears it.
const ownTrap = 0

var ownTrapIntent = hostapi.Intent{BreakpointSpec: api.BreakpointSpec{Location: "runtime.breakpoint", Capture: true}}

func (m *member) armOwnTrap() {
	if m.traps == nil || m.traps.OwnTrap() == 0 {
		return
	}
	err := m.traps.Arm(trap.Breakpoint{ID: ownTrap, Places: []trap.Place{{PC: m.traps.OwnTrap()}}, Mode: trap.Capture, HoldsReply: true})
	if err != nil && !errors.Is(err, trap.ErrExited) {
		slog.Warn("runtime.Breakpoint will end this process, as it does outside lull", "process", m.Name, "error", err)
	}
}

// guardLibraries must follow hookWaits, which has the loader map them.
func (m *member) guardLibraries(t *tracee.Tracee) {
	if m.traps == nil {
		return
	}
	if err := m.traps.GuardLibraries(t); err != nil && !errors.Is(err, tracee.ErrExited) {
		slog.Warn("a breakpoint will end this process if its C code blocks or handles SIGTRAP", "process", m.Name, "error", err)
	}
}
