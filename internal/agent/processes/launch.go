package processes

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
	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/cputicks"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// ReportPatience is how long a new process waits for the coordinator to hear of it.
const ReportPatience = time.Second

const loadedNote = "it was started by naming the dynamic loader, so it pauses but takes no breakpoints; run the program itself"

// launchHooks is the agent's part in `lull run`.
type launchHooks struct{ *Keeper }

func (k launchHooks) Admit(ctx context.Context, p launch.Process) error {
	if p.Group == api.AnyGroup {
		return fmt.Errorf("%q stands for every group; choose another name", p.Group)
	}
	tell := func(why string) {
		slog.Warn("a service waits to start, because "+why, "group", p.Group)
		launch.TellWaiting(ctx, why)
	}
	if err := k.config.Gate.Admit(ctx, tell); err != nil {
		return err
	}
	release, err := k.answerProbes(ctx, p) // or an orchestrator would kill it for waiting out a pause
	if err != nil {
		return err
	}
	defer release()
	for !k.config.Clock.Running() {
		if err := cmp.Or(k.config.Clock.AwaitTurn(ctx), k.config.Gate.Admit(ctx, tell)); err != nil { // a cut may be what ended the pause
			return err
		}
	}
	for id := range k.admitted.Range {
		if !id.(proc.ID).Alive() { // its exec failed
			k.admitted.Delete(id)
		}
	}
	if k.admitted.Store(p.ID, nil); k.leaving.Load() { // the host may be off the roster by the time it runs
		k.admitted.Delete(p.ID)
		<-ctx.Done()
	}
	return ctx.Err()
}

// answerProbes waits for a port in the fleet's time, since the service that has it cannot end in a pause.
func (k launchHooks) answerProbes(ctx context.Context, p launch.Process) (release func(), err error) {
	began, _ := k.config.Page.Now()
	return func() { k.answerAsRunning(p.ID, p.Probes) }, k.config.Probes.Answer(k.probeRequest(p.ID, p.Probes), func() bool {
		now, _ := k.config.Page.Now()
		return ctx.Err() == nil && time.Duration(now-began) < probe.BindPatience
	})
}

func (k launchHooks) Prepare(_ context.Context, p launch.Process, t *tracee.Tracee) error {
	m, err := k.install(p, t, k.config.Orders.Get().TagKey)
	if err != nil {
		return err
	}
	k.openReader(m)
	m.MayExec = m.Local == nil && !m.NotGo && isStrippedLauncher(t)
	if err := k.addMember(m); err != nil {
		return err
	}
	k.config.Fences.Admit(m.PID)
	k.admitted.Delete(p.ID)
	m.ListedIn = k.config.Uplink.InventorySerial()
	k.config.Dir.Save(m.Record)
	return nil
}

// install puts the stubs into a process.
func (k launchHooks) install(p launch.Process, t *tracee.Tracee, key token.TagKey) (*members.Member, error) {
	incarnation := token.NewIncarnation()
	m := &members.Member{Record: members.Record{
		Process: api.Process{Name: k.nameFor(p, incarnation), Group: p.Group, PID: p.ID.Pid, Incarnation: uint64(incarnation), Container: k.containerOf(p.ID.Pid)},
		ID:      p.ID,
		Began:   k.config.Page.Real(),
	}}
	m.Executable, _ = os.Readlink(proc.Path(m.PID, "exe")) // only for show
	m.Starting.Store(true)
	// Nobody waits for the program with which a wrapper replaces itself.
	earlier := k.config.Members.WithID(p.ID)
	m.Awaited.Store(p.Inherited && (p.ID != p.Root || earlier == nil || !earlier.NotGo))
	m.Sandboxed.Store(new(t.Sandbox().Warning()))
	_ = k.config.Dir.Create() // in case it has been removed; what needs it says so
	stub, err := k.config.Page.Install(t)
	if err != nil {
		return nil, err
	}
	if p.Kind == family.Other {
		m.Note, m.NotGo = trap.ErrNotGo.Error(), true
	} else if err := k.prepareGo(m, t, stub, key); err != nil {
		return nil, err
	}
	if err := k.hookWaits(m, t, stub); err != nil {
		return nil, err
	}
	if p.Kind == family.Other && k.launcher.Gate.LoadedGo(t) {
		m.Note, m.NotGo = loadedNote, false
	}
	m.GuardLibraries(t)
	return m, nil
}

