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
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/plans"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/libcwait"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/ticket"
)

// Config says how to run an agent. Only Home is required once it has joined.
type Config struct {
	Home      home.Home
	Join      string // a host's ticket
	Name      string // by default the machine's
	Listen    string // by default a free port on the interface that leads to the coordinator
	Advertise string // where others reach it, if not at Listen
	Users     []int  // who may start services, besides its own user and root
}

// Ways for an agent to end that are not failures.
var (
	// ErrRestart asks for a new agent in this one's place.
	ErrRestart = errors.New("the agent must restart")
	// ErrAbandoned, as the cause of the context's end, leaves the breakpoints armed for the next agent.
	ErrAbandoned = errors.New("the agent's watchdog has gone")
)

type agent struct {
	ctx         context.Context // ends at shutdown
	config      Config
	ticket      ticket.Ticket
	started     time.Time
	db          *store.DB
	dir         runDir
	port        endpoint.Endpoint
	identity    rpc.Identity
	page        *clock.Page
	clock       atomic.Pointer[pacer.Host] // nil until the host has been given its id
	freezer     *freeze.Freezer
	plans       *plans.Book
	builds      *builds.Store
	keptBuilds  atomic.Pointer[[]target.BuildID]
	froze       notify.Signal // some members have been frozen
	orders      *orderCopy
	members     members
	parked      parkedHits
	steps       stepTable
	losses      *losses
	counts      *counts.Table
	outbox      *outbox
	enrolment   *enrolmentCopy
	uplink      uplink
	governor    *governor.Governor
	suspensions suspensions
	unread      unreadQueue
	shots       sync.Map   // of *shot, by shotKey, while each is taken
	preparing   sync.Mutex // see prepareImages
	libc        libcwait.Installer

	launcher  *launch.Server
	probed    sync.Map      // of proc.ID: services whose probes are being answered
	strayHint chan struct{} // asks for a search for lost stubs

	freezing sync.Mutex // orders freezes and thaws
	frozen   bool
	stills   atomic.Int32 // see holdStill
	scanning sync.Mutex   // one reader of the rings at a time
	lastHits atomic.Int64 // when a ring last had hits, in real time
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if err := launch.CheckKernel(); err != nil {
		return err
	}
	proc.WakePromptly() // the whole fleet's clock waits for an agent that is late
	proc.CollectSeldom(12 << 20)
	if err := config.Home.Create(); err != nil {
		return err
	}
	db, err := store.Open(config.Home.AgentDB(), hitlog.Migration(keptHits, false))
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
	a := &agent{ctx: working, config: config, started: time.Now(), db: db, governor: governor.New(new(governor.HostMeter))}
	a.unread.agent = a
	if err := a.open(); err != nil {
		return err
	}
	defer a.close()
	socket, err := launch.Listen(config.Home.AgentSocket())
	if err != nil {
		return err
	}

	a.adoptProbes()
	tasks.Go(func() error { return a.launcher.Serve(working, socket) })
	tasks.Go(func() error { return a.watchStrays(working) })
	tasks.Go(func() error { return rpc.Serve(working, a.port.Calls, a.identity, a.routes()) })
	tasks.Go(func() error { return a.outbox.write(working, a.keepElsewhere) })
	tasks.Go(func() error { return a.unread.run(working) })
	tasks.Go(func() error { return a.governor.Run(working, a.fleetTime, a.brake) })
	tasks.Go(a.watchRings)
	tasks.Go(a.judgePasses)
	a.followCounts()
	tasks.Go(a.stayJoined)
	tasks.Go(a.guardConnections)
	go a.armAll()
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
	if a.ticket, err = loadTicket(a.config); err != nil {
		return err
	}
	if a.dir, err = openRunDir(a.config.Home); err != nil {
		return err
	}
	if a.orders, err = openOrderCopy(a.db, a.dir); err != nil {
		return err
	}
	if a.losses, err = openLosses(a.dir, *a.orders.get(), func() { a.uplink.inventoryChanged() }); err != nil {
		return err
	}
	if a.outbox, err = openOutbox(a.db); err != nil {
		return err
	}
	a.outbox.giveTo(*a.orders.get())
	if a.enrolment, err = openEnrolment(a.db, a.config.Home); err != nil {
		return err
	}
	if err := a.enrolment.findCoordinator(a.ticket); err != nil {
		return err
	}
	enrolled := a.enrolment.get()
	a.uplink.name = cmp.Or(a.config.Name, enrolled.Name)
	if a.port, err = a.listen(enrolled); err != nil {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if a.identity, err = rpc.NewIdentity(key); err != nil {
		return err
	}
	if a.page, err = clock.OpenPage(a.dir.clockPage()); err != nil {
		return err
	}
	a.counts = &counts.Table{Now: a.page.Real}
	if a.counts.Counters, err = trap.OpenCounters(a.dir.path("counts")); err != nil {
		return err
	}
	a.freezer = freeze.New()
	a.plans, a.builds = plans.Open(a.config.Home.Plans()), builds.Open(a.config.Home.AgentBuilds())
	a.listBuilds()
	if err := a.openFamilies(); err != nil {
		return err
	}
	if err := a.adoptMembers(); err != nil {
		return err
	}
	a.adoptUnrecorded()
	if a.enrolment.isCurrent(a.ticket) {
		return a.startClock(enrolled) // the host's peers need it back, coordinator or not
	}
	return nil
}

// listen prefers the last port, which the other hosts already know.
func (a *agent) listen(enrolled enrolment) (endpoint.Endpoint, error) {
	if a.config.Listen != "" {
		return endpoint.Listen(a.config.Listen)
	}
	route, err := net.Dial("udp", enrolled.Reached.String()) // sends nothing
	if err != nil {
		return endpoint.Endpoint{}, fmt.Errorf("there is no route to the coordinator: %w", err)
	}
	defer route.Close()
	host := route.LocalAddr().(*net.UDPAddr).IP.String()
	if port, err := endpoint.Listen(net.JoinHostPort(host, strconv.Itoa(int(enrolled.Port)))); err == nil {
		return port, nil
	}
	return endpoint.Listen(net.JoinHostPort(host, "0"))
}

// address returns where the coordinator should call this agent.
func (a *agent) address() string {
	local := a.port.Address()
	if local.Addr().IsUnspecified() {
		return cmp.Or(a.config.Advertise, fmt.Sprintf(":%d", local.Port()))
	}
	return cmp.Or(a.config.Advertise, local.String())
}

// signOff prepares the host to go on with no agent.
func (a *agent) signOff(cause error) {
	if !errors.Is(cause, ErrAbandoned) {
		a.launcher.Gate.Shut()
		for _, m := range a.members.all() {
			m.disarm()
		}
		a.awaitDying(FrozenPatience, func() bool {
			a.freezing.Lock()
			defer a.freezing.Unlock()
			return a.frozen
		})
	}
	ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
	defer cancel()
	every := func(int) bool { return true }
	a.flushHits(ctx, every)
	a.awaitDying(dyingPatience, func() bool { return true })
	a.flushHits(ctx, every)
	if !errors.Is(cause, ErrAbandoned) && peek(&a.uplink, &a.uplink.client) != nil {
		giving, cancel := context.WithTimeout(ctx, flushPatience/4)
		defer cancel()
		a.counts.Flush(giving)
	}
	if count := len(a.members.living()); count > 0 {
		slog.Warn("services still run here, so stops stay off until the agent returns or the host is forgotten", "processes", count)
		return
	}
	if ctx.Err() == nil { // their hits are on disk, even those that still waited for a pause to end
		for _, m := range a.members.all() {
			a.dir.drop(m.Incarnation)
		}
	}
	patience := LeavePatience
	if errors.Is(cause, ErrAbandoned) { // the next agent waits for this one to end
		patience = time.Second
	}
	leaving, giveUp := context.WithDeadline(a.ctx, a.uplink.lastHeard().Add(patience))
	defer giveUp()
	a.leave(leaving)
}

// How long an agent that is told to stop waits for services that may be ending with it.
const (
	dyingPatience = 200 * time.Millisecond
	// FrozenPatience is for a pause, which would end with the agent. A frozen service ends only when it is killed.
	FrozenPatience = 5 * time.Second
)

// awaitDying waits for the services to go, since the agent must not leave their files behind.
func (a *agent) awaitDying(patience time.Duration, while func() bool) {
	for began := time.Now(); len(a.members.living()) > 0 && time.Since(began) < patience && while(); time.Sleep(5 * time.Millisecond) {
		for _, m := range a.members.living() {
			if !m.ID.Alive() {
				a.noteExit(m)
			}
		}
	}
}

func (a *agent) close() {
	if host := a.clock.Load(); host != nil {
		_ = host.Close()
	}
	a.page.Unpin()
	a.freezer.Close()
	a.port.Close()
	a.dir.removeIfUnused()
}
