package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// A memberRecord is what the next agent needs in order to adopt a process.
type memberRecord struct {
	api.Process
	ID proc.ID `json:"id"`
	// Began orders the programs that one process has run, of which only the last lives.
	Began int64 `json:"began"`
}

// A member is one program in one process.
type member struct {
	memberRecord
	traps  *trap.Process                   // nil if it cannot have breakpoints
	local  *target.Local                   // nil if it cannot be read; Note then says why
	copier func() (*copier.Process, error) // nil if local is

	starting      atomic.Bool // still at its exec stop
	listedIn      uint64      // the serial of an inventory that has it
	exited        atomic.Bool
	sandboxed     atomic.Pointer[string] // what its seccomp filters keep on real time
	unstopped     atomic.Pointer[string] // why the latest pause could not stop it
	pluginProblem atomic.Pointer[string] // why one cannot be read
	unwatch       func()                 // stops waiting for its exit
	ring          ringProgress

	// Guarded by agent.freezing.
	stills int  // see holdStill
	alone  bool // it runs in a pause, for a step

	arming     sync.Mutex // held for a whole change of breakpoints, which may wait for plans
	replanning bool       // guarded by arming
	mu         sync.Mutex
	sites      map[int]site // by breakpoint
}

// openReader prepares to read a member's memory.
func (a *agent) openReader(m *member) {
	m.Build = ""
	if m.traps == nil {
		return
	}
	local, err := target.Open(m.PID, m.Incarnation, m.traps, a.freezer)
	if err != nil {
		m.Note = err.Error()
		return
	}
	local.Line = func(hit trap.Hit) int {
		if s, _ := m.site(int(hit.Breakpoint)); s.plan != nil && s.plan.Ahead {
			return s.plan.Line
		}
		return 0
	}
	local.Depth = func(hit trap.Hit) int {
		if s, _ := m.site(int(hit.Breakpoint)); s.plan != nil {
			return s.plan.Depths[local.ToFile(hit.PC)]
		}
		return 0
	}
	m.local, m.Build = local, string(local.Identity().Build)
	m.prepareCopier()
}

// members lists the host's processes. One that has exited stays until its last hit is safe.
type members struct {
	mu   sync.Mutex
	list atomic.Pointer[[]*member] // replaced, never edited, so that a scan takes no lock
}

func (t *members) all() []*member {
	if list := t.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (t *members) living() []*member {
	return slices.DeleteFunc(slices.Clone(t.all()), func(m *member) bool { return m.exited.Load() })
}

// find returns the living member that matches, or nil.
func (t *members) find(match func(*member) bool) *member {
	for _, m := range t.all() {
		if !m.exited.Load() && match(m) {
			return m
		}
	}
	return nil
}

func (t *members) withID(id proc.ID) *member {
	return t.find(func(m *member) bool { return m.ID == id })
}

func (a *agent) editMembers(edit func([]*member) []*member) {
	a.members.mu.Lock()
	defer a.members.mu.Unlock()
	list := edit(slices.Clone(a.members.all()))
	a.members.list.Store(&list)
	if host := a.clock.Load(); host != nil {
		host.SetBusy(len(list) > 0)
		host.SetSevered(slices.ContainsFunc(list, isSevered))
	}
}

// addMember lists a process, in place of the program that it ran before.
func (a *agent) addMember(m *member) error { return a.addMemberIf(m, func() bool { return true }) }

var errOvertaken = errors.New("the process has run another program")

// addMemberIf is addMember, if a condition on the list still holds.
func (a *agent) addMemberIf(m *member, wanted func() bool) error {
	var earlier *member
	var added bool
	watching, unwatch := context.WithCancel(a.ctx)
	m.unwatch = unwatch
	a.editMembers(func(list []*member) []*member {
		if earlier, added = a.members.withID(m.ID), wanted(); added {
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
	a.uplink.inventoryChanged()
	if len(a.orders.get().Intents.ByID) > 0 {
		a.prepareImages(m)
	}
	err := proc.Watch(watching, m.ID, func() { a.noteExit(m) })
	if err != nil {
		a.noteExit(m)
	}
	if errors.Is(err, proc.ErrGone) {
		return nil
	}
	return err
}

func (a *agent) markExited(m *member) {
	if !m.exited.Swap(true) {
		m.unwatch()
		a.uplink.inventoryChanged()
		a.page.Ring() // the next scan takes its last hits
	}
}

// retire forgets a member that has exited and whose hits are all safe.
func (a *agent) retire(m *member) {
	a.editMembers(func(list []*member) []*member {
		return slices.DeleteFunc(list, func(other *member) bool { return other == m })
	})
	a.dir.drop(m.Incarnation)
	go func() { // a reader may be busy with it
		if m.local != nil {
			m.local.Close()
		}
		if m.traps != nil {
			_ = m.traps.Close()
		}
	}()
}

// adoptMembers takes over the processes of the last agent.
func (a *agent) adoptMembers() error {
	a.dir.dropUnrecorded()
	records, err := a.dir.records()
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(x, y memberRecord) int { return int(x.Began - y.Began) })
	for _, record := range records {
		m := &member{memberRecord: record}
		if m.Note == "" {
			if m.traps, err = trap.Adopt(m.PID, a.dir.trapFile(m.Incarnation)); err != nil {
				m.Note = "the restarted agent could not take it over: " + err.Error()
				slog.Warn("cannot adopt a process's breakpoints", "process", m.Name, "error", err)
			} else if m.traps.Outdated() {
				m.Note = trap.ErrOutdated.Error()
			}
		}
		a.openReader(m)
		m.armStepEntry()
		a.watchPlugins(m)
		if err := a.addMember(m); err != nil {
			return err
		}
	}
	return nil
}
