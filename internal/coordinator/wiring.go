package coordinator

import (
	"cmp"
	"context"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/admin"
	"lull.example/lull/internal/coordinator/archive"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/breakpoints"
	"lull.example/lull/internal/coordinator/checkpoints"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/costs"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/mask"
	"lull.example/lull/internal/coordinator/pauses"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/recovery"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/requests"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/coordinator/sources"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/status"
	"lull.example/lull/internal/coordinator/steps"
	"lull.example/lull/internal/coordinator/taking"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/segment"
)

// A coordinator is its parts, each of which guards its own state. A lock is held across a call to another part only in these orders:
//
//	the roster, orders, and then hosts or the disk
//	windows, and then the floor or the clock
//	floor or clock, and then the pacer
//	floor, and then the disk's queue, which never waits
type coordinator struct {
	ctx     context.Context // ends with the term, or at shutdown
	member  *member
	term    *replica.Term
	began   time.Time
	address string
	db      *store.DB

	orders      *intents.Book
	hosts       *hosts.Table
	roster      *roster.Roster
	recoveries  roster.Recoveries
	hits        *hits.Store
	counts      *counts.Counts
	skips       *breakpoints.Skips
	blobs       *blobs.Store
	binaries    *builds.Store
	sourceFiles builds.Sources
	segments    *segments.Index
	snapshots   *snapshots.Store
	archive     *archive.Archive
	backlog     backlog.Backlog
	readers     *readers.Pool
	reach       *reach.Service
	tickets     *access.Tickets
	audit       *access.Audit
	masks       *mask.List
	clock       *clock.Clock
	floor       *floor.Floor
	windows     *windows.Service
	recovery    *recovery.Service
	importer    *restore.AuditImporter

	// Each of these answers a part of the API.
	stacks      *stacks.Service
	breakpoints *breakpoints.Service
	pauses      *pauses.Service
	steps       *steps.Service
	taking      *taking.Service
	checkpoints *checkpoints.Service
	requests    *requests.Service
	sources     *sources.Service
	admin       *admin.Service
	status      *status.Service
	costs       *costs.Meter
	metrics     *status.Metrics
	saving      *restore.Backups
}

