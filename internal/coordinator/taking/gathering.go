package taking

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// maxSurveyed bounds the calls that one moment follows. Links come from the network, so they may lead anywhere.
const maxSurveyed = 1000

// A gathering finds and copies the processes of a request, at one moment of a pause.
type gathering struct {
	*taking
	name   string
	hit    *stacks.Stop
	ticket *backlog.Ticket

	work    sync.WaitGroup // of the pause
	moves   sync.WaitGroup // of its copies, off their hosts
	mu      sync.Mutex
	seen    map[token.Link]bool
	callers []token.Link
	members map[uint64]*copied
	thread  target.Thread
	unasked bool
	lacks   string // a part that a host did not give
}

// A copied process is one that has been asked for.
type copied struct {
	hosts.Resident
	name string
	base *copied
	// These are final once its gathering's work is over.
	isMade  bool
	lacks   string
	failure error // why it was not made

	isInFile atomic.Bool // with its block, so its host may drop it
	// These are final once moved is closed.
	moved chan struct{}
	dump  snapshot.Dump
	block snapshot.Block // a record's steps get theirs only at its end
	lost  error          // on the way
}

// lacksShown names a process that has no copy, though someone has read its frames in this stop. The stop's recorded stack has those.
func (g *gathering) lacksShown() string {
	for _, incarnation := range g.Stacks.Fresh.ShownIn(g.hit.ID) {
		if c := g.members[incarnation]; c == nil || !c.isMade {
			return cmp.Or(g.Hosts.Find(incarnation).Name, "a caller") + " has ended or cannot be copied, so a snapshot would lack frames that the stop's recorded stack has"
		}
	}
	return ""
}

// lack notes a process that may be on the request's path, and of which a host has said nothing.
func (g *gathering) lack(process hosts.Resident, err error) {
	if err == nil || g.Reach.Missing(process, err).Frames[0].Gap != api.GapUnreachable {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lacks = fmt.Sprintf("%s could not be copied: %v", cmp.Or(process.Name, "a caller"), err)
}

// unseen returns those of some links that are new.
func (g *gathering) unseen(links []token.Link) (fresh []token.Link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, link := range links {
		if !link.IsZero() && !g.seen[link] && len(g.seen) < maxSurveyed {
			g.seen[link], fresh = true, append(fresh, link)
		}
	}
	return fresh
}

// visit copies a process on the request's path, and goes on to its callers and to its other calls.
func (g *gathering) visit(ctx context.Context, start hostapi.Start) {
	process := g.Hosts.Find(start.Incarnation)
	if !start.Link.IsZero() {
		g.mu.Lock()
		g.callers = append(g.callers, start.Link)
		g.mu.Unlock()
	}
	g.copy(ctx, process, hostapi.DumpRequest{Start: start})
	g.work.Go(func() {
		found, err := hosts.Ask(ctx, hostapi.Survey, process, start) // on an error a reading ends here too, and says why
		g.lack(process, err)
		for _, link := range g.unseen(found.Callers) {
			g.visit(ctx, hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link})
		}
		g.descend(ctx, found.Calls)
	})
}

// descend copies the processes that serve some calls. It asks every host, since a caller does not know which member has its call.
func (g *gathering) descend(ctx context.Context, calls []token.Link) {
	if calls = g.unseen(calls); len(calls) == 0 {
		return
	}
	g.Floor.AwaitStop(ctx, g.Clock.Status().Pause)
	unasked := !g.Reach.KnowsAllProcesses()
	var below []token.Link
	for _, parts := range reach.Each(g.Hosts.Connected(), func(host *hosts.Link) *[]hostapi.Serves {
		if host.IsSilent() { // waiting for it would use up the time for the others' copies
			return nil
		}
		if parts, err := hosts.Ask(ctx, hostapi.Serving, hosts.Resident{Link: host}, calls); err == nil {
			return &parts
		}
		return nil
	}) {
		if parts == nil {
			unasked = true
			continue
		}
		for _, part := range *parts {
			request := hostapi.DumpRequest{Start: hostapi.Start{Incarnation: part.Incarnation}}
			for _, activity := range part.Activities {
				below, request.Goroutines = append(below, activity.Call), append(request.Goroutines, activity.Goroutine.Addr)
			}
			g.copy(ctx, g.Hosts.Find(part.Incarnation), request)
		}
	}
	g.mu.Lock()
	g.unasked = g.unasked || unasked
	g.mu.Unlock()
	g.descend(ctx, below)
}

// copy has a process copied, once for each gathering, and then moved.
func (g *gathering) copy(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) {
	id := request.Incarnation
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.members[id] != nil {
		return
	}
	c := &copied{Resident: process, name: rand.Text(), moved: make(chan struct{})}
	c.Incarnation, g.members[id] = id, c
	if last, found := g.last.LoadAndDelete(id); found {
		c.base = last.(*copied)
	}
	request.HasBuild, request.ReadSoon = g.Readers.Has(process.Build), g.isReadEarly()
	request.Request, request.Taker = g.name, g.takerName()
	request.Name, request.Record, request.Follows = c.name, g.record, c.base != nil
	g.work.Go(func() {
		host := g.Backlog.Host(process.Host)
		defer host.Release()
		hurried := host.Hurried()
		reply, err := g.askWithRoom(ctx, host, process, request)
		if c.failure = err; err != nil {
			g.lack(process, err)
			close(c.moved)
			go g.dropDump(c) // it may have been made all the same
			return
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if reply.Hit != nil {
			g.thread = *reply.Hit
		}
		if reply.Unchanged && c.base != nil {
			g.members[id] = c.base
		} else {
			c.isMade, c.Build, c.lacks = true, string(reply.Build), reply.Lacks
			g.moves.Go(func() { g.move(c, hurried) })
		}
		if reply.Crowded && g.record != "" || host.Room.IsBusy() {
			host.Hurry()
		}
		g.last.Store(id, g.members[id])
	})
}

// moment describes what was gathered. Place gives the block of each copy, or why it has none.
func (g *gathering) moment(place func(*copied) (snapshot.Block, error)) snapshot.Moment {
	moment := snapshot.Moment{Hit: g.hit.Hit, Incarnation: g.hit.At.Incarnation, Thread: g.thread, Callers: g.callers, Unasked: g.unasked}
	for _, c := range g.members {
		member, err := snapshot.Member{Process: c.Process}, c.failure
		if c.isMade {
			member.Dump, err = place(c)
		}
		switch {
		case err == nil:
			member.Lacks = c.lacks
		case !c.isMade && (rpc.CodeOf(err) == rpc.NotFound || rpc.CodeOf(err) == rpc.Unavailable || c.Build == ""):
			if member.Gap = g.Reach.Missing(c.Resident, err).Frames[0].Gap; member.Gap == api.GapUnreachable {
				member.Lacks = "not copied, since its host did not answer"
			}
		default:
			member.Gap, member.Lacks = api.GapNotKept, "not kept: "+err.Error()
		}
		moment.Members = append(moment.Members, member)
	}
	slices.SortFunc(moment.Members, func(a, b snapshot.Member) int { return cmp.Compare(a.Process.Name, b.Process.Name) })
	return moment
}
