package lend

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

const (
	// glanceAttempts allows for a process that is caught in an exec, or with no thread asleep. The last attempt makes no fork.
	glanceAttempts = 3
	// coreWait outlasts a thread's wait for its turn on full cores.
	coreWait = 500 * time.Millisecond
)

// A glimpse is one glance at a member. It serves all who had asked before it began.
type glimpse struct {
	made chan struct{} // closed once the rest is final

	*dump.Glance
	member      *members.Member
	source      dump.Source
	rest        target.Standstill
	moment      hostapi.Moment
	free        func() // gives back the room for its fork
	whyUnforked error
	lacksPages  bool // that it needs, and another attempt may get
	err         error

	users int // guarded by the glances
}

// A namedGlimpse waits for the coordinator to have it copied.
type namedGlimpse struct {
	*glimpse
	hit    *target.Thread
	expiry *time.Timer
}

// glances keeps the glimpses of running members. Its zero value is ready.
type glances struct {
	mu     sync.Mutex
	byName map[string]*namedGlimpse
	// A member has one glance at a time. Latest is the last that was begun or queued, and open is one that has yet to begin.
	latest, open map[*members.Member]*glimpse
}

// take has look fill a glimpse in its turn, or joins one that is waiting for its turn if share is set. Release must follow.
func (t *glances) take(m *members.Member, share bool, look func(*glimpse)) *glimpse {
	t.mu.Lock()
	if t.latest == nil {
		t.byName, t.latest, t.open = map[string]*namedGlimpse{}, map[*members.Member]*glimpse{}, map[*members.Member]*glimpse{}
	}
	if g := t.open[m]; g != nil && share {
		g.users++
		t.mu.Unlock()
		<-g.made
		return g
	}
	g, before := &glimpse{made: make(chan struct{}), member: m, users: 1}, t.latest[m]
	if t.latest[m] = g; share {
		t.open[m] = g
	}
	t.mu.Unlock()
	if before != nil {
		const rest = 3 * time.Millisecond // in which the process catches up
		<-before.made
		time.Sleep(rest)
	}
	t.forget(t.open, g)
	look(g)
	t.forget(t.latest, g)
	close(g.made)
	return g
}

func (t *glances) forget(in map[*members.Member]*glimpse, g *glimpse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if in[g.member] == g {
		delete(in, g.member)
	}
}

func (t *glances) release(g *glimpse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if g.users--; g.users == 0 && g.Glance != nil {
		g.Close()
		g.free()
	}
}

// name hands the caller's use of a glimpse to a name.
func (t *glances) name(name string, g *glimpse, hit *target.Thread) {
	t.drop(name)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byName[name] = &namedGlimpse{glimpse: g, hit: hit, expiry: time.AfterFunc(hostapi.DumpLife, func() { t.drop(name) })}
}

// use returns the glimpse with a name, which then stays for another DumpLife, or nil. Release must follow.
func (t *glances) use(name string) *namedGlimpse {
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.byName[name]
	if g != nil {
		g.users++
		g.expiry.Reset(hostapi.DumpLife)
	}
	return g
}

func (t *glances) drop(name string) {
	t.mu.Lock()
	g := t.byName[name]
	delete(t.byName, name)
	t.mu.Unlock()
	if g != nil {
		g.expiry.Stop()
		t.release(g.glimpse)
	}
}

func (t *glances) names() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.byName))
}

// retain adds a use of a glimpse that has one. Release must follow.
func (t *glances) retain(g *glimpse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	g.users++
}

// Glance answers the call of that name.
func (a *Copies) Glance(ctx context.Context, request hostapi.DumpRequest) (hostapi.Glanced, error) {
	return members.Read(a.Members, request.Incarnation, func(m *members.Member) (reply hostapi.Glanced, _ error) {
		hit, err := a.threadOf(m, request.Start)
		if err != nil {
			return reply, err
		}
		isAwaited := request.Hit != 0 || !request.Link.IsZero() || len(request.Goroutines) > 0
		if a.heaps.want(); !isAwaited {
			a.awaitCollapse(ctx, m)
		}
		a.giveWay()
		seen, err := a.sight(m, request, hit, isAwaited)
		if err != nil {
			return reply, err
		}
		if seen.lacksRegisters {
			seen = a.sightAgain(seen, request, hit)
		}
		a.glances.name(request.Name, seen.glimpse, hit)
		seen.reply.Cost = a.GlanceCost()
		return seen.reply, nil
	})
}

// A sight is a request in a glimpse, which must be released.
type sight struct {
	*glimpse
	reply          hostapi.Glanced
	lacksRegisters bool // one of its goroutines was running, on a thread that was spared
}

// sight stops no running thread if it is to spare those. A request's goroutines are nearly always waiting, so their stacks need no registers.
func (a *Copies) sight(m *members.Member, request hostapi.DumpRequest, hit *target.Thread, sparesRunning bool) (sight, error) {
	s := sight{glimpse: a.glanceAt(m, request, sparesRunning)}
	err := s.err
	if err == nil && hit != nil && !m.Traps.IsParked(hit.Hit) {
		err = trap.ErrNotParked
	}
	if err != nil {
		a.glances.release(s.glimpse)
		return s, err
	}
	if hit != nil {
		request.G = hit.Registers.G()
	}
	chain, records, err := chainIn(m, s.glimpse, request)
	s.reply.Returned = errors.Is(err, token.ErrReturned)
	if err != nil { // as in a plain build
		return s, nil //nolint:nilerr // the glimpse is good all the same
	}
	if !request.Link.IsZero() {
		s.reply.Waiting = hostapi.WorkOf(m.Incarnation, chain)
	}
	related, goroutines := relatedTo(records, chain), slices.Clone(request.Goroutines)
	addToSurvey(&s.reply.Surveyed, chain, related)
	for _, activity := range related {
		goroutines = append(goroutines, activity.Goroutine.Addr)
	}
	for _, goroutine := range chain.Goroutines {
		goroutines = append(goroutines, goroutine.Addr)
	}
	s.lacksRegisters = sparesRunning && slices.ContainsFunc(goroutines, s.runsUnseen)
	return s, nil
}

