// Package coordinator is the fleet's one meeting point. It keeps the breakpoints
// and the hits, decides who holds the pause, joins the agents' parts of a stack,
// and serves the API. This package only wires the parts in its folders together.
package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"time"

	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/archive"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/breakpoints"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/inquest"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/mask"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/migrate"
	"lull.example/lull/internal/segment"
)

const (
	defaultHoldLimit       = 15 * time.Minute
	defaultIdleLimit       = 2 * time.Minute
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
	// Join is a ticket of the fleet that this coordinator belongs to. Without one, an empty home founds a fleet.
	Join string
	// FoundThree founds a fleet whose coordinators never confirm alone, so that no old disk of the founder's can. It is off because
	// such a fleet answers nothing until its second coordinator has joined. Turn it on wherever there will be three. See journal/founding-as-three.md.
	FoundThree bool
	// Restore is a backup to start from.
	Restore string
	// Alone brings back a fleet that has no quorum, from this home's own state. It is off because whatever only the other coordinators
	// had is lost. Turn it on once, when those are gone for good. See journal/switches.md.
	Alone bool
	// Recover does what `lull recover` does whenever the disk turns out to be old or empty, so that nobody has to. It is off because a newer
	// disk or a backup would bring back more. `lull up` turns it on, since its fleet has no operator. See journal/switches.md.
	Recover bool
	// TightestTimeout is the fleet's shortest election timeout, which sets how far clocks may differ.
	TightestTimeout time.Duration
	// SnapshotWait is how long a request may wait for its snapshot while the clock runs. Zero means four fifths of the tightest timeout.
	SnapshotWait time.Duration
	// StepWallClock repays 15 minutes of lag in under an hour, not six. It is off because a program that compares its wall clock with
	// its monotonic one notices. Turn it on if certificates from outside matter more than that. See journal/repaying-lag.md.
	StepWallClock bool
	// MaxLag ends a pause, and allows no other, once the fleet is so far behind real time. It is off because a long stop is then cut short.
	// Set it if something outside the fleet refuses requests from a clock that is far behind. See journal/repaying-lag.md.
	MaxLag      time.Duration
	HoldLimit   time.Duration // how long a hold lasts unless it is extended
	IdleLimit   time.Duration // how long a hold lasts while its user does nothing and others wait
	Snapshots   snapshots.Limits
	BuildsBytes int64 // of binaries that run no more, past which they move to the hosts
	// GoneCheck gives the platform's word on a silent host, which then leaves safely and by itself. It is off because only the operator
	// knows how to ask. Set it where hosts cannot be fenced, and so that fences fall. See journal/gone-hosts.md.
	GoneCheck inquest.Check
	// Certificate returns the one that browsers get, in place of a self-signed one at which they warn. It is off because lull has none
	// that they trust. Set it if you have one for the coordinators' names. See journal/page-as-debugger.md.
	Certificate func() *tls.Certificate
	// Saved says that its snapshot came in a file, which whoever has may read.
	Saved bool
	// SavedDoubt is the api.SavedPart.Doubt of that file.
	SavedDoubt string
	// Reader, if it is set, has the arguments with which this program runs a reader beside the coordinator.
	Reader []string
}

func (c Config) tolerance() time.Duration {
	return min(cmp.Or(c.TightestTimeout, defaultTightestTimeout)/100*clock.TolerancePercent, time.Second) // the most that the protocol allows
}

func (c Config) snapshotWait() time.Duration {
	return cmp.Or(c.SnapshotWait, c.TightestTimeout/5*4, hostapi.DefaultSnapshotWait)
}

