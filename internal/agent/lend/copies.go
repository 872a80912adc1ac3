package lend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

const (
	// WarmPatience is how long setting a breakpoint waits for the buffer to be touched.
	WarmPatience = 300 * time.Millisecond
	// rootsSize is what a partial copy takes by the types of the request's variables, before it goes by guesses.
	rootsSize = 512 << 10
	// aheadSize bounds what is picked out for the first reading of a copy's stack.
	aheadSize = 256 << 10
)

// A Copies copies frozen members, and keeps the copies until they have been fetched.
type Copies struct {
	Lender
	ctx      context.Context
	orders   *orders.Copy
	governor *governor.Governor
	buffer   *dump.Buffer
	leases   leases
	sending  pace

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

// NewCopies returns one that holds at most some bytes at a time.
func NewCopies(ctx context.Context, from Lender, memory int, current *orders.Copy, budget *governor.Governor) *Copies {
	return &Copies{
		Lender: from, ctx: ctx, orders: current, governor: budget,
		buffer: dump.NewBuffer(memory), bases: map[baseKey]*base{},
	}
}

// Warm touches as much of the buffer as a deep request could need, while some breakpoint takes snapshots.
func (a *Copies) Warm(patience time.Duration) {
	const deepRequest = 10
	wanted := false
	for _, intent := range a.orders.Get().Intents.ByID {
		wanted = wanted || intent.Keeps()
	}
	if !wanted {
		return
	}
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

func (a *Copies) KeepWarm() error {
	const period = 2 * time.Second
	for ticks := time.Tick(period); ; a.Warm(period) {
		select {
		case <-ticks:
		case <-a.ctx.Done():
			return nil
		}
	}
}

// imageAt copies the goroutines at a start, and what they reach.
func (a *Copies) imageAt(m *members.Member, start hostapi.Start, options copier.Options) (*image.Image, error) {
	p, err := m.Copier()
	if err != nil {
		return nil, err
	}
	if !start.Link.IsZero() {
		return p.Link(start.Link, options)
	}
	if thread := a.Parked.Find(m, start.Hit); thread != nil {
		return p.Hit(thread.Hit, options)
	}
	return nil, trap.ErrNotParked
}

func (a *Copies) Survey(ctx context.Context, start hostapi.Start) (hostapi.Surveyed, error) {
	return members.Read(a.Members, start.Incarnation, func(m *members.Member) (found hostapi.Surveyed, _ error) {
		if _, err := a.Pauses.AwaitFrozen(ctx, m); err != nil {
			return found, err
		}
		records, err := m.Local.CallRecords(m.Local)
		if err != nil {
			return found, err
		}
		var chains []token.Chain
		if !start.Link.IsZero() {
			chain, err := records.Resolve(start.Link)
			if chains = append(chains, chain); err != nil {
				return found, err
			}
		} else if traced, err := a.imageAt(m, start, copier.Options{StacksOnly: true, Frozen: true}); err != nil {
			return found, err
		} else if chains = append(chains, traced.Chain); traced.Unproven != nil { // only a reader can tell which is right
			chains = append(chains, *traced.Unproven)
		}
		for _, chain := range chains {
			if found.Callers = append(found.Callers, chain.Token.Caller, chain.Token.Above); len(chain.Goroutines) > 0 {
				activities, _ := records.Related(chain.Goroutines[len(chain.Goroutines)-1].Addr) // a reading of the tree fails likewise
				for _, activity := range activities {
					found.Calls = append(found.Calls, activity.Call)
				}
			}
		}
		return found, nil
	})
}

func (a *Copies) Dump(ctx context.Context, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	a.leases.serve(request.Taker)
	var hit *target.Thread
	moment, err := members.Read(a.Members, request.Incarnation, func(m *members.Member) (uint64, error) {
		moment, err := a.Pauses.AwaitFrozen(ctx, m)
		if err != nil || request.Hit == 0 {
			return moment, err
		}
		p := a.Parked.Find(m, request.Hit)
		if p == nil {
			return 0, trap.ErrNotParked
		}
		thread, err := m.Local.Thread(p.Hit)
		hit = &thread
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
	create := func() (*dump.Copy, error) {
		return during(a.Members, at, func(m *members.Member) (*dump.Copy, error) { return a.copyMember(m, request, last) })
	}
	var ahead hostapi.View
	var looking sync.WaitGroup
	if request.ReadSoon {
		looking.Go(func() { ahead, _ = a.Look(ctx, hostapi.LookRequest{Start: request.Start, Follow: aheadSize}) }) // it only saves round trips
	}
	c, isOwn, err := a.leases.lend(request.Name, at, request.Record == "", create)
	if !isOwn && (err != nil || c.Lacks != "") { // it was made for another request, which chose its part and its wait
		c, _, err = a.leases.lend(request.Name, at, err != nil, create)
	}
	looking.Wait()
	if err != nil {
		a.leases.drop(request.Name)
	}
	if errors.Is(err, dump.ErrNoRoom) && !request.TakeAnyRoom {
		return hostapi.Dumped{NoRoom: true}, nil
	} else if err != nil {
		return hostapi.Dumped{}, err
	}
	a.leases.setAhead(request.Name, ahead.Memory)
	if request.Record != "" {
		a.setBase(key, &base{Copy: c, moment: moment})
	}
	return hostapi.Dumped{Build: c.Identity.Build, Lacks: c.Lacks, Hit: hit, Crowded: a.buffer.Crowded()}, nil
}

func (a *Copies) copyMember(m *members.Member, request hostapi.DumpRequest, last *dump.Copy) (*dump.Copy, error) {
	var rest snapshot.Dump
	var reads errgroup.Group
	reads.Go(func() (err error) {
		rest.Parked, rest.Detours = m.Local.Parked(), m.Local.Detours()
		rest.Threads, err = m.Local.Frozen()
		return err
	})
	source := dump.Source{PID: m.PID, Memory: m.Local, Roots: func() []image.Range { return a.rootsOf(m, request) }}
	if p, err := m.Copier(); err == nil {
		source.Goroutines, source.Runtime = p.Goroutines, p.Tables()
	}
	if m.Traps != nil {
		m.Traps.EachKeptArea(func(addr, size uint64) {
			source.Assigned = append(source.Assigned, image.Range{Addr: addr, Size: size})
		})
	}
	c, err := a.buffer.Copy(source, dump.Options{
		Request: request.Request, Wait: request.Wait, TakeAnyRoom: request.TakeAnyRoom, ForSteps: request.Record != "", Base: last,
	})
	if err = errors.Join(err, reads.Wait()); c != nil {
		c.Identity, c.Parked, c.Threads, c.Detours = m.Local.IdentityNow(), rest.Parked, rest.Threads, rest.Detours
		a.governor.Excuse(time.Duration(c.Size()) * copyingCost)
	}
	return c, err
}

// rootsOf says what a partial copy takes first: the request's goroutines, the records that join them to it, and what their variables reach.
func (a *Copies) rootsOf(m *members.Member, request hostapi.DumpRequest) (roots []image.Range) {
	var objects []image.Range
	var stacks []uint64
	var chain token.Chain
	for _, size := range []int{image.MinSize, image.DefaultSize, rootsSize} { // so that the nearest come first
		if typed, err := a.imageAt(m, request.Start, copier.Options{Size: size, Frozen: true}); err == nil {
			stacks, chain, objects = typed.Stacks, typed.Chain, append(objects, typed.Memory.Ranges...)
		}
	}
	goroutines := slices.Concat(stacks, request.Goroutines)
	var others []uint64
	var records []image.Range
	if calls, err := m.Local.CallRecords(m.Local); err == nil {
		if len(chain.Goroutines) > 0 {
			activities, _ := calls.Related(chain.Goroutines[len(chain.Goroutines)-1].Addr) // a reading of the tree fails likewise
			for _, activity := range activities {
				others = append(others, activity.Goroutine.Addr)
			}
		}
		calls.Footprint(request.Link, slices.Concat(goroutines, others), func(addr, size uint64) {
			records = append(records, image.Range{Addr: addr, Size: size})
		})
	}
	starts := func(goroutines []uint64) (ranges []image.Range) {
		for _, g := range goroutines {
			ranges = append(ranges, image.Range{Addr: g, Size: 1})
		}
		return ranges
	}
	return slices.Concat(starts(goroutines), records, objects, starts(others))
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
