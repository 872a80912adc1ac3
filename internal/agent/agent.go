package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/agent/admission"
	"lull.example/lull/internal/agent/arming"
	"lull.example/lull/internal/agent/binaries"
	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/fence"
	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/lend"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/agent/plans"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/agent/processes"
	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/agent/step"
	"lull.example/lull/internal/agent/unread"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/migrate"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot/dump"
)

// Config says how to run an agent. Only Home is required once it has joined.
type Config struct {
	Home           home.Home
	Join           string // a host's ticket
	Name           string // by default the machine's
	Listen         string // by default a free port on the interface that leads to the coordinator
	Advertise      string // where others reach it, if not at Listen
	Users          []int  // who may start services, besides its own user and root
	PodDir         string // if set, it serves pods through this folder, and nobody else
	SnapshotMemory int    // the most that copies of paused processes take before they go to the disk
	Disk           int64  // the most that its segments take, or zero for the default
	// Hold, if set, has the watchdog keep the files of a folder that has been removed.
	Hold func(members.RunDir) `json:"-"`
	// Probes leads to the watchdog, which answers them.
	Probes *probe.Client `json:"-"`
}

// Ways for an agent to end that are not failures.
var (
	// ErrRestart asks for a new agent in this one's place.
	ErrRestart = session.ErrRestart
	// ErrAbandoned, as the cause of the context's end, says that the next agent is waiting for this one to end.
	ErrAbandoned = errors.New("the agent's watchdog has gone")
)

// An agent is its services, which share a host.
type agent struct {
	*host
	hits    *hitService
	lending *lend.Lender
	keeping *lend.Copies
}

func newAgent(h *host) *agent {
	return &agent{host: h, hits: &hitService{host: h}}
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if err := launch.CheckKernel(); err != nil {
		return err
	}
	proc.WakePromptly() // the whole fleet's clock waits for an agent that is late
	proc.CalmMonitor()
	proc.CollectSeldom(6 << 20)
	if err := config.Home.Create(); err != nil {
		return err
	}
	db, err := store.Open(config.Home.AgentDB(), migrate.Unsealed(outbox.KeptHits, false))
	if errors.Is(err, store.ErrInUse) {
		return fmt.Errorf("an agent already runs in %s; stop it, or set %s to another folder", config.Home, home.Variable)
	}
	if err != nil {
		return err
	}
	defer db.Close()
	defer func() {
		if db.IsDamaged() { // whichever error that caused
			err = fmt.Errorf("%w: its file was damaged", ErrRestart)
		}
	}()
	if err := migrate.Agent(db); err != nil {
		return err
	}

	// The work outlasts ctx, so that the agent can say goodbye.
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks, working := errgroup.WithContext(working)
	a := newAgent(&host{ctx: working, config: config, db: db})
	a.segments = segment.Open(config.Home.AgentSegments(), config.Disk)
	a.governor = governor.New(new(governor.HostMeter), governedFleet{a.host})
	if err := a.open(); err != nil {
		return err
	}
	defer a.close()
	if err := a.processes.Start(tasks); err != nil {
		return err
	}
	tasks.Go(func() error { return rpc.Serve(working, a.session.Port.Calls, a.session.Identity, a.routes()) })
	tasks.Go(func() error { return a.outbox.Write(working, a.counts.JudgeStored, a.session.KeepElsewhere) })
	tasks.Go(func() error { return a.hits.unread.Run(working) })
	tasks.Go(func() error { return a.governor.Sense(working) })
	tasks.Go(func() error { return a.governor.Run(working) })
	tasks.Go(func() error { return a.keepToRation(working) })
	tasks.Go(func() error { return a.orders.KeepFiled(working) })
	tasks.Go(a.hits.watchRings)
	tasks.Go(func() error { a.fences.Run(working); return nil })
	tasks.Go(func() error { a.segments.Scrub(working); return nil })
	tasks.Go(func() error { return a.peers.FindSilent(working, a.unanswered) })
	tasks.Go(func() error { return a.hits.watchRuns(working) })
	tasks.Go(func() error { return watchFreezer(working, a.freezer) })
	tasks.Go(a.keeping.KeepReady)
	tasks.Go(func() error { return a.counts.Run(working) })
	a.counts.Follow()
	if config.Hold != nil {
		tasks.Go(func() error { a.dir.WatchForRemoval(working, config.Home, &a.members, config.Hold); return nil })
	}
	tasks.Go(a.session.Run)
	if !a.orders.BeganBehind { // or else that would disarm the breakpoints that it lacks
		go a.arming.ArmAll()
	}
	select {
	case <-working.Done():
	case <-db.Damaged():
	case <-ctx.Done():
		a.signOff(context.Cause(ctx))
	}
	stop()
	return tasks.Wait()
}

