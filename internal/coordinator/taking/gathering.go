package taking

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A gathering copies the processes of a request at one moment. In a pause it finds them too.
type gathering struct {
	*taking
	hit    *floor.Hit
	ticket *backlog.Ticket
	walk   *walk

	hitCopied chan struct{} // for a record, closed once the hit's own process has been copied, or cannot be
	walked    chan struct{} // in a pause, closed once all have
	surveys   sync.Map      // of pendingSurvey, by start
	unchanged sync.Map      // of *copied, by incarnation: those of a record's last step that still hold

	moves   sync.WaitGroup // of its copies, off their hosts
	mu      sync.Mutex
	members map[uint64]*copied
	thread  target.Thread
	parts   []image.Part // of its stack, in no order
	lacks   string       // a part that a host did not give
}

// A copied process is one that has been asked for.
type copied struct {
	hosts.Resident
	name string
	base *copied
	// These are final once its gathering's work is over.
	nearest string // as in a snapshot.Member
	isMade  bool
	failure error // why it was not made

	lacks      atomic.Pointer[string] // set once it is made
	needsPause atomic.Bool
	isWritten  atomic.Bool // whole and own are set, so its host may drop it
	whole, own snapshot.Part
	// Lost is final once moved is closed.
	moved chan struct{}
	lost  error // on the way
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

func (g *gathering) survey(ctx context.Context, process hosts.Resident, start hostapi.Start) hostapi.Surveyed {
	found, err := g.surveyOnce(ctx, start) // on an error a reading ends here too, and says why
	g.lack(process, err)
	return found
}

func (g *gathering) serving(ctx context.Context, host *hosts.Link, calls []token.Link) ([]hostapi.Serves, error) {
	g.Floor.AwaitStop(ctx, g.Clock.Status().Pause)
	return hosts.Ask(ctx, hostapi.Serving, hosts.Resident{Link: host}, calls)
}

// takeGlanced is take for all that a sighting has found.
func (g *gathering) takeGlanced(ctx context.Context, s *sighting) {
	for id, found := range s.glanced {
		if found.err == nil {
			found.request.IsGlanced = true
			g.take(ctx, found.Resident, found.request)
			continue
		}
		c := &copied{Resident: found.Resident, name: found.request.Name, failure: found.err}
		g.mu.Lock()
		c.Incarnation, g.members[id] = id, c
		g.mu.Unlock()
		go g.dropDump(c)
	}
}

// take has a process copied, once for each gathering, and then moved.
func (g *gathering) take(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) {
	id := request.Incarnation
	g.mu.Lock()
	defer g.mu.Unlock()
	if c, found := g.unchanged.Load(id); found {
		g.members[id] = c.(*copied)
	}
	if g.members[id] != nil {
		if g.isReadEarly() && !request.Link.IsZero() {
			g.walk.work.Go(func() { g.copyCaller(ctx, process, request.Link) })
		}
		return
	}
	c := &copied{Resident: process, name: cmp.Or(request.Name, rand.Text()), moved: make(chan struct{})}
	c.Incarnation, g.members[id] = id, c
	if last, found := g.last.LoadAndDelete(id); found {
		c.base = last.(*copied)
	}
	request.HasBuild = g.Readers.Has(process.Build)
	request.StackLinks = g.stackLinks(request.Start)
	request.Name, request.Record, request.Follows = c.name, g.record, c.base != nil
	g.walk.work.Go(func() {
		host := g.Backlog.Host(process.Host)
		defer host.Release()
		hurried := host.Hurried()
		reply, err := g.ask(ctx, process, request)
		if c.failure = err; err != nil {
			g.lack(process, err)
			close(c.moved)
			go g.dropDump(c) // it may have been made all the same
			return
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.parts = append(g.parts, reply.Stack...)
		if reply.Hit != nil {
			g.thread = *reply.Hit
		}
		if request.Step != "" {
			g.knowSurvey(request.Start, reply.Surveyed)
		}
		if reply.Unchanged && c.base != nil {
			g.members[id] = c.base
		} else {
			c.isMade, c.Build = true, string(reply.Build)
			c.needsPause.Store(reply.NeedsPause)
			c.lacks.Store(&reply.Lacks)
			if reply.Lacks != "" {
				c.nearest = g.wholes.of(id)
			} else if g.isReadEarly() { // any other may be private, or take long to be readable
				g.wholes.note(id, g.job.Hit.ID)
			}
			g.moves.Go(func() { g.move(c, hurried) })
		}
		if reply.Crowded && g.record != "" {
			host.Hurry()
		}
		g.last.Store(id, g.members[id])
	})
}

// ask has a process copied as it is in this pause, or as it was glanced at.
func (g *gathering) ask(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go g.prolongCopy(ctx, process, request.Name)
	for {
		reply, err := hosts.Ask(ctx, hostapi.Dump, process, request)
		stepLetItRun := !request.IsGlanced && rpc.CodeOf(err) == rpc.Conflict && ctx.Err() == nil && g.Clock.Status().Paused
		if !stepLetItRun {
			return reply, err
		}
	}
}

// prolongCopy gives a copy more time for as long as its host is at work on it. A large process that cannot be forked takes seconds.
func (g *gathering) prolongCopy(ctx context.Context, process hosts.Resident, name string) {
	for notify.Sleep(ctx, time.Second); ctx.Err() == nil; notify.Sleep(ctx, time.Second) {
		if _, err := hosts.Ask(ctx, hostapi.RenewDump, process, name); err == nil {
			g.Floor.Tell(floor.Waiting{Job: g.job.Job})
		}
	}
}

// moment describes what was gathered. Until its copies have been moved, it names no images.
func (g *gathering) moment(isMoved bool) snapshot.Moment {
	moment := snapshot.Moment{Hit: g.hit.Hit, Incarnation: g.hit.At.Incarnation, Thread: g.thread, Callers: g.walk.callers}
	moment.Unasked = g.walk.unasked || g.walk.isLate || g.walk.isUnheld
	_, moment.Running = g.hit.Reading.(*sighting)
	for _, c := range g.members {
		member, err := snapshot.Member{Process: c.Process, Nearest: c.nearest}, c.failure
		if c.isMade && isMoved {
			if err = c.lost; err == nil {
				member.Whole, member.Own = c.whole, c.own
			}
		}
		switch {
		case err == nil && c.needsPause.Load():
			member.Lacks = fmt.Sprintf("%s; %s copies more", *c.lacks.Load(), g.wayToPause())
		case err == nil:
			member.Lacks = *c.lacks.Load()
		case errors.Is(err, errTooLate):
			member.Gap, member.Lacks = api.GapTooLate, fmt.Sprintf("%v; %s waits for every host", err, g.wayToPause())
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

// wayToPause says what the snapshot's user can type to have one in a pause.
func (g *gathering) wayToPause() string {
	if g.hit.Breakpoint == 0 {
		return "`lull break --snapshot --pause`"
	}
	return "--pause"
}