// sightAgain trades a sight for one with the registers of running threads, unless the request has gone on.
func (a *Copies) sightAgain(first sight, request hostapi.DumpRequest, hit *target.Thread) sight {
	second, err := a.sight(first.member, request, hit, false)
	if err != nil {
		return first
	}
	if second.reply.Returned {
		first, second = second, first
	}
	a.glances.release(first.glimpse)
	return second
}

// runsUnseen reports whether a goroutine was on a core, with registers that the glimpse does not have.
func (g *glimpse) runsUnseen(goroutine uint64) bool {
	var status [4]byte
	_, err := g.ReadAt(status[:], int64(goroutine+g.source.Runtime.G.Status))
	return err == nil && binary.LittleEndian.Uint32(status[:])&^goruntime.StatusScanBit == goruntime.StatusRunning &&
		!slices.ContainsFunc(g.rest.Parked, func(t target.Thread) bool { return t.Registers.G() == goroutine }) &&
		!slices.ContainsFunc(g.rest.Frozen, func(t target.Frozen) bool { return t.Registers.G() == goroutine })
}

// glanceAt returns a glimpse that must be released.
func (a *Copies) glanceAt(m *members.Member, request hostapi.DumpRequest, sparesRunning bool) *glimpse {
	mayEnd := request.Hit != 0 && a.fitness.of(m, fitnessLife).isInit // as after log.Fatal
	manner := freeze.GlanceRequest{SparesRunning: sparesRunning}
	if request.G != 0 { // it has no breakpoint, so no request waits for it
		manner.LateWait = coreWait
	}
	var whyUnforked error
	for attempt := 1; ; {
		needsRoots := whyUnforked != nil || mayEnd
		g := a.glances.take(m, sparesRunning && !needsRoots, func(g *glimpse) {
			g.source, g.whyUnforked, g.free = sourceOf(m), whyUnforked, func() {}
			if needsRoots {
				g.source.Roots = func() []image.Range { return a.rootsOf(m, request, false) }
			}
			g.err = a.look(g, manner)
		})
		isRefused := whyUnforked == nil && g.whyUnforked != nil
		if !isRefused && (g.err == nil && !g.lacksPages || attempt == glanceAttempts) {
			return g
		}
		a.glances.release(g)
		if isRefused {
			whyUnforked = g.whyUnforked
			continue
		}
		if attempt++; attempt == glanceAttempts && whyUnforked == nil && g.err != nil {
			whyUnforked = fmt.Errorf("it could not be forked: %w", g.err)
		}
	}
}

// look fills a glimpse. If that was to have a fork and may not, it only sets whyUnforked.
func (a *Copies) look(g *glimpse, request freeze.GlanceRequest) error {
	local := g.member.Local
	planned, err := dump.PlanGlance(g.source)
	if err != nil {
		return err
	}
	request.Pages, request.LeastPages, request.Fork = planned.Asked, planned.Nearest, g.whyUnforked == nil
	g.rest = target.Standstill{Parked: local.Parked(), Detours: local.Detours(), Identity: local.IdentityNow()}
	var plan forkPlan
	if request.Fork {
		if request.Unmapped, g.whyUnforked = planned.OpenFiles(); g.whyUnforked != nil {
			return nil
		}
		_, isFrozen := local.Moment()
		if plan, g.whyUnforked = a.planFork(g.member, isFrozen); g.whyUnforked != nil {
			return nil
		}
		if !isFrozen {
			const pageTime, mostTime = 2 * time.Microsecond, 1500 * time.Microsecond
			plan.time += min(time.Duration(len(request.Pages))*pageTime, mostTime) // those are read first
		}
		if g.whyUnforked = a.beginFork(g.member, plan); g.whyUnforked != nil {
			plan.free()
			return nil
		}
		request.ForkLife, request.ForkTime = plan.life, plan.time
		ended := a.heaps.noteFork(g.member, plan.footprint)
		g.free = func() {
			plan.free()
			go ended()
		}
	}
	seen, threads, err := local.Glance(request)
	if err != nil {
		g.free()
		return err
	}
	if seen.Forking > a.parkLimit() && plan.time > 0 {
		a.slowForks.note(g.member.Incarnation, seen.Forking, time.Now())
	}
	planned.Keep(seen.Pages, seen.Fork, plan.guard, plan.life)
	g.Glance, g.rest.Frozen, g.lacksPages = planned, threads, planned.NeedsPages() && len(seen.Pages) == 0
	g.rest.Parked = slices.DeleteFunc(g.rest.Parked, func(t target.Thread) bool { return !local.Traps.IsParked(t.Hit) })
	g.moment = hostapi.Moment{Incarnation: g.member.Incarnation, Number: uint64(time.Now().UnixNano())}
	return nil
}