// lead runs the coordinator until leading ends, with the term or at shutdown. To all its parts, losing the lead is a restart.
func (m *member) lead(leading context.Context, term *replica.Term, outdated func(why string)) (err error) {
	config, db := m.config, term.DB
	if err := migrate.Coordinator(db); err != nil {
		return err
	}
	ctx, end := context.WithCancel(term.Ctx)
	defer end()

	// The heap is small and stacks pass through it, so the collector would run for
	// every few of them. This is never touched, and only spaces the collections out.
	defer runtime.KeepAlive(make([]byte, ballastBytes))

	c := &coordinator{ctx: ctx, member: m, term: term, address: m.address, began: time.Now(), db: db, audit: &access.Audit{DB: db}, hosts: hosts.NewTable()}
	m.hosts.Store(c.hosts)
	c.hits = hits.New(db, func(ctx context.Context, patient bool) string { return c.recovery.AwaitHosts(ctx, patient) })
	db.Post(restore.NoteAuditEnd, func(error) {}) // the disk reports its own trouble
	err = c.openFiles(config)
	if err != nil {
		return err
	}
	if err := c.open(config); err != nil {
		return err
	}
	defer c.clock.Close()
	c.wire()
	c.pauses.Inherit(db)
	err = c.recovery.Open()
	if err != nil {
		return err
	}
	c.openRoster(config, m.port, outdated)
	if err := cmp.Or(c.roster.RecallFences(), c.roster.RecallDoubt()); err != nil {
		return err
	}
	m.keepDoubt.Store(new(c.roster.KeepDoubt))
	recalled := c.orders.Get() // the key's file may have had later revocations than the database
	c.orders.Remove(func(_ int, intent hostapi.Intent) bool { return c.tickets.IsByRevoked(intent, recalled) })

	var background sync.WaitGroup
	defer background.Wait()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	background.Go(func() { c.roster.Run(running) })
	background.Go(func() { c.followClock(running) })
	background.Go(func() { c.segments.Run(running) })
	background.Go(func() { c.keepHouse(running, c.segments.Sweep) })
	background.Go(func() { c.costs.Follow(running) })
	background.Go(func() { c.keepHouse(running, c.costs.Sample) })
	background.Go(func() { c.keepHouse(running, c.endWhatIsDue) })
	background.Go(func() { c.keepHouse(running, c.tidyDisk) })
	background.Go(func() { c.keepHouse(running, c.importer.Import) })
	background.Go(func() { c.keepHouse(running, c.sources.Look) })
	background.Go(func() { c.keepHouse(running, c.status.SampleClock) })
	background.Go(func() { c.keepHouse(running, c.recovery.Import) })
	background.Go(func() { c.keepHouse(running, c.recovery.KeepBlobs) })
	background.Go(func() { c.keepHouse(running, c.recovery.ArchiveBuilds) })
	background.Go(func() { c.keepHouse(running, c.handOverIfCramped) })
	background.Go(func() { c.pauses.GuardPauses(ctx, term.IsAlone()) })
	background.Go(func() { c.briefReaders(running) })
	background.Go(func() { c.readers.PrepareAhead(running) })
	if config.Reader != nil {
		background.Go(func() { c.readers.KeepChild(running, config.Home, config.Reader) })
	}
	context.AfterFunc(leading, func() {
		hasNextTerm := term.Ctx.Err() != nil
		if !hasNextTerm && !term.IsAlone() { // the fleet goes on, and so do its users
			hasNextTerm = true
			c.taking.Drain(ctx)
			c.pauses.StoreHolds()
		}
		end()
		if len(c.floor.Legacy().Holds) == 0 || !hasNextTerm { // or else the next term inherits the pause
			c.pauses.ResumeForShutdown()
		}
		stop()
	})
	m.front.serve(running, term, c.routes())
	return nil
}

// openFiles takes up the binaries and their source.
func (c *coordinator) openFiles(config Config) (err error) {
	c.blobs, err = c.member.mirror.Lead(c.ctx, c.db, func(name string) { c.audit.Post("lull", "file lost", name) })
	if err != nil {
		return err
	}
	c.binaries, c.sourceFiles = builds.Open(config.Home.Builds()), builds.Sources(config.Home.Sources())
	c.readers = readers.New(c.ctx, c.binaries, func() readers.Census { return c.recovery.Census() })
	c.readers.Copies = c.blobs
	return nil
}

// openSnapshots needs the roster, since that lists the places of their segments.
func (c *coordinator) openSnapshots(config Config) (err error) {
	if c.segments, err = segments.Open(c.ctx, c.db, c.sites); err != nil {
		return err
	}
	c.snapshots, err = snapshots.Open(snapshots.Config{
		Limits: config.Snapshots, DB: c.db, Segments: c.segments, SyncBuild: c.binaries.Sync, HasStored: c.blobs.HasStored, Audit: c.audit.Post,
		Dir: config.Home.Snapshots(), Removing: func(name string) error { return c.blobs.Remove(blobs.Snapshots + name) },
	})
	if err != nil {
		return err
	}
	c.segments.Keep(segment.Heaps, c.snapshots.Keeper)
	c.segments.Keep(segment.Requests, c.snapshots.Keeper)
	for _, kept := range c.snapshots.Files() {
		kept.Private = kept.Private && !config.Saved
	}
	c.archive = &archive.Archive{DB: c.db, Binaries: c.binaries, Local: c.member.segments, Segments: c.segments, Bytes: cmp.Or(config.BuildsBytes, archive.DefaultBytes)}
	c.readers.Restore, c.blobs.IsArchived = c.archive.Restore, c.archive.Has
	c.segments.Keep(segment.Builds, c.archive.Keeper)
	return c.archive.Open()
}

