package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/freeze"
)

// freezeTimeout is how long a stop waits for a thread that is stuck in the kernel.
const freezeTimeout = 2 * time.Second

// startClock joins the clock protocol.
func (a *agent) startClock(enrolled enrolment) error {
	// Holding these keeps a new member and the first callback waiting until the clock is in place.
	a.members.mu.Lock()
	defer a.members.mu.Unlock()
	a.freezing.Lock()
	defer a.freezing.Unlock()
	host, err := pacer.StartHost(pacer.HostConfig{
		Conn:        a.port.Datagrams,
		Key:         enrolled.Key,
		ID:          hostapi.ClockID(enrolled.ID),
		Page:        a.page,
		Coordinator: enrolled.Reached,
		Busy:        len(a.members.all()) > 0,
		Severed:     slices.ContainsFunc(a.members.all(), isSevered),
		Freeze:      a.freeze,
		Thaw:        a.thaw,
		Log:         slog.Default(),
	})
	if err != nil {
		return err
	}
	host.SetRoster(a.orders.get().Addresses())
	a.clock.Store(host)
	return nil
}

// stopFleet begins a pause, or joins one. It reports false if stops are off.
func (a *agent) stopFleet() bool {
	host := a.clock.Load()
	return host != nil && host.Stop()
}

// freeze completes a stop. The host's clock is already held.
func (a *agent) freeze() {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	a.frozen = true
	a.steps.stopped()
	var pids []int
	for _, m := range a.members.living() {
		if !m.starting.Load() {
			pids = append(pids, m.PID)
		}
	}
	if members, forks := a.freezeProcesses(pids...), a.freezeForks(); members && forks {
		a.page.Pin()
	}
}

// freezeProcesses reports whether all stopped. The coordinator hears of the others before it hears of the stop.
func (a *agent) freezeProcesses(pids ...int) bool {
	ctx, cancel := context.WithTimeout(a.ctx, freezeTimeout)
	defer cancel()
	defer a.froze.Broadcast()
	var causes map[int]error
	if failed, ok := errors.AsType[*freeze.Error](a.freezer.Freeze(ctx, pids...)); ok {
		slog.Warn("some processes will stop only when they next read the clock", "error", failed)
		causes = failed.Causes
	}
	known := a.livingPids()
	for pid := range causes {
		if !known[pid] {
			a.listFork(pid, forkNote)
		}
	}
	changed := false
	for _, m := range a.members.living() {
		if cause := causes[m.PID]; cause != nil {
			m.unstopped.Store(new("the pause did not stop it: " + cause.Error()))
			changed = true
		} else if m.unstopped.Load() != nil && slices.Contains(pids, m.PID) {
			m.unstopped.Store(nil)
			changed = true
		}
	}
	if changed {
		patient, cancel := context.WithTimeout(a.ctx, reportPatience)
		defer cancel()
		a.uplink.awaitReported(patient, a.uplink.inventoryChanged(), 0)
	}
	return len(causes) == 0
}

// describe returns a member as the status shows it.
func (m *member) describe() api.Process {
	p := m.Process
	if m.local != nil { // its plugins change it
		p.Build = string(m.local.Identity().Build)
	}
	if problem := m.pluginProblem.Load(); problem != nil {
		p.Warning = *problem
	}
	if warning := m.sandboxed.Load(); warning != nil {
		p.Warning = *warning
	}
	if why := m.unstopped.Load(); why != nil {
		p.Unstopped, p.Warning = true, *why
	}
	return p
}

// thaw lets the processes go at the end of a pause, while the clock is still
// held. A hit that has yet to be shown becomes the next pause instead.
func (a *agent) thaw() {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if unshown := a.parked.dismiss(a.clock.Load().Over()); unshown {
		if a.stopFleet() {
			return
		}
		a.parked.dismissAll()
	}
	a.frozen = false
	a.page.Unpin()
	var heldStill []int
	for _, m := range a.members.all() {
		if m.stills > 0 {
			heldStill = append(heldStill, m.PID)
		}
	}
	a.freezer.ThawAll(heldStill...)
}
