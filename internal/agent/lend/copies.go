package lend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

const (
	// warmPeriod is how often a host makes ready for snapshots, while some breakpoint takes them.
	warmPeriod = 2 * time.Second
	// warmPatience is how long setting a breakpoint waits for the buffer to be touched.
	warmPatience = 300 * time.Millisecond
	// aheadSize bounds what is picked out for the first reading of a copy's stack.
	aheadSize = 256 << 10
)

// A Copies copies members, and keeps the copies until they have been fetched.
type Copies struct {
	Lender
	ctx       context.Context
	orders    *orders.Copy
	governor  *governor.Governor
	buffer    *dump.Buffer
	leases    leases
	early     sync.Map // of what returns a *dump.Copy, by earlyKey
	glances   glances
	forks     forkRoom
	fitness   fitnesses
	slowForks slowForks
	heaps     heaps
	dip       Dip
	storing   pace
	ledSince  atomic.Int64 // as in the last welcome
	isAsked   atomic.Bool  // that leader has asked for a copy, so the leases are not an earlier one's

	mu    sync.Mutex
	bases map[baseKey]*base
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

// A Dip slows the host's clock so that a freeze, which begins now, shows as at most seen. It reports whether it could.
type Dip func(freeze, seen time.Duration) bool

// NewCopies returns one that holds at most some bytes at a time.
func NewCopies(ctx context.Context, from Lender, memory int, current *orders.Copy, budget *governor.Governor, dip Dip) *Copies {
	return &Copies{
		Lender: from, ctx: ctx, orders: current, governor: budget, dip: dip,
		buffer: dump.NewBuffer(memory), bases: map[baseKey]*base{},
	}
}

// Expect makes ready for the snapshots of a new breakpoint. Only a copy in a pause is worth waiting for the buffer.
func (a *Copies) Expect() {
	if a.hasBreakpoint(hostapi.Intent.Keeps) {
		a.heaps.want()
	}
	if a.hasBreakpoint(pausesToCopy) {
		a.warm(warmPatience)
	}
}

func pausesToCopy(intent hostapi.Intent) bool { return intent.Keeps() && intent.CanStop() }

func (a *Copies) hasBreakpoint(matches func(hostapi.Intent) bool) bool {
	for _, intent := range a.orders.Get().Intents.ByID {
		if matches(intent) {
			return true
		}
	}
	return false
}

// warm touches as much of the buffer as a deep request could need.
func (a *Copies) warm(patience time.Duration) {
	const deepRequest = 10
	var sizes []int
	for _, m := range a.Members.Living() {
		sizes = append(sizes, proc.Written(m.PID))
	}
	slices.Sort(sizes)
	total := 0
	for _, size := range sizes[max(0, len(sizes)-deepRequest):] {
		total += size + size/4
	}
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	a.buffer.Warm(ctx, total)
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

// Dump answers the call of that name.
func (a *Copies) Dump(ctx context.Context, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	reply, err := a.dump(ctx, request)
	if request.Record != "" && (errors.Is(err, target.ErrRunning) || errors.Is(err, errMomentOver)) { // a step that has just ended still ran it
		a.Pauses.Settle()
		reply, err = a.dump(ctx, request)
	}
	if err != nil || reply.NoRoom || request.Step == "" {
		return reply, err
	}
	reply.Surveyed, _ = a.Survey(ctx, request.Start) // a plain build has no callers
	if p := a.Parked.At(request.Start); p != nil {
		p.NoteCopied(request.Step)
	}
	return reply, nil
}

func (a *Copies) dump(ctx context.Context, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	a.isAsked.Store(true)
	a.leases.serve(request.Taker)
	if request.IsGlanced {
		return a.dumpGlanced(ctx, request)
	}
	var hit *target.Thread
	moment, err := members.Read(a.Members, request.Incarnation, func(m *members.Member) (uint64, error) {
		moment, err := a.Pauses.AwaitFrozen(ctx, m)
		if err == nil {
			hit, err = a.threadOf(m, request.Start)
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
			return hostapi.Dumped{Unchanged: true, Hit: hit}, nil
		}
	}
	var ahead hostapi.View
	var looking sync.WaitGroup
	if request.ReadSoon {
		looking.Go(func() { ahead, _ = a.Look(ctx, hostapi.LookRequest{Start: request.Start, Follow: aheadSize}) }) // it only saves round trips
	}
	var parts []image.Part
	looking.Go(func() {
		copied, err := during(a.Members, at, func(m *members.Member) ([]image.Part, error) { return stackParts(m, nil, hit, request), nil })
		if err == nil { // or else the whole copy fails too
			parts = copied
		}
	})
	c, err := a.leases.lendBest(request, at, func() (*dump.Copy, error) {
		if c := a.takeEarly(earlyKey{at, last}); c != nil {
			return c, nil
		}
		return during(a.Members, at, func(m *members.Member) (*dump.Copy, error) { return a.copyMember(m, request, last) })
	})
	looking.Wait()
	a.leases.setAhead(request.Name, ahead.Memory)
	if err == nil && request.Record != "" {
		a.setBase(key, &base{Copy: c, moment: moment})
	}
	reply, err := a.dumped(request, c, hit, err)
	reply.Stack = parts
	return reply, err
}

func (a *Copies) dumped(request hostapi.DumpRequest, c *dump.Copy, hit *target.Thread, err error) (hostapi.Dumped, error) {
	switch {
	case errors.Is(err, dump.ErrNoRoom) && !request.TakeAnyRoom:
		return hostapi.Dumped{NoRoom: true}, nil
	case err != nil:
		return hostapi.Dumped{}, err
	}
	return hostapi.Dumped{Build: target.BuildID(c.Build), Lacks: c.Lacks, NeedsPause: c.NeedsPause, Hit: hit, Crowded: a.buffer.Crowded()}, nil
}

func (a *Copies) copyMember(m *members.Member, request hostapi.DumpRequest, last *dump.Copy) (*dump.Copy, error) {
	var rest target.Standstill
	var reads errgroup.Group
	reads.Go(func() (err error) {
		rest.Identity, rest.Parked, rest.Detours = m.Local.IdentityNow(), m.Local.Parked(), m.Local.Detours()
		rest.Frozen, err = m.Local.Frozen()
		return err
	})
	source, options := sourceOf(m), optionsOf(request)
	source.Roots, options.Base = func() []image.Range { return a.rootsOf(m, request, true) }, last
	c, err := a.buffer.Copy(source, options)
	err = errors.Join(err, reads.Wait())
	if c != nil {
		rest.Describe(&c.Image)
	}
	a.chargeCopy(c)
	return c, err
}

func sourceOf(m *members.Member) dump.Source {
	source := dump.Source{PID: m.PID, Memory: m.Local}
	if p, err := m.Copier(); err == nil {
		source.Goroutines, source.Runtime = p.Goroutines, p.Tables()
	}
	if m.Traps != nil {
		m.Traps.EachKeptArea(func(addr, size uint64) {
			source.Assigned = append(source.Assigned, image.Range{Addr: addr, Size: size})
		})
	}
	return source
}

func optionsOf(request hostapi.DumpRequest) dump.Options {
	return dump.Options{Request: request.Request, Wait: request.Wait, TakeAnyRoom: request.TakeAnyRoom, ForSteps: request.Record != ""}
}

// chargeCopy counts the making of a copy, unless that is nil, toward the host's pace.
func (a *Copies) chargeCopy(c *dump.Copy) {
	if c != nil {
		a.charge(time.Duration(c.Size()) * copyingCost)
	}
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