// open takes up what the last agent left, and opens the port.
func (a *agent) open() (err error) {
	if a.dir, err = members.OpenRunDir(a.config.Home); err != nil {
		return err
	}
	if a.orders, err = orders.Open(a.db, a.dir); err != nil {
		return err
	}
	a.hits.lacksOrders.Store(a.orders.BeganBehind)
	if a.page, err = clock.OpenPage(a.dir.ClockPage()); err != nil {
		return err
	}
	if a.losses, err = losses.Open(a.dir, *a.orders.Get(), func() { a.uplink.InventoryChanged() }, a.fleetNow); err != nil {
		return err
	}
	if a.outbox, err = outbox.Open(a.db, a.losses); err != nil {
		return err
	}
	a.outbox.GiveTo(*a.orders.Get())
	a.session, err = session.Open(session.Config{
		Ctx: a.ctx, Home: a.config.Home, Join: a.config.Join, Name: a.config.Name, Listen: a.config.Listen, Advertise: a.config.Advertise,
		DB: a.db, Uplink: &a.uplink, Outbox: a.outbox, Orders: a.orders, Host: sessionHost{a},
	})
	if err != nil {
		return err
	}
	a.fences = fence.Open(fence.Config{
		Home: string(a.config.Home), File: a.dir.Path("fences"), Agent: a.session.Port.Address(), ServesPods: a.config.PodDir != "",
		Services: func() []int { return a.processes.Services() },
	})
	admitting := &admitHost{agent: a}
	a.peers = peers.New(admitting)
	a.peers.Boot = session.ThisBoot()
	a.session.Identity.Shared = a.peers.Identity
	if err := a.openPasses(admitting.knownTimeAt); err != nil {
		return err
	}
	a.binaries = binaries.Open(a.config.Home.AgentBuilds(), &a.members, func() { a.uplink.InventoryChanged() }, a.neededBuilds)
	maker := &plans.Maker{Ctx: a.ctx, Book: plans.Open(a.config.Home.Plans()), Uplink: &a.uplink, Binaries: a.binaries, Brake: a.brakeForSymbols, Erase: a.eraseStart}
	a.checkpoints = a.newCheckpointTaker()
	a.arming = arming.New(arming.Config{
		PrepareCheckpoints: a.prepareCheckpoints,
		Ctx:                a.ctx, Orders: a.orders, Members: &a.members, Uplink: &a.uplink, Counts: a.counts, Losses: a.losses,
		Plans: maker, Host: armingHost{a}, PluginDir: a.config.Home.AgentBuilds(),
	})
	if a.freezer, err = freeze.Open(a.page.Path()); err != nil {
		return err
	}
	freezing := &pauseHost{ctx: a.ctx, clock: &a.clock, page: a.page, freezer: a.freezer, members: &a.members, uplink: &a.uplink}
	a.pauses = pause.NewOwner(a.ctx, freezing)
	a.parked.Pauses = a.pauses
	a.lending = &lend.Lender{Members: &a.members, Parked: &a.parked, Pauses: a.pauses, Segments: a.segments}
	helpers := lend.Helpers{Spools: dump.NewSpools(filepath.Dir(a.config.Home.AgentSegments()), a.config.SnapshotMemory), Dip: a.dip, Steps: a.checkpoints.Ranges}
	a.keeping = lend.NewCopies(a.ctx, *a.lending, helpers, a.orders, a.governor)
	a.hits.copies = a.keeping
	a.steps = step.NewRunner(a.ctx, step.Config{
		Members: &a.members, Parked: &a.parked, Pauses: a.pauses, Uplink: &a.uplink, Page: a.page, Plans: maker.Get, Describe: a.describeStep,
		CopyEarly: a.keeping.CopyEarly,
	})
	a.processes, err = processes.Open(processes.Config{
		Ctx: a.ctx, Home: a.config.Home, Users: a.config.Users, PodDir: a.config.PodDir, Dir: a.dir, Members: &a.members, Clock: memberClock{a.host},
		Page: a.page, Counters: a.counts.Counters(), Freezer: a.freezer, Orders: a.orders, Arming: a.arming, GuardWorked: a.governor.Overlook,
		Gate: admission.New(admitting, a.peers.Poll), Pauses: a.pauses, Uplink: &a.uplink, Session: a.session, Peers: a.peers, Fences: a.fences, Probes: a.config.Probes,
	})
	if err != nil {
		return err
	}
	freezing.processes = a.processes // before the clock can ask for a freeze
	if a.session.IsCurrent() && len(a.members.All()) > 0 {
		return a.startClock(a.session.Enrolment()) // its services need it back, coordinator or not
	}
	return nil
}

