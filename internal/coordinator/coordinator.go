// Package coordinator is the fleet's one meeting point. It keeps the breakpoints
// and the hits, decides who holds the pause, joins the agents' parts of a stack,
// and serves the API. Losing it only ends a pause: the agents keep a copy of
// what matters, and give it back when it returns.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

const (
	defaultHoldLimit       = 15 * time.Minute
	defaultTightestTimeout = 100 * time.Millisecond
	// housekeepingPeriod is how often holds, sessions and breakpoints are checked for expiry.
	housekeepingPeriod = 250 * time.Millisecond
	ballastBytes       = 16 << 20
)

// Config says how to run a coordinator. Only Home is required.
type Config struct {
	Home      home.Home
	Listen    string // by default, where it listened last, or a port on loopback
	Advertise string // where others reach it, if not at Listen
	// TightestTimeout is the fleet's shortest election timeout, which sets how far clocks may differ.
	TightestTimeout time.Duration
	HoldLimit       time.Duration // how long a hold lasts unless it is extended
	Snapshots       snapshots.Limits
	// UnreachableIsGone drops a host that nobody can reach, even if it had services.
	UnreachableIsGone bool
	// Saved says that its snapshot came in a file, which whoever has may read.
	Saved bool
	// Reader, if it is set, has the arguments with which this program runs a reader beside the coordinator.
	Reader []string
}

// A coordinator is its services, each of which answers a part of the API.
type coordinator struct {
	*fleet
	roster      *roster.Roster
	breakpoints *breakpointService
	images      *imageService
	reading     *readService
	pauses      *pauseService
	keeping     *snapshotService
	sources     *sourceKeeper
	copier      *auditCopier
	admin       *adminService
	status      *statusService
	metrics     *metrics
}

func newCoordinator(f *fleet) *coordinator {
	c := &coordinator{fleet: f, breakpoints: &breakpointService{fleet: f}, images: &imageService{fleet: f}, status: &statusService{fleet: f}}
	c.reading = &readService{f, c.images}
	c.keeping = &snapshotService{fleet: f}
	c.pauses = &pauseService{f, c.breakpoints, c.reading}
	c.admin = &adminService{fleet: f, pauses: c.pauses}
	return c
}

// Run serves until ctx ends. If its file turns out to be damaged, it starts afresh on the same port.
func Run(ctx context.Context, config Config) error {
	proc.CollectSeldom(32 << 20)
	if err := config.Home.Create(); err != nil {
		return err
	}
	for {
		if err := serve(ctx, config); !errors.Is(err, store.ErrDamaged) || ctx.Err() != nil {
			return err
		}
	}
}

func serve(ctx context.Context, config Config) (err error) {
	db, err := store.Open(config.Home.CoordinatorDB(), hits.Migration)
	if errors.Is(err, store.ErrInUse) {
		return fmt.Errorf("a coordinator already runs in %s; stop it, or set %s to another folder", config.Home, home.Variable)
	}
	if err != nil {
		return err
	}
	defer db.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		_ = notify.Await(ctx, db.Damaged())
		end()
	}()
	defer func() {
		if db.IsDamaged() {
			err = store.ErrDamaged
		}
	}()
	port, err := listen(db, config.Listen, config.Home)
	if err != nil {
		return err
	}
	defer port.Close()

	// The heap is small and stacks pass through it, so the collector would run for
	// every few of them. This is never touched, and only spaces the collections out.
	defer runtime.KeepAlive(make([]byte, ballastBytes))

	_, keyErr := os.Stat(config.Home.Identity())
	c := newCoordinator(&fleet{ctx: ctx, began: time.Now(), db: db, audit: auditLog{db}, hosts: hosts.NewTable()})
	c.hits = hits.New(db, c.awaitHosts)
	lastAudited, err := store.Read(db, auditEntries.Last)
	if err != nil {
		return err
	}
	c.audit.salvage()
	binaries := builds.Open(config.Home.Builds())
	c.snapshots = snapshots.Open(config.Home.Snapshots(), config.Snapshots, binaries, c.audit.post)
	for _, kept := range c.snapshots.List() {
		kept.Private = kept.Private && !config.Saved
	}
	c.sources = &sourceKeeper{fleet: c.fleet, store: builds.Sources(config.Home.Sources())}
	c.readers = readers.New(ctx, binaries, c.census)
	if err := c.open(config, port, keyErr == nil); err != nil {
		return err
	}
	defer c.clock.Close()
	defer c.breakpoints.counts.SaveAll()
	if c.copier, err = newAuditCopier(c.fleet, lastAudited); err != nil {
		return err
	}
	if c.backups, err = openBackups(c.fleet, binaries, c.sources.store, c.breakpoints.counts); err != nil {
		return err
	}
	c.openRoster(config, port, keyErr == nil)

	var background sync.WaitGroup
	defer background.Wait()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	background.Go(func() { c.roster.Run(running) })
	background.Go(func() { c.followClock(running) })
	background.Go(func() { c.keepHouse(running, c.endWhatIsDue) })
	background.Go(func() { c.keepHouse(running, c.tidyDisk) })
	background.Go(func() { c.keepHouse(running, c.copier.exchange) })
	background.Go(func() { c.keepHouse(running, c.sources.look) })
	for _, kind := range c.backups.kinds() {
		background.Go(func() { c.keepHouse(running, func(ctx context.Context) { c.backups.Run(ctx, kind) }) })
	}
	background.Go(func() { c.reading.briefReaders(running) })
	if config.Reader != nil {
		background.Go(func() { c.readers.KeepChild(running, config.Home, config.Reader) })
	}
	context.AfterFunc(ctx, func() {
		c.pauses.resumeForShutdown()
		stop()
	})
	slog.Info("coordinator listening", "address", c.address)
	return rpc.Serve(running, port.Calls, c.tickets.issuer.Identity, c.routes())
}

