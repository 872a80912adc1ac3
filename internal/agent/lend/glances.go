package lend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

const (
	// largestFork is the most memory whose page tables the kernel copies within the 5 ms that a process may stand still.
	largestFork = 96 << 20
	// glanceAttempts allows for a process that is caught in an exec, or with no thread asleep. The last attempt makes no fork.
	glanceAttempts = 3
)

// A glimpse is one glance at a member. It serves all who had asked before it began.
type glimpse struct {
	made chan struct{} // closed once the rest is final

	*dump.Glance
	member      *members.Member
	source      dump.Source
	rest        snapshot.Dump // all but its memory
	moment      hostapi.Moment
	size        int64  // of its fork
	free        func() // gives back the room for that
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
	t.byName[name] = &namedGlimpse{g, hit, time.AfterFunc(hostapi.DumpLife, func() { t.drop(name) })}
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

// checkFork says why a member is not to be forked now. Otherwise it makes room for the fork, until free is called.
func (a *Copies) checkFork(m *members.Member) (size int64, free func(), _ error) {
	size = int64(proc.Written(m.PID))
	if size > largestFork {
		return 0, nil, fmt.Errorf("its %d MiB are too many to fork unnoticed", size>>20)
	}
	known := a.fitness.of(m, fitnessLife)
	if known.spare < 8*largestFork { // it may have grown since
		known = a.fitness.of(m, 0)
	}
	if known.err != nil {
		return 0, nil, fmt.Errorf("it cannot be forked: %w", known.err)
	}
	free, err := a.forks.reserve(known, size)
	return size, free, err
}

// whyUnforked is checkFork, but keeps no room.
func (a *Copies) whyUnforked(m *members.Member) error {
	_, free, err := a.checkFork(m)
	if err == nil {
		free()
	}
	return err
}

// CheckGlance answers the call of that name. It also does the work that would make a member's first glance slow.
func (a *Copies) CheckGlance(_ context.Context, intent hostapi.Intent) (problem string, _ error) {
	if a.governor.StaysFull() && a.leases.isBehind() { // a pause frees the cores, and more forks would take them from the services
		return "a host's cores are full, and it is behind with earlier snapshots", nil
	}
	for _, m := range a.Members.Living() {
		if m.Local == nil || !intent.Covers(m.Group) {
			continue
		}
		planned, err := dump.PlanGlance(sourceOf(m))
		if err != nil { // it has ended
			continue
		}
		_, err = planned.SharedFiles()
		if err = cmp.Or(a.whyUnforked(m), err, planned.CheckShared()); err != nil && !m.Local.Exited() {
			return fmt.Sprintf("%s: %v", m.Name, err), nil
		}
	}
	return "", nil
}

// Glance answers the call of that name.
func (a *Copies) Glance(_ context.Context, request hostapi.DumpRequest) (hostapi.Glanced, error) {
	return members.Read(a.Members, request.Incarnation, func(m *members.Member) (reply hostapi.Glanced, _ error) {
		hit, err := a.threadOf(m, request.Start)
		if err != nil {
			return reply, err
		}
		g := a.glanceAt(m, request)
		if err = g.err; err == nil && hit != nil && !m.Traps.IsParked(hit.Hit) {
			err = trap.ErrNotParked
		}
		if err != nil {
			a.glances.release(g)
			return reply, err
		}
		if hit == nil {
			reply.Surveyed, err = surveyIn(m, g, request)
			reply.Returned = errors.Is(err, token.ErrReturned)
		}
		a.glances.name(request.Name, g, hit)
		return reply, nil
	})
}

// glanceAt returns a glimpse that must be released.
func (a *Copies) glanceAt(m *members.Member, request hostapi.DumpRequest) *glimpse {
	whyUnforked := a.whyUnforked(m)
	mayEnd := request.Hit != 0 && a.fitness.of(m, fitnessLife).isInit // as after log.Fatal
	for attempt := 1; ; attempt++ {
		needsRoots := whyUnforked != nil || mayEnd
		g := a.glances.take(m, !needsRoots, func(g *glimpse) {
			g.source, g.whyUnforked, g.free = sourceOf(m), whyUnforked, func() {}
			if needsRoots {
				g.source.Roots = func() []image.Range { return a.rootsOf(m, request, false) }
			}
			g.err = a.look(g)
		})
		if g.err == nil && !g.lacksPages || attempt == glanceAttempts {
			return g
		}
		a.glances.release(g)
		if attempt == glanceAttempts-1 && whyUnforked == nil && g.err != nil {
			whyUnforked = fmt.Errorf("it could not be forked: %w", g.err)
		}
	}
}

func (a *Copies) look(g *glimpse) error {
	local := g.member.Local
	planned, err := dump.PlanGlance(g.source)
	if err != nil {
		return err
	}
	request := freeze.GlanceRequest{Pages: planned.Asked, Fork: g.whyUnforked == nil}
	if request.Fork {
		request.Unmapped, err = planned.SharedFiles()
	}
	if request.Fork && err == nil {
		g.size, g.free, err = a.checkFork(g.member)
	}
	if err != nil {
		return err
	}
	g.rest = snapshot.Dump{Parked: local.Parked(), Detours: local.Detours(), Identity: local.IdentityNow()}
	seen, threads, err := local.Glance(request)
	if err != nil {
		g.free()
		return err
	}
	planned.Keep(seen.Pages, seen.Fork, g.size/4)
	g.Glance, g.rest.Threads, g.lacksPages = planned, threads, planned.NeedsPages() && len(seen.Pages) == 0
	g.rest.Parked = slices.DeleteFunc(g.rest.Parked, func(t target.Thread) bool { return !local.Traps.IsParked(t.Hit) })
	g.moment = hostapi.Moment{Incarnation: g.member.Incarnation, Number: uint64(time.Now().UnixNano())}
	return nil
}

// dumpGlanced is Dump for a process that has been glanced at. It may have ended since.
func (a *Copies) dumpGlanced(request hostapi.DumpRequest) (hostapi.Dumped, error) {
	g := a.glances.use(request.Name)
	if g == nil {
		return hostapi.Dumped{}, errGlanceGone
	}
	defer a.glances.release(g.glimpse)
	if g.hit != nil {
		request.G = g.hit.Registers.G()
	}
	c, err := a.leases.lendBest(request, g.moment, func() (*dump.Copy, error) {
		if request.Wait == 0 {
			a.copying.Lock()
			defer a.copying.Unlock()
		}
		source := g.source
		source.Roots = func() []image.Range { return rootsIn(g, request) }
		c, err := a.buffer.CopyGlance(g.Glance, g.whyUnforked, source, optionsOf(request))
		a.complete(c, g.rest)
		return c, err
	})
	if err == nil {
		a.glances.drop(request.Name)
		c.Finish() // which gives most of its room back
		look, view := hostapi.LookRequest{Start: request.Start, Follow: aheadSize}, hostapi.View{Hit: g.hit, Parked: g.rest.Parked}
		a.leases.setAhead(request.Name, g.member.StacksAheadIn(c, look, view))
	}
	return a.dumped(request, c, g.hit, err)
}

var errGlanceGone = rpc.Errorf(rpc.Conflict, "its agent restarted, or gave up waiting")

// rootsIn is rootsOf for a glimpse.
func rootsIn(g *namedGlimpse, request hostapi.DumpRequest) []image.Range {
	var stacks []uint64
	var objects []image.Range
	if g.hit != nil {
		for _, word := range g.hit.Registers.General {
			objects = append(objects, image.Range{Addr: word, Size: 1})
		}
	}
	chain, _, _ := chainIn(g.member, g, request) // a plain build has none
	for _, goroutine := range chain.Goroutines {
		stacks = append(stacks, goroutine.Addr)
	}
	return rankRoots(g.member, g, request, chain, stacks, objects)
}
