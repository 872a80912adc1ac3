package processes

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"strconv"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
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
	guard := tcptimer.Guard{Clock: k.config.Page, Members: k.withForks, Cramped: k.reportCramped, Path: k.config.Dir.Path("tcp-limits"), Log: slog.Default()}
	guard.Run(k.config.Ctx)
	return nil
}

// withForks lists the members and their forks.
func (k *Keeper) withForks() (ids []proc.ID) {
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

func (k *Keeper) reportCramped(id proc.ID, peers []netip.AddrPort) {
	report := hostapi.Cramped{Process: "process " + strconv.Itoa(id.Pid), Peers: peers}
	for _, m := range k.config.Members.Living() {
		if m.ID == id {
			report.Process = m.Name
		}
	}
	go func() {
		_, _ = uplink.Call(k.config.Ctx, k.config.Uplink, hostapi.ReportCramped, report) // the guard reports again if nothing comes of it
	}()
}

// HasClosedSender answers hostapi.HasClosedSender. It looks in the agent's own network too, since the sender may have exited.
func (k *Keeper) HasClosedSender(_ context.Context, question hostapi.Cramped) (bool, error) {
	self, err := proc.Identify(os.Getpid())
	if err != nil {
		return false, err
	}
	found, err := tcptimer.HasClosedSender(append(k.withForks(), self), question.Peers)
	if found {
		return true, nil
	}
	return false, err
}
