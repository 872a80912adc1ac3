package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/freeze"
)

// freezeTimeout is how long a stop waits for a thread that is stuck in the kernel.
const freezeTimeout = 2 * time.Second

// The pauseService freezes and thaws the members.
type pauseService struct {
	*host
	families *familyService

	froze notify.Signal // some members have been frozen
	holds atomic.Int32  // see holdStill

	freezing sync.Mutex // orders freezes and thaws, and guards the rest
	frozen   bool
	stills   map[*members.Member]int  // see holdStill
	alone    map[*members.Member]bool // those that run in a pause, for a step
}

// startClock joins the clock protocol.
func (a *pauseService) startClock(enrolled enrolment) (err error) {
	a.members.Edit(func(list []*members.Member) []*members.Member { // so that a new member waits until the clock is in place
		err = a.startPacer(enrolled)
		return list
	})
	return err
}

func (a *pauseService) startPacer(enrolled enrolment) error {
	// Holding this keeps the first callback waiting too.
	a.freezing.Lock()
	defer a.freezing.Unlock()
	host, err := pacer.StartHost(pacer.HostConfig{
		Conn:        a.port.Datagrams,
		Key:         enrolled.Key,
		ID:          hostapi.ClockID(enrolled.ID),
		Page:        a.page,
		Coordinator: enrolled.Reached,
		Busy:        len(a.members.All()) > 0,
		Severed:     slices.ContainsFunc(a.members.All(), members.IsSevered),
		Freeze:      a.freeze,
		Thaw:        a.thaw,
		Crowded:     a.crowding(),
		Log:         slog.Default(),
	})
	if err != nil {
		return err
	}
	host.SetRoster(a.orders.get().Addresses())
	a.clock.Store(host)
	return nil
}

// freeze completes a stop. The host's clock is already held.
func (a *pauseService) freeze() {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	a.frozen = true
	a.steps.stopped()
	var pids []int
	for _, m := range a.members.Living() {
		if !m.Starting.Load() {
			pids = append(pids, m.PID)
		}
	}
	if listed, forks := a.freezeProcesses(pids...), a.families.freezeForks(); listed && forks {
		a.page.Pin()
		// If we die, the hold lasts until some process reads the clock, and an idle one would not.
		if living := a.members.Living(); slices.ContainsFunc(living, isGo) {
			a.freezer.Rouse(living[slices.IndexFunc(living, isGo)].PID)
		}
	}
}

// freezeProcesses reports whether all stopped. The coordinator hears of the others before it hears of the stop.
func (a *pauseService) freezeProcesses(pids ...int) bool {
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
			a.families.listFork(pid, forkNote)
		}
	}
	changed := false
	for _, m := range a.members.Living() {
		if cause := causes[m.PID]; cause != nil {
			m.Unstopped.Store(new("the pause did not stop it: " + cause.Error()))
			changed = true
		} else if m.Unstopped.Load() != nil && slices.Contains(pids, m.PID) {
			m.Unstopped.Store(nil)
			changed = true
		}
	}
	if changed {
		patient, cancel := context.WithTimeout(a.ctx, reportPatience)
		defer cancel()
		a.uplink.AwaitReported(patient, a.uplink.InventoryChanged(), 0)
	}
	return len(causes) == 0
}

// thaw lets the processes go at the end of a pause, while the clock is still
// held. A hit that has yet to be shown becomes the next pause instead.
func (a *pauseService) thaw() {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	if unshown := a.parked.Dismiss(a.clock.Load().Over()); unshown {
		if a.stopFleet() {
			return
		}
		a.parked.DismissAll()
	}
	a.frozen = false
	a.page.Unpin()
	var heldStill []int
	for m := range a.stills {
		heldStill = append(heldStill, m.PID)
	}
	a.freezer.ThawAll(heldStill...)
}

func (a *pauseService) isFrozen() bool {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	return a.frozen
}

// holdsStill reports whether a reading has a claim on the host's clock.
func (a *pauseService) holdsStill() bool { return a.holds.Load() > 0 }

// memberStarted takes in a member that has left its exec stop, which may be in a pause.
func (a *pauseService) memberStarted(m *members.Member) {
	a.freezing.Lock()
	defer a.freezing.Unlock()
	m.Starting.Store(false)
	if a.frozen {
		a.freezeProcesses(m.PID)
	}
}

func isGo(m *members.Member) bool { return !m.NotGo }