func (c *coordinator) open(config Config, port endpoint.Endpoint, ranBefore bool) (err error) {
	c.tickets = &tickets{recoveries: &c.recoveries, hosts: c.hosts}
	if c.tickets.issuer, err = ticket.OpenIssuer(config.Home.Identity()); err != nil {
		return err
	}
	if c.orders, err = intents.Open(c.db, c.tickets.OwnFleet(), c.tickets.tagKey()); err != nil {
		return err
	}
	c.tickets.orders = c.orders
	c.tickets.recallRevocations(ranBefore && c.orders.WasLost)
	c.orders.Retry() // or the next start would take a new fleet's for a lost one
	local, public := port.Address().String(), port.Address().String()
	if port.Address().Addr().IsUnspecified() {
		number := strconv.Itoa(int(port.Address().Port()))
		local, public = net.JoinHostPort("127.0.0.1", number), net.JoinHostPort(endpoint.PublicHost(c.ctx), number)
	}
	c.address = cmp.Or(config.Advertise, public)
	if err := config.Home.Login(c.tickets.issuer.Issue(local, ticket.Claim{User: api.User{Name: administrator, Role: api.RoleAdmin}})); err != nil {
		return err
	}
	if err := c.startClock(port, cmp.Or(config.TightestTimeout, defaultTightestTimeout)); err != nil {
		return err
	}
	c.floor = floor.New(c.ctx, c.clock, c.pauses, cmp.Or(config.HoldLimit, defaultHoldLimit), c.audit.post)
	c.breakpoints.counts, c.metrics = c.breakpoints.openCounts(), newMetrics(c)
	return nil
}

func (c *coordinator) openRoster(config Config, port endpoint.Endpoint, ranBefore bool) {
	c.roster = roster.New(roster.Config{
		Ctx: c.ctx, Address: c.address, Everywhere: port.Address().Addr().IsUnspecified(), RanBefore: ranBefore, UnreachableIsGone: config.UnreachableIsGone,
		Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Counts: c.breakpoints.counts, Recoveries: &c.recoveries, Clock: c.clock, Tickets: c.tickets,
		Caller: func(ctx context.Context) roster.Caller {
			who := callerOf(ctx)
			return roster.Caller{Claim: who.Claim, Session: who.session, From: who.from}
		},
		CheckName: func(name string) error { return checkName("host", name) },
		Audit:     c.audit.post,
		Leaving: func(ctx context.Context, link *hosts.Link) {
			c.readers.Gather(ctx, link.Client)
			c.backups.takeOver(ctx, link)
		},
		Owes:             c.backups.owes,
		ForgetEarlierKey: c.backups.DropForeign,
		Revoked:          c.admin.cutOff,
		HostsChanged:     func() { c.clock.updateDemand(0) },
		Recovered: func() { // their prompts and editors have yet to call this coordinator
			for _, intent := range c.orders.Get().Intents.ByID {
				c.sessions.touch(holderOf(intent))
			}
		},
	})
	c.admin.roster = c.roster
}

func (c *coordinator) keepHouse(ctx context.Context, chores func(context.Context)) {
	_ = c.recoveries.Await(ctx) // the loop sees the end of ctx
	for ; ctx.Err() == nil; notify.Sleep(ctx, housekeepingPeriod) {
		chores(ctx)
	}
}

// endWhatIsDue must not hang on the disk, since the fleet may be waiting for it.
func (c *coordinator) endWhatIsDue(ctx context.Context) {
	c.pauses.expireHolds(ctx)
	c.pauses.expireSessions(ctx)
	c.breakpoints.expireBreakpoints()
}

func (c *coordinator) tidyDisk(context.Context) {
	c.breakpoints.clearFinished()
	if len(c.backups.Unread(c.backups.ofHits)) == 0 { // or else hits that are on their way would be made up for
		c.breakpoints.counts.FollowRoster()
	}
	c.breakpoints.counts.SaveDue()
	c.snapshots.Expire(time.Now())
	c.backups.settleDoubts()
	c.orders.Retry()
}