func (c *coordinator) open(config Config) (err error) {
	c.tickets = &access.Tickets{Recoveries: &c.recoveries, Hosts: c.hosts, Issuer: c.member.issuer}
	if c.orders, err = intents.Open(c.db, c.tickets.OwnFleet(), c.tickets.TagKey()); err != nil {
		return err
	}
	c.orders.InGroup = !c.member.IsAlone()
	if err := c.openSnapshots(config); err != nil {
		return err
	}
	c.tickets.Orders = c.orders
	c.tickets.RecallRevocations()
	c.orders.Retry() // a new fleet's are not stored yet
	if err := c.startClock(config.tolerance(), config.StepWallClock); err != nil {
		return err
	}
	c.floor = floor.New(c.ctx, c.clock, crew{c}, cmp.Or(config.HoldLimit, defaultHoldLimit), c.audit.Post)
	if c.windows, err = windows.Open(c.db, c.orders, c.clock, c.floor, config.tolerance(), config.MaxLag); err != nil {
		return err
	}
	c.reach = &reach.Service{Orders: c.orders, Hosts: c.hosts, Readers: c.readers}
	c.counts = breakpoints.OpenCounts(c.db, c.hits, c.orders, c.hosts, c.member.IsAlone, c.unheard)
	if c.masks, err = mask.Open(c.db); err != nil {
		return err
	}
	c.skips, err = breakpoints.OpenSkips(c.db, c.orders, c.hosts)
	return err
}

func (c *coordinator) openRoster(config Config, port endpoint.Endpoint, outdated func(why string)) {
	unsure := c.member.mayBeOld && c.term.IsAlone()
	c.member.mayBeOld = false
	c.roster = roster.New(roster.Config{
		Ctx: c.ctx, Address: c.address, Everywhere: port.Address().Addr().IsUnspecified(), Unsure: unsure,
		Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Recoveries: &c.recoveries, Clock: c.clock, Tickets: c.tickets,
		DB: c.db, Mark: c.term.Mark, Committed: &c.member.Applied, IsAlone: c.term.IsAlone, Outdated: outdated, HasTicket: config.Join != "",
		Caller: func(ctx context.Context) roster.Caller {
			who := access.CallerOf(ctx)
			return roster.Caller{Claim: who.Claim, Session: who.Session, From: who.From}
		},
		GoneCheck: config.GoneCheck,
		CheckName: func(name string) error { return access.CheckName("host", name) },
		Audit:     c.audit.Post,
		Leaving: func(ctx context.Context, link *hosts.Link) {
			c.readers.Gather(ctx, link.Client)
			c.recovery.Leaving(ctx, link)
			c.skips.Save()
			c.db.Settle()
		},
		Owes:             c.recovery.Owes,
		ForgetEarlierKey: c.recovery.DropForeign,
		Revoked:          c.admin.CutOff,
		HostsChanged:     func() { c.clock.UpdateDemand(0) },
		Recovered: func() { // their prompts and editors have yet to call this coordinator
			c.pauses.AwaitInheritance()
			for _, intent := range c.orders.Get().Intents.ByID {
				c.pauses.Sessions.Touch(access.HolderOf(intent))
			}
		},
	})
	c.admin.Roster, c.status.Fences = c.roster, c.roster.Fences
}

// unheard is counts.Fleet's Unheard.
func (c *coordinator) unheard(holds bool) []string {
	orders := c.orders.Get()
	awaited := c.recoveries.Awaited(orders, c.hosts)
	if holds {
		return awaited
	}
	return append(c.hosts.NotUpgraded(orders.Roster), awaited...)
}

func (c *coordinator) keepHouse(ctx context.Context, chores func(context.Context)) {
	_ = c.recoveries.Await(ctx) // the loop sees the end of ctx
	for ; ctx.Err() == nil; notify.SleepToBeat(ctx, housekeepingPeriod) {
		chores(ctx)
	}
}

// endWhatIsDue must not hang on the disk, since the fleet may be waiting for it.
func (c *coordinator) endWhatIsDue(ctx context.Context) {
	c.pauses.ExpireHolds(ctx)
	c.pauses.ExpireSessions(ctx)
	c.pauses.WatchLag(ctx)
	c.breakpoints.ExpireBreakpoints()
}

func (c *coordinator) tidyDisk(ctx context.Context) {
	c.taking.SettleAbandoned(ctx)
	c.snapshots.Confirm()
	c.breakpoints.ClearFinished()
	c.breakpoints.FollowRoster()
	c.snapshots.Expire(time.Now())
	c.skips.Save()
	c.orders.Retry()
}

// briefReaders keeps the readers ready for the builds that the fleet runs.
func (c *coordinator) briefReaders(ctx context.Context) {
	for ; ctx.Err() == nil; notify.SleepToBeat(ctx, housekeepingPeriod) {
		c.readers.Brief()
	}
}
