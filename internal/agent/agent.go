package agent

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/plans"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/trap"
)

// Config says how to run an agent. Only Home is required once it has joined.
type Config struct {
	Home           home.Home
	Join           string // a host's ticket
	Name           string // by default the machine's
	Listen         string // by default a free port on the interface that leads to the coordinator
	Advertise      string // where others reach it, if not at Listen
	Users          []int  // who may start services, besides its own user and root
	SnapshotMemory int    // the most that it lends to snapshots at a time
}

// Ways for an agent to end that are not failures.
var (
	// ErrRestart asks for a new agent in this one's place.
	ErrRestart = errors.New("the agent must restart")
	// ErrAbandoned, as the cause of the context's end, leaves the breakpoints armed for the next agent.
	ErrAbandoned = errors.New("the agent's watchdog has gone")
)

// An agent is its services, which share a host.
type agent struct {
	*host
	session   *sessionService
	launching *memberService
	families  *familyService
	arming    *armService
	hits      *hitService
	judging   *countService
	pausing   *pauseService
	stepping  *stepService
	lending   *lendService
	keeping   *snapshotService
}

func newAgent(h *host) *agent {
	a := &agent{host: h, judging: &countService{h}, session: &sessionService{host: h}, launching: &memberService{host: h}, arming: &armService{host: h}}
	a.pausing = &pauseService{host: h, stills: map[*members.Member]int{}, alone: map[*members.Member]bool{}}
	a.families = &familyService{host: h, arming: a.arming, launching: a.launching, pausing: a.pausing}
	a.stepping = &stepService{host: h, arming: a.arming, pausing: a.pausing}
	a.lending = &lendService{host: h, pausing: a.pausing}
	a.hits = &hitService{host: h, arming: a.arming, judging: a.judging, launching: a.launching, pausing: a.pausing, stepping: a.stepping}
	a.keeping = newSnapshotService(h, a.pausing)
	a.arming.keeping = a.keeping
	// These call each other.
	a.session.arming, a.session.pausing, a.pausing.families = a.arming, a.pausing, a.families
	a.launching.arming, a.launching.families, a.launching.pausing = a.arming, a.families, a.pausing
	a.arming.hits, a.arming.judging, a.arming.session = a.hits, a.judging, a.session
	a.hits.unread.agent = a.hits
	return a
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if err := launch.CheckKernel(); err != nil {
		return err
	}
	proc.WakePromptly() // the whole fleet's clock waits for an agent that is late
	proc.CollectSeldom(6 << 20)
	if err := config.Home.Create(); err != nil {
		return err
	}
	db, err := store.Open(config.Home.AgentDB(), hitlog.Migration(outbox.KeptHits, false))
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

	// The work outlasts ctx, so that the agent can say goodbye.
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks, working := errgroup.WithContext(working)
	a := newAgent(&host{ctx: working, config: config, started: time.Now(), db: db, governor: governor.New(new(governor.HostMeter))})
	if err := a.open(); err != nil {
		return err
	}
	defer a.close()
	socket, err := launch.Listen(config.Home.AgentSocket())
	if err != nil {
		return err
	}

	a.launching.adoptProbes()
	tasks.Go(func() error { return a.launcher.Serve(working, socket) })
	tasks.Go(func() error { return a.families.watchStrays(working) })
	tasks.Go(func() error { return rpc.Serve(working, a.port.Calls, a.session.identity, a.routes()) })
	tasks.Go(func() error { return a.outbox.Write(working, a.judging.judgeStored, a.session.keepElsewhere) })
	tasks.Go(func() error { return a.hits.unread.run(working) })
	tasks.Go(func() error { return a.governor.Run(working, a.fleetTime, a.brake) })
	tasks.Go(a.hits.watchRings)
	tasks.Go(a.keeping.keepWarm)
	tasks.Go(a.judging.judgePasses)
	a.judging.followCounts()
	tasks.Go(a.session.stayJoined)
	tasks.Go(a.families.guardConnections)
	tasks.Go(a.families.trackVitals)
	go a.arming.armAll()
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
	if a.session.ticket, err = loadTicket(a.config); err != nil {
		return err
	}
	if a.dir, err = members.OpenRunDir(a.config.Home); err != nil {
		return err
	}
	if a.orders, err = openOrderCopy(a.db, a.dir); err != nil {
		return err
	}
	if a.losses, err = losses.Open(a.dir, *a.orders.get(), func() { a.uplink.InventoryChanged() }); err != nil {
		return err
	}
	if a.outbox, err = outbox.Open(a.db); err != nil {
		return err
	}
	a.outbox.GiveTo(*a.orders.get())
	if a.enrolment, err = openEnrolment(a.db, a.config.Home); err != nil {
		return err
	}
	if err := a.enrolment.findCoordinator(a.session.ticket); err != nil {
		return err
	}
	enrolled := a.enrolment.get()
	a.uplink.SetJoining(cmp.Or(a.config.Name, enrolled.Name), "")
	if a.port, err = a.session.listen(enrolled); err != nil {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if a.session.identity, err = rpc.NewIdentity(key); err != nil {
		return err
	}
	if a.page, err = clock.OpenPage(a.dir.ClockPage()); err != nil {
		return err
	}
	a.counts = &counts.Table{Now: a.page.Real}
	if a.counts.Counters, err = trap.OpenCounters(a.dir.Path("counts")); err != nil {
		return err
	}
	a.freezer = freeze.New()
	a.arming.plans, a.arming.builds = plans.Open(a.config.Home.Plans()), builds.Open(a.config.Home.AgentBuilds())
	a.arming.listBuilds()
	if err := a.families.openFamilies(); err != nil {
		return err
	}
	if err := a.launching.adoptMembers(); err != nil {
		return err
	}
	a.families.adoptUnrecorded()
	if a.enrolment.isCurrent(a.session.ticket) {
		return a.pausing.startClock(enrolled) // the host's peers need it back, coordinator or not
	}
	return nil
}

// signOff prepares the host to go on with no agent.
func (a *agent) signOff(cause error) {
	if !errors.Is(cause, ErrAbandoned) {
		a.launcher.Gate.Shut()
		for _, m := range a.members.All() {
			m.Disarm()
		}
		a.launching.awaitDying(FrozenPatience, a.pausing.isFrozen)
	}
	ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
	defer cancel()
	every := func(int) bool { return true }
	a.hits.flushHits(ctx, every)
	a.launching.awaitDying(dyingPatience, func() bool { return true })
	a.hits.flushHits(ctx, every)
	if !errors.Is(cause, ErrAbandoned) && a.uplink.Connected() {
		giving, cancel := context.WithTimeout(ctx, flushPatience/4)
		defer cancel()
		a.counts.Flush(giving)
	}
	if count := len(a.members.Living()); count > 0 {
		slog.Warn("services still run here, so stops stay off until the agent returns or the host is forgotten", "processes", count)
		return
	}
	if ctx.Err() == nil { // their hits are on disk, even those that still waited for a pause to end
		for _, m := range a.members.All() {
			a.dir.Drop(m.Incarnation)
		}
	}
	patience := LeavePatience
	if errors.Is(cause, ErrAbandoned) { // the next agent waits for this one to end
		patience = time.Second
	}
	leaving, giveUp := context.WithDeadline(a.ctx, a.uplink.LastHeard().Add(patience))
	defer giveUp()
	a.session.leave(leaving)
}

// How long an agent that is told to stop waits for services that may be ending with it.
const (
	dyingPatience = 200 * time.Millisecond
	// FrozenPatience is for a pause, which would end with the agent. A frozen service ends only when it is killed.
	FrozenPatience = 5 * time.Second
)

func (a *agent) close() {
	if host := a.clock.Load(); host != nil {
		_ = host.Close()
	}
	a.page.Unpin()
	a.freezer.Close()
	a.port.Close()
	a.dir.RemoveIfUnused()
}