// openPasses takes up the passes that wait for a reader or for their numbers.
func (a *agent) openPasses(fleetTime func(real int64) int64) error {
	counters, err := trap.OpenCounters(a.dir.Counters())
	if err != nil {
		return err
	}
	a.outbox.Watcher, a.hits.began = a.hits, a.page.Real()
	a.hits.ahead.send = a.session.KeepElsewhere
	a.hits.unread, err = unread.Open(unread.Config{
		DB: a.db, Read: a.readPasses, List: a.hits.listRead, Retry: uplink.RetryPause,
		Fleet:     func() string { return a.orders.Get().Fleet },
		Undecided: a.hits.undecided, Dropped: a.hits.dropped, Ending: a.hits.Ending, Left: a.hits.Left,
		Tested: func(breakpoint int) { a.counts.Recheck(breakpoint) },
	})
	if err != nil {
		return err
	}
	a.hits.recoverWaiting()
	a.counts = counts.New(counts.Config{
		Dir: a.dir, Counters: counters, Orders: a.orders, Outbox: a.outbox, Uplink: &a.uplink,
		Unread: a.hits.unread.HasUncounted, Parked: a.parked.HasAt, Now: a.page.Real, Losses: a.losses, Busy: a.governor.Busy,
		Untested: a.hits.unread.Untested, FleetTime: fleetTime, MayPass: a.hits.mayPass, Reporting: a.hits.reporting,
	})
	return nil
}

// signOff prepares the host to go on with no agent. Its members stay armed, and their rings keep the hits for the next one.
func (a *agent) signOff(cause error) {
	if !errors.Is(cause, ErrAbandoned) {
		a.processes.AwaitDying(FrozenPatience, a.pauses.Paused)
	}
	ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
	defer cancel()
	for _, m := range a.members.All() {
		m.Listing.Abandon() // there may be no time to wait for a reader
	}
	every := func(int) bool { return true }
	a.hits.flushHits(ctx, every)
	a.processes.AwaitDying(dyingPatience, func() bool { return true })
	a.hits.flushHits(ctx, every)
	if !errors.Is(cause, ErrAbandoned) && a.uplink.Connected() {
		giving, cancel := context.WithTimeout(ctx, arming.FlushPatience/4)
		defer cancel()
		a.counts.Flush(giving)
	}
	if count := a.processes.StopAdmitting(); count > 0 {
		slog.Warn("services still run here, so stops stay off until the agent returns or the host is forgotten", "processes", count)
		return
	}
	if !errors.Is(cause, ErrAbandoned) {
		a.processes.Shut()
	}
	if ctx.Err() == nil && !a.hits.lacksOrders.Load() { // their hits are on disk, even those that still waited for a pause to end
		defer func() { a.dropRings(errors.Is(cause, ErrAbandoned) || a.uplink.IsLeaving()) }()
	}
	patience := session.LeavePatience
	if errors.Is(cause, ErrAbandoned) { // the next agent waits for this one to end
		patience = time.Second
	} else {
		a.awaitSnapshots()
	}
	leaving, giveUp := context.WithDeadline(a.ctx, a.uplink.LastHeard().Add(patience))
	defer giveUp()
	a.session.Leave(leaving)
	if !errors.Is(cause, ErrAbandoned) { // no service is left to shield
		a.fences.Close()
	}
}

// How long an agent that is told to stop waits for services that may be ending with it.
const (
	dyingPatience = 200 * time.Millisecond
	// FrozenPatience is for a pause, which would end soon after the agent. A frozen service ends only when it is killed.
	FrozenPatience = 5 * time.Second
)

func (a *agent) close() {
	if host := a.clock.Load(); host != nil {
		_ = host.Close()
	}
	a.losses.Flush()
	if a.pauses.Paused() { // the next agent may come in time for it
		a.freezer.Leave()
	} else {
		a.page.Unpin()
		a.freezer.Close()
	}
	a.session.Port.Close()
	if a.counts.IsFlushed() { // or else the next agent reports them
		a.dir.RemoveIfUnused()
	}
}
