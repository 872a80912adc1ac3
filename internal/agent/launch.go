package agent

import (
	"cmp"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/cputicks"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	// joinPatience is how long after the agent's start services wait for the
	// fleet's breakpoints and clock. After that they start with what the host has.
	joinPatience = 10 * time.Second
	// syncPatience is how long they wait for the clock of a coordinator that has answered. A new one takes up to 12 s to learn it.
	syncPatience = 15 * time.Second
	// reportPatience is how long a new process waits for the coordinator to hear of it.
	reportPatience = time.Second
)

const loadedNote = "it was started by naming the dynamic loader, so it pauses but takes no breakpoints; run the program itself"

// launchHooks is the agent's part in `lull run`.
type launchHooks struct{ *memberService }

func (a launchHooks) Admit(ctx context.Context, p launch.Process) error {
	if p.Group == api.AnyGroup {
		return fmt.Errorf("%q stands for every group; choose another name", p.Group)
	}
	patient, cancel := context.WithDeadline(ctx, a.started.Add(joinPatience))
	defer cancel()
	if err := a.uplink.AwaitFirstWelcome(patient); err != nil && ctx.Err() == nil {
		slog.Warn("starting a service without word from the coordinator; it may lack breakpoints", "group", p.Group)
	}
	if err := a.awaitCompany(ctx); err != nil {
		return err
	}
	if host := a.clock.Load(); host != nil {
		if welcomed := a.uplink.FirstWelcomed(); !welcomed.IsZero() { // a service on the wrong clock would keep stops off for as long as the fleet lags
			patient, cancel = context.WithDeadline(ctx, welcomed.Add(syncPatience))
			defer cancel()
		}
		_ = notify.Await(patient, host.Synced())
	}
	for host := a.clock.Load(); host != nil && !host.Running(); {
		if err := cmp.Or(a.awaitTurnToStart(ctx), a.awaitCompany(ctx)); err != nil { // a cut may be what ended the pause
			return err
		}
	}
	return a.answerProbes(p.ID, p.Probes)
}

func (a launchHooks) Prepare(_ context.Context, p launch.Process, t *tracee.Tracee) error {
	incarnation := token.NewIncarnation()
	m := &members.Member{Record: members.Record{
		Process: api.Process{Name: a.families.nameFor(p, incarnation), Group: p.Group, PID: p.ID.Pid, Incarnation: uint64(incarnation)},
		ID:      p.ID,
		Began:   a.page.Real(),
	}}
	m.Executable, _ = os.Readlink(proc.Path(m.PID, "exe")) // only for show
	m.Starting.Store(true)
	m.Sandboxed.Store(new(t.Sandbox().Warning()))
	_ = a.dir.Create() // in case it has been removed; what needs it says so
	stub, err := a.page.Install(t)
	if err != nil {
		return err
	}
	if p.Kind == family.Other {
		m.Note, m.NotGo = trap.ErrNotGo.Error(), true
	} else if err := a.prepareGo(m, t, stub); err != nil {
		return err
	}
	if err := a.hookWaits(m, t, stub); err != nil {
		return err
	}
	if p.Kind == family.Other && a.launcher.Gate.LoadedGo(t) {
		m.Note, m.NotGo = loadedNote, false
	}
	m.GuardLibraries(t)
	a.openReader(m)
	if err := a.addMember(m); err != nil {
		return err
	}
	m.ListedIn = a.uplink.InventorySerial()
	a.dir.Save(m.Record)
	return nil
}

// prepareGo puts in what only a Go program has.
func (a launchHooks) prepareGo(m *members.Member, t *tracee.Tracee, stub clock.Stub) (err error) {
	if err := activateCallerContext(t, token.Incarnation(m.Incarnation)); errors.Is(err, token.ErrOtherVersion) {
		m.Note = err.Error()
	} else if err != nil && !errors.Is(err, token.ErrNotWoven) {
		return err
	}
	if m.Traps, err = trap.Install(t, a.dir.TrapFile(m.Incarnation), stub); err != nil {
		m.Note, m.NotGo = err.Error(), errors.Is(err, trap.ErrNotGo)
	} else {
		_ = m.Traps.Share(t, a.counts.Counters) // or else a breakpoint with a hit count says so
	}
	if err := cputicks.Install(t); err != nil && m.ID.Alive() {
		slog.Warn("pauses will show in this process's mutex and block profiles", "process", m.Name, "error", err)
	}
	return nil
}

// activateCallerContext turns on the hooks of a program from `lull build`.
func activateCallerContext(t *tracee.Tracee, incarnation token.Incarnation) error {
	file, err := t.OpenExecutable()
	if err != nil {
		return err
	}
	defer file.Close()
	program, err := elf.NewFile(file)
	if err != nil {
		return err
	}
	binary, err := token.Locate(program)
	if err != nil {
		return err
	}
	entry, _ := t.Auxv(tracee.AtEntry)
	return token.Activate(t, binary.Core+entry-program.Entry, incarnation)
}

func (a launchHooks) Release(ctx context.Context, p launch.Process) {
	m := a.members.WithID(p.ID)
	if m == nil {
		return
	}
	m.ArmStepEntry()
	m.ArmOwnTrap()
	a.arming.watchPlugins(m)
	serial, armed := m.ListedIn, a.arming.arm(m)
	if armed {
		serial = a.uplink.InventoryChanged()
	}
	if m.Traps != nil && (armed || m.MayCall() || !p.Inherited) {
		// Otherwise a hit or a stack could name a process that the coordinator has never heard of.
		patient, cancel := context.WithTimeout(ctx, reportPatience)
		defer cancel()
		a.uplink.AwaitReported(patient, serial, 0)
	}
	_ = a.awaitTurnToStart(ctx)
}

func (a launchHooks) Started(p launch.Process) {
	if m := a.members.WithID(p.ID); m != nil {
		a.pausing.memberStarted(m)
	}
}
