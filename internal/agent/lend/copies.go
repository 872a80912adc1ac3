package lend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

const (
	// warmPeriod is how often a host makes ready for snapshots, while some breakpoint takes them.
	warmPeriod = 2 * time.Second
	// aheadSize bounds what is picked out for the first reading of a copy's stack.
	aheadSize = 256 << 10
	// largestSpooled is the largest frozen process that is copied in the pause. A larger one is forked if it can be, which is quicker.
	largestSpooled = 32 << 20
)

// A Copies copies members, and holds the copies until they have been written.
type Copies struct {
	Lender
	Helpers
	ctx         context.Context
	orders      *orders.Copy
	governor    *governor.Governor
	leases      leases
	early       sync.Map // of what returns a *heldCopy, by earlyKey
	glances     glances
	forks       forkRoom
	fitness     fitnesses
	slowForks   slowForks
	heaps       heaps
	histories   histories
	storing     pace
	smallWrites atomic.Int32 // see pacer
	wroteAt     atomic.Int64 // when writing last made progress
	ledSince    atomic.Int64 // as in the last welcome

	mu    sync.Mutex
	bases map[baseKey]*base
}

// Helpers are the other parts of the agent that a Copies uses.
type Helpers struct {
	Spools *dump.Spools
	// Dip slows the host's clock so that a freeze, which begins now, shows as at most seen. It reports whether it could.
	Dip func(freeze, seen time.Duration) bool
	// Steps returns what a private step from a thread will read, as far as it gets in some time.
	Steps func(context.Context, *members.Member, io.ReaderAt, trap.Registers, time.Duration) ([]image.Range, error)
}

// A base is a process's last copy for a record.
type (
	baseKey struct {
		record      string
		incarnation uint64
	}
	base struct {
		*dump.Copy
		moment uint64
		expiry *time.Timer
	}
)

// NewCopies returns one that holds nothing yet.
func NewCopies(ctx context.Context, from Lender, with Helpers, current *orders.Copy, budget *governor.Governor) *Copies {
	return &Copies{Lender: from, Helpers: with, ctx: ctx, orders: current, governor: budget, bases: map[baseKey]*base{}}
}

// Expect makes ready for the snapshots of a new breakpoint.
func (a *Copies) Expect() {
	if a.hasBreakpoint(hostapi.Intent.Keeps) {
		a.heaps.want()
	}
}

func (a *Copies) hasBreakpoint(matches func(hostapi.Intent) bool) bool {
	for _, intent := range a.orders.Get().Intents.ByID {
		if matches(intent) {
			return true
		}
	}
	return false
}

// threadOf returns the thread of a start's hit, or nil if it has no hit.
func (a *Copies) threadOf(m *members.Member, start hostapi.Start) (*target.Thread, error) {
	if start.Hit == 0 {
		return nil, nil //nolint:nilnil // as above
	}
	p := a.Parked.Find(m, start.Hit)
	if p == nil {
		return nil, trap.ErrNotParked
	}
	thread, err := m.Local.Thread(p.Hit)
	return &thread, err
}

// stepRanges has none if the member's code is not loaded after some patience.
func (a *Copies) stepRanges(m *members.Member, memory io.ReaderAt, at trap.Registers, patience, limit time.Duration) []image.Range {
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	ranges, _ := a.Steps(ctx, m, memory, at, limit)
	return ranges
}

// Dump answers the call of that name.
func (a *Copies) Dump(ctx context.Context, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	if request.IsGlanced {
		return a.dumpGlanced(request)
	}
	reply, err := a.dumpFrozen(ctx, request)
	if request.Record != "" && (errors.Is(err, target.ErrRunning) || errors.Is(err, errMomentOver)) { // a step that has just ended still ran it
		a.Pauses.Settle()
		reply, err = a.dumpFrozen(ctx, request)
	}
	if err != nil || request.Step == "" {
		return reply, err
	}
	reply.Surveyed, _ = a.Survey(ctx, request.Start) // a plain build has no callers
	if p := a.Parked.At(request.Start); p != nil {
		p.NoteCopied(request.Step)
	}
	return reply, nil
}

func (a *Copies) dumpFrozen(ctx context.Context, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	r := reading{request: request}
	moment, err := members.Read(a.Members, request.Incarnation, func(m *members.Member) (uint64, error) {
		moment, err := a.Pauses.AwaitFrozen(ctx, m)
		if err == nil {
			r.hit, err = a.threadOf(m, request.Start)
		}
		return moment, err
	})
	if err != nil {
		return hostapi.Dumped{}, err
	}
	at, key := hostapi.Moment{Incarnation: request.Incarnation, Number: moment}, baseKey{request.Record, request.Incarnation}
	var last *dump.Copy
	if b := a.baseOf(key); b != nil && request.Follows {
		if last = b.Copy; b.moment == moment {
			return hostapi.Dumped{Unchanged: true, Hit: r.hit}, nil
		}
	}
	var parts []image.Part
	var looking sync.WaitGroup
	looking.Go(func() {
		var objects *image.Memory
		copied, err := during(a.Members, at, func(m *members.Member) (copied []image.Part, _ error) {
			copied, objects = stackParts(m, nil, r.hit, request)
			return copied, nil
		})
		if err == nil { // or else the whole copy fails too
			parts, r.objects = copied, objects
		}
	})
	c, err := a.leases.lendBest(request, at, func() (*heldCopy, error) {
		if c := a.takeEarly(earlyKey{at, last}); c != nil {
			return c, nil
		}
		return during(a.Members, at, func(m *members.Member) (*heldCopy, error) { return a.copyFrozen(m, request, last) })
	})
	if looking.Wait(); err != nil {
		return hostapi.Dumped{}, err
	}
	if request.Record != "" {
		a.setBase(key, &base{Copy: c.Copy, moment: moment})
	}
	return a.dumped(c, r, parts), nil
}