// isStrippedLauncher reports whether a program that cannot be read may yet replace itself with one that can.
func isStrippedLauncher(t *tracee.Tracee) bool {
	exe, err := t.OpenExecutable()
	if err != nil {
		return false
	}
	defer exe.Close()
	return target.IsStrippedLauncher(exe)
}

// prepareGo puts in what only a Go program has.
func (k launchHooks) prepareGo(m *members.Member, t *tracee.Tracee, stub clock.Stub, key token.TagKey) (err error) {
	if m.Note, err = activateCallerContext(t, stub, token.Incarnation(m.Incarnation), key); errors.Is(err, token.ErrOtherVersion) {
		m.Note = err.Error()
	} else if err != nil && !errors.Is(err, token.ErrNotWoven) {
		return err
	}
	if m.Traps, err = trap.Install(t, k.config.Dir.TrapFile(m.Incarnation), stub); err != nil {
		m.Note, m.NotGo = err.Error(), errors.Is(err, trap.ErrNotGo)
	} else {
		_ = m.Traps.Share(t, k.config.Counters) // or else a breakpoint with a hit count says so
	}
	if err := cputicks.Install(t); err != nil && m.ID.Alive() {
		slog.Warn("pauses will show in this process's mutex and block profiles", "process", m.Name, "error", err)
	}
	return nil
}

// activateCallerContext turns on the hooks of a program from `lull build`.
func activateCallerContext(t *tracee.Tracee, stub clock.Stub, incarnation token.Incarnation, key token.TagKey) (warning string, _ error) {
	file, err := t.OpenExecutable()
	if err != nil {
		return "", err
	}
	defer file.Close()
	program, err := elf.NewFile(file)
	if err != nil {
		return "", err
	}
	binary, err := token.Locate(program)
	if err != nil {
		return "", err
	}
	entry, _ := t.Auxv(tracee.AtEntry)
	core := binary.Core + entry - program.Entry
	if err := errors.Join(token.ConnectClock(t, core, token.Clock(stub.ShortPath)), token.ConnectFilters(t, core, t.Forbidden())); err != nil {
		return "", err
	}
	return binary.Warning(), token.Activate(t, core, incarnation, key)
}

func (k launchHooks) Release(ctx context.Context, p launch.Process) (mayRun bool) {
	m := k.config.Members.WithID(p.ID)
	if m == nil {
		return true
	}
	m.ArmStepEntry()
	m.ArmOwnTrap()
	k.config.Arming.WatchPlugins(m)
	patience, caughtUp, awaited := ReportPatience, make(chan struct{}), m.Awaited.Load()
	if awaited {
		patience = peers.CommandPatience
	}
	go func() {
		defer close(caughtUp)
		if m.Traps != nil && awaited {
			k.config.Gate.CatchUpCommand(ctx, k.config.Peers.PollHurriedly)
		} else if m.Traps != nil || !p.Inherited { // a wrapper waits in place of the programs that it runs
			k.config.Gate.CatchUp(ctx)
		}
	}()
	serial, armed := m.ListedIn, k.config.Arming.Arm(m)
	if armed {
		serial = k.config.Uplink.InventoryChanged()
	}
	if m.Traps != nil && (armed || m.MayCall() || !p.Inherited) {
		// Otherwise a hit or a stack could name a process that the coordinator has never heard of.
		patient, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		k.config.Uplink.AwaitReported(patient, serial, 0)
	}
	_ = notify.Await(ctx, caughtUp)
	if k.config.Arming.Arm(m) {
		k.config.Uplink.InventoryChanged()
	}
	if !awaited { // a command's parent may be timing it
		k.config.Arming.AwaitPlans(ctx, m)
	}
	if ctx.Err() != nil && (len(m.UnsettledSites()) > 0 || !p.Inherited) { // a plan or the newest breakpoints may be missing
		return false
	}
	_ = k.config.Clock.AwaitTurn(ctx)
	k.config.Arming.CountIfUnarmed(m)
	return true
}

func (k launchHooks) Started(p launch.Process) {
	if m := k.config.Members.WithID(p.ID); m != nil {
		m.Starting.Store(false)
		m.Awaited.Store(false)
		k.config.Pauses.Started(m.PID)
	} else {
		k.admitted.Delete(p.ID)
	}
}
