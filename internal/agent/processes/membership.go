package processes

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

var errOvertaken = errors.New("the process has run another program")

// openReader prepares to read a member's memory.
func (k *Keeper) openReader(m *members.Member) {
	m.RecordedBuild, m.Build = target.BuildID(m.Build), ""
	if m.Traps == nil {
		return
	}
	local, err := target.Open(m.PID, m.Incarnation, m.Traps, k.config.Freezer)
	if err != nil {
		m.Note = err.Error()
		return
	}
	local.Shown, local.Clocks = m.Shown, k.config.Page.Clocks
	m.Local, m.Build = local, string(local.Identity().Build)
	m.PrepareCopier()
}

func (k *Keeper) editMembers(edit func([]*members.Member) []*members.Member) {
	k.config.Members.Edit(func(list []*members.Member) []*members.Member {
		list = edit(list)
		k.config.Clock.SetMembers(list)
		return list
	})
}

// addMember lists a process, in place of the program that it ran before.
func (k *Keeper) addMember(m *members.Member) error {
	return k.addMemberIf(m, func() bool { return true })
}

// addMemberIf is addMember, if a condition on the list still holds.
func (k *Keeper) addMemberIf(m *members.Member, wanted func() bool) error {
	var earlier *members.Member
	var added bool
	watching, unwatch := context.WithCancel(k.config.Ctx)
	m.Unwatch = unwatch
	k.editMembers(func(list []*members.Member) []*members.Member {
		if earlier, added = k.config.Members.WithID(m.ID), wanted(); added {
			list = append(list, m)
		}
		return list
	})
	if !added {
		unwatch()
		return errOvertaken
	}
	if earlier != nil {
		k.markExited(earlier)
	}
	k.config.Uplink.InventoryChanged()
	if len(k.config.Orders.Get().Intents.ByID) > 0 {
		k.config.Arming.PrepareImages(m)
	}
	err := proc.WatchStatus(watching, m.ID, func(status *unix.WaitStatus) {
		k.crashes.note(m, status)
		k.noteExit(m)
	})
	if err != nil {
		k.noteExit(m)
	}
	if errors.Is(err, proc.ErrGone) {
		return nil
	}
	return err
}

func (k *Keeper) markExited(m *members.Member) {
	if !m.Exited.Swap(true) {
		m.Unwatch()
		k.config.Uplink.InventoryChanged()
		k.config.Page.Ring() // the next scan takes its last hits
	}
}

// Retire forgets a member that has exited and whose hits are all safe.
func (k *Keeper) Retire(m *members.Member) {
	k.editMembers(func(list []*members.Member) []*members.Member {
		return slices.DeleteFunc(list, func(other *members.Member) bool { return other == m })
	})
	k.config.Dir.Drop(m.Incarnation)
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
func (k *Keeper) adoptMembers() error {
	k.config.Dir.DropUnrecorded()
	records, err := k.config.Dir.Records()
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(x, y members.Record) int { return int(x.Began - y.Began) })
	for _, record := range records {
		m := &members.Member{Record: record}
		trapFile := k.config.Dir.TrapFile(m.Incarnation)
		if _, err := os.Stat(trapFile); err == nil || m.Note == "" { // some notes only warn
			if m.Traps, err = trap.Adopt(m.PID, trapFile); err != nil {
				m.Note = "the restarted agent could not take it over: " + err.Error()
				slog.Warn("cannot adopt a process's breakpoints", "process", m.Name, "error", err)
			}
		}
		k.openReader(m)
		m.ArmStepEntry()
		m.ClearStepMark()
		if m.StartedUnarmed {
			k.config.Arming.CountAllUnarmed(m)
			m.StartedUnarmed = false
			k.config.Dir.Save(m.Record)
		}
		k.config.Arming.WatchPlugins(m)
		if err := k.addMember(m); err != nil {
			return err
		}
	}
	return nil
}

// AwaitDying waits for the services to go, since the agent must not leave their files behind.
func (k *Keeper) AwaitDying(patience time.Duration, while func() bool) {
	for began := time.Now(); len(k.config.Members.Living()) > 0 && time.Since(began) < patience && while(); time.Sleep(5 * time.Millisecond) {
		for _, m := range k.config.Members.Living() {
			if !m.ID.Alive() {
				k.noteExit(m)
			}
		}
	}
}