// dumped ends a Dump whose copy has been lent.
func (a *Copies) dumped(c *heldCopy, r reading, stack []image.Part) hostapi.Dumped {
	a.leases.update(r.request.Name, func(l *lease) { l.reading = r })
	return hostapi.Dumped{Build: target.BuildID(c.Build), Lacks: c.Lacks, NeedsPause: c.NeedsPause, Hit: r.hit, Stack: stack, Crowded: a.Spools.Crowded() || a.forks.count() > mostForks/4}
}

// copyFrozen may return a copy with its error, which must then be closed.
func (a *Copies) copyFrozen(m *members.Member, request hostapi.DumpRequest, last *dump.Copy) (*heldCopy, error) {
	c := &heldCopy{member: m, still: target.Standstill{Identity: m.Local.IdentityNow(), Parked: m.Local.Parked(), Detours: m.Local.Detours()}}
	var err error
	if c.still.Frozen, err = m.Local.Frozen(); err != nil {
		return nil, err
	}
	source := sourceOf(m)
	// The forks of a container's first process end with it, which a single copy need not risk.
	if proc.Written(m.PID) > largestSpooled && (request.Record != "" || !a.fitness.of(m, fitnessLife).isInit) {
		c.Copy, c.release = a.forkFrozen(m, source)
	}
	if c.Copy == nil {
		source.Roots = func() []image.Range { return a.rootsOf(m, request, true) }
		if c.Copy, err = a.Spools.Copy(source, last); err != nil {
			return nil, err
		}
	}
	c.still.Describe(&c.Image)
	return c, nil
}

// forkFrozen returns nil unless a fork has all that a copy in the pause would.
func (a *Copies) forkFrozen(m *members.Member, source dump.Source) (_ *dump.Copy, release func()) {
	g := a.glances.take(m, false, func(g *glimpse) {
		g.source, g.free = source, func() {}
		g.err = a.look(g, freeze.GlanceRequest{})
	})
	release = func() { a.glances.release(g) }
	if cmp.Or(g.err, g.whyUnforked) == nil {
		if c, err := g.CopyFrozen(); err == nil {
			return c, release
		}
	}
	release()
	return nil, nil
}

var (
	errGlanceGone = rpc.Errorf(rpc.Conflict, "its agent restarted, or gave up waiting")
	errForkGone   = rpc.Errorf(rpc.Conflict, "%v", dump.ErrForkGone)
)

// dumpGlanced is Dump for a process that has been glanced at. It may have ended since.
func (a *Copies) dumpGlanced(request hostapi.DumpRequest) (hostapi.Dumped, error) {
	a.giveWay() // to the first reading
	g := a.glances.use(request.Name)
	if g == nil {
		return hostapi.Dumped{}, errGlanceGone
	}
	defer a.glances.release(g.glimpse)
	defer a.glances.drop(request.Name)
	if g.hit != nil {
		request.G = g.hit.Registers.G()
	}
	var parts []image.Part
	var copying sync.WaitGroup
	r := reading{request: request, hit: g.hit}
	copying.Go(func() { parts, r.objects = g.stackParts(request) })
	c, err := a.leases.lendBest(request, g.moment, func() (*heldCopy, error) { return a.hold(g.glimpse) })
	if copying.Wait(); err != nil {
		return hostapi.Dumped{}, asFault(err)
	}
	return a.dumped(c, r, parts), nil
}

// hold makes a copy that reads a glimpse.
func (a *Copies) hold(g *glimpse) (_ *heldCopy, err error) {
	c := &heldCopy{member: g.member, still: g.rest}
	if g.source.Roots != nil {
		c.fallback, err = g.CopyPages(cmp.Or(g.whyUnforked, dump.ErrForkGone))
		c.Copy = c.fallback
	}
	if g.whyUnforked == nil {
		if forked, failure := g.CopyFork(); failure == nil || c.fallback == nil {
			c.Copy, err = forked, failure
		}
	}
	if err != nil {
		return nil, err
	}
	if c.Copy == c.fallback {
		c.fallback, c.NeedsPause = nil, !errors.Is(g.whyUnforked, errPastPace)
	} else if c.fallback != nil {
		g.rest.Describe(&c.fallback.Image)
	}
	g.rest.Describe(&c.Image)
	a.glances.retain(g)
	c.release = func() { a.glances.release(g) }
	return c, nil
}

func sourceOf(m *members.Member) dump.Source {
	source := dump.Source{PID: m.PID, Memory: m.Local}
	if p, err := m.Copier(); err == nil {
		source.Runtime = p.Tables()
	}
	if m.Traps != nil {
		m.Traps.EachKeptArea(func(addr, size uint64) {
			source.Assigned = append(source.Assigned, image.Range{Addr: addr, Size: size})
		})
	}
	return source
}

func (a *Copies) baseOf(key baseKey) *base {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := a.bases[key]
	if b != nil {
		b.expiry.Reset(hostapi.DumpLife)
	}
	return b
}

func (a *Copies) setBase(key baseKey, b *base) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if old := a.bases[key]; old != nil {
		old.expiry.Stop()
	}
	a.bases[key], b.expiry = b, time.AfterFunc(hostapi.DumpLife, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.bases, key)
	})
}