// wire makes the services, and gives each the parts that it uses.
func (c *coordinator) wire() {
	c.member.floor.Store(c.floor)
	c.hits.OnMissed = func(breakpoint int) { go c.windows.Missed(breakpoint) }
	c.recovery = &recovery.Service{
		Archive: c.archive, Began: c.began, DB: c.db, Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Snapshots: c.snapshots, Binaries: c.binaries, Sources: c.sourceFiles,
		Blobs: c.blobs, Recoveries: &c.recoveries, Tickets: c.tickets, Audit: c.audit, Reach: c.reach, IsSafe: c.hasThree,
		TakeSkips: func(skips breakpoints.SkipsByBoot) {
			c.skips.Merge(skips)
			c.skips.Save()
		},
	}
	c.stacks = &stacks.Service{
		Ctx: c.ctx, Address: c.address, DB: c.db, Hosts: c.hosts, Hits: c.hits, Snapshots: c.snapshots, Readers: c.readers, Recovery: c.recovery, Blobs: c.blobs,
		Tickets: c.tickets, Audit: c.audit, Clock: c.clock, Floor: c.floor, Reach: c.reach, Backlog: &c.backlog, SavedDoubt: c.member.config.SavedDoubt,
	}
	c.breakpoints = &breakpoints.Service{
		Ctx: c.ctx, Began: c.began, DB: c.db, Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Counts: c.counts,
		Recoveries: &c.recoveries, Skips: c.skips, Tickets: c.tickets, Audit: c.audit, Clock: c.clock, Floor: c.floor, Reach: c.reach,
		Windows: c.windows, Stacks: c.stacks, Admission: &c.backlog.Admission, SnapshotWait: c.member.config.snapshotWait(),
	}
	c.steps = &steps.Service{
		Ctx: c.ctx, Orders: c.orders, Hosts: c.hosts, Tickets: c.tickets, Clock: c.clock, Floor: c.floor, Reach: c.reach,
		Stacks: c.stacks, Breakpoints: c.breakpoints,
	}
	c.pauses = &pauses.Service{
		Ctx: c.ctx, Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Tickets: c.tickets, Audit: c.audit, Clock: c.clock, Floor: c.floor,
		Windows: c.windows, Reach: c.reach, Stacks: c.stacks, Breakpoints: c.breakpoints, Steps: c.steps, IdleLimit: cmp.Or(c.member.config.IdleLimit, defaultIdleLimit),
		MaxLag: c.member.config.MaxLag,
	}
	c.checkpoints = &checkpoints.Service{Ctx: c.ctx, Hosts: c.hosts, Reach: c.reach}
	c.taking = &taking.Service{
		Ctx: c.ctx, Hosts: c.hosts, Hits: c.hits, Snapshots: c.snapshots, Readers: c.readers, Recovery: c.recovery, Blobs: c.blobs, Audit: c.audit,
		Segments: c.segments, Counts: c.counts, Clock: c.clock, Floor: c.floor, Reach: c.reach, Stacks: c.stacks, Backlog: &c.backlog, Review: c.breakpoints.ReviewSnapshot,
		Checkpoints: c.checkpoints, Sources: c.sourceFiles, AwaitSource: func(ctx context.Context, build string) error { return c.sources.Await(ctx, c.ctx, build) },
	}
	c.requests = &requests.Service{Orders: c.orders, Hosts: c.hosts, Reach: c.reach, Floor: c.floor, Stacks: c.stacks, Clock: c.clock, Taking: c.taking}
	c.pauses.KeepPause = c.requests.KeepPause
	c.sources = &sources.Service{
		Store: c.sourceFiles, Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Snapshots: c.snapshots, Readers: c.readers, Recovery: c.recovery, Blobs: c.blobs,
		Reach: c.reach,
	}
	c.admin = &admin.Service{
		Ctx: c.ctx, Term: c.term, Address: c.address, DB: c.db, Orders: c.orders, Hosts: c.hosts, Tickets: c.tickets, Audit: c.audit,
		Clock: c.clock, Floor: c.floor, Breakpoints: c.breakpoints, Pauses: c.pauses,
	}
	c.costs = &costs.Meter{Orders: c.orders, Hosts: c.hosts, Clock: c.clock, Floor: c.floor, Windows: c.windows}
	c.status = &status.Service{
		Segments: c.segments, Term: c.term, Address: c.address, DB: c.db, Orders: c.orders, Hosts: c.hosts, Hits: c.hits, Readers: c.readers, Clock: c.clock,
		Floor: c.floor, Blobs: c.blobs, Users: c.pauses.Users, Costs: c.costs, Windows: c.windows, Stacks: c.stacks, Backlog: &c.backlog,
	}
	c.importer = &restore.AuditImporter{Audit: c.audit, Tickets: c.tickets, IsSafe: c.hasThree}
	c.saving = &restore.Backups{Ctx: c.ctx, Home: c.member.config.Home, DB: c.db, Key: c.member.issuer.KeyFile(), Audit: c.audit, Mend: c.blobs.Mend}
	c.saving.Segments, c.hits.Segments = c.segments, c.segments
	c.segments.Keep(segment.Hits, c.hits.NeededSegments)
	c.segments.Keep(segment.Floods, c.hits.NeededSegments)
	c.saving.AwaitStoring = c.taking.AwaitStoring
	c.saving.LacksFiles = func() bool { return c.blobs.Lacks("") }
	c.metrics = status.NewMetrics(c.status)
}

// hasThree reports whether what is committed would outlive any one disk.
func (c *coordinator) hasThree() bool { return c.member.Voters() == replica.MaxMembers }

// crew is the floor.Crew. The floor is made before the services that work for it.
type crew struct{ c *coordinator }

func (w crew) Step(s *floor.Step) { w.c.steps.Run(s) }

func (w crew) LetGo(e floor.LetGo) { w.c.pauses.LetGo(e) }

func (w crew) Taker(job floor.JobBegun) floor.Taker { return w.c.taking.Taker(job) }
