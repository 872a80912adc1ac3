package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/libcwait"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// The memberService takes processes in as they start, and lets them go.
type memberService struct {
	*host
	arming   *armService
	families *familyService
	pausing  *pauseService

	libc   libcwait.Installer
	probed sync.Map // of proc.ID: services whose probes are being answered
}

var errOvertaken = errors.New("the process has run another program")

// openReader prepares to read a member's memory.
func (a *memberService) openReader(m *members.Member) {
	m.Build = ""
	if m.Traps == nil {
		return
	}
	local, err := target.Open(m.PID, m.Incarnation, m.Traps, a.freezer)
	if err != nil {
		m.Note = err.Error()
		return
	}
	local.Shown = m.Shown
	m.Local, m.Build = local, string(local.Identity().Build)
	m.PrepareCopier()
}

func (a *memberService) editMembers(edit func([]*members.Member) []*members.Member) {
	a.members.Edit(func(list []*members.Member) []*members.Member {
		list = edit(list)
		if host := a.clock.Load(); host != nil {
			host.SetBusy(len(list) > 0)
			host.SetSevered(slices.ContainsFunc(list, members.IsSevered))
		}
		return list
	})
}

// addMember lists a process, in place of the program that it ran before.
func (a *memberService) addMember(m *members.Member) error {
	return a.addMemberIf(m, func() bool { return true })
}

// addMemberIf is addMember, if a condition on the list still holds.
func (a *memberService) addMemberIf(m *members.Member, wanted func() bool) error {
	var earlier *members.Member
	var added bool
	watching, unwatch := context.WithCancel(a.ctx)
	m.Unwatch = unwatch
	a.editMembers(func(list []*members.Member) []*members.Member {
		if earlier, added = a.members.WithID(m.ID), wanted(); added {
			list = append(list, m)
		}
		return list
	})
	if !added {
		unwatch()
		return errOvertaken
	}
	if earlier != nil {
		a.markExited(earlier)
	}
	a.uplink.InventoryChanged()
	if len(a.orders.get().Intents.ByID) > 0 {
		a.arming.prepareImages(m)
	} else { // so that the first breakpoint need not wait, unless it is one of many that end at once
		time.AfterFunc(startingTime, func() { a.arming.prepareImages(m) })
	}
	err := proc.Watch(watching, m.ID, func() { a.families.noteExit(m) })
	if err != nil {
		a.families.noteExit(m)
	}
	if errors.Is(err, proc.ErrGone) {
		return nil
	}
	return err
}

func (a *memberService) markExited(m *members.Member) {
	if !m.Exited.Swap(true) {
		m.Unwatch()
		a.uplink.InventoryChanged()
		a.page.Ring() // the next scan takes its last hits
	}
}

// retire forgets a member that has exited and whose hits are all safe.
func (a *memberService) retire(m *members.Member) {
	a.editMembers(func(list []*members.Member) []*members.Member {
		return slices.DeleteFunc(list, func(other *members.Member) bool { return other == m })
	})
	a.dir.Drop(m.Incarnation)
	go func() { // a reader may be busy with it
		if m.Local != nil {
			m.Local.Close()
		}
		if m.Traps != nil {
			_ = m.Traps.Close()
		}
	}()
}

// adoptMembers takes over the processes of the last agent.
func (a *memberService) adoptMembers() error {
	a.dir.DropUnrecorded()
	records, err := a.dir.Records()
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(x, y members.Record) int { return int(x.Began - y.Began) })
	for _, record := range records {
		m := &members.Member{Record: record}
		if m.Note == "" {
			if m.Traps, err = trap.Adopt(m.PID, a.dir.TrapFile(m.Incarnation)); err != nil {
				m.Note = "the restarted agent could not take it over: " + err.Error()
				slog.Warn("cannot adopt a process's breakpoints", "process", m.Name, "error", err)
			} else if m.Traps.Outdated() {
				m.Note = trap.ErrOutdated.Error()
			}
		}
		a.openReader(m)
		m.ArmStepEntry()
		a.arming.watchPlugins(m)
		if err := a.addMember(m); err != nil {
			return err
		}
	}
	return nil
}

// awaitDying waits for the services to go, since the agent must not leave their files behind.
func (a *memberService) awaitDying(patience time.Duration, while func() bool) {
	for began := time.Now(); len(a.members.Living()) > 0 && time.Since(began) < patience && while(); time.Sleep(5 * time.Millisecond) {
		for _, m := range a.members.Living() {
			if !m.ID.Alive() {
				a.families.noteExit(m)
			}
		}
	}
}
