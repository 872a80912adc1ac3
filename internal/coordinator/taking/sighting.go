package taking

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

const (
	// sightLimit is how long a snapshot waits for a silent host that has one of its request's callers.
	sightLimit = 4 * time.Second
	// servingLimit is that for any other host, which may serve one of its side calls.
	servingLimit = time.Second
)

var errTooLate = errors.New("not copied, since its request went on before its host was reached")

// A sighting finds a request's processes while the fleet runs, and has each host glance at its own. Their copies are made later, from those glances.
type sighting struct {
	walk
	at      hostapi.Start
	glanced map[uint64]*glanced // by incarnation; guarded by the walk until its work is over
	// approval, if it is not nil, says whether the snapshot is to be stored, once that can be read.
	approval chan bool
}

func (s *sighting) isApproved(ctx context.Context) bool {
	if s.approval == nil {
		return true
	}
	select {
	case isApproved := <-s.approval:
		return isApproved
	case <-ctx.Done():
		return false
	}
}

type glanced struct {
	hosts.Resident
	request  hostapi.DumpRequest
	returned bool // its call had, by the time of the glance
	cost     hostapi.GlanceCost
	waiting  hostapi.Work
	err      error
}

func (c *Service) newSighting(at hostapi.Start) *sighting {
	s := &sighting{at: at, glanced: map[uint64]*glanced{}}
	s.fleet, s.walker = c.Reach, s
	return s
}

// survey asks only for the callers, which is quick. The other calls come with the glance.
func (s *sighting) survey(ctx context.Context, process hosts.Resident, start hostapi.Start) hostapi.Surveyed {
	links, _ := hosts.Ask(ctx, hostapi.LinksAbove, process, start.Link) // the glance meets any error
	return hostapi.Surveyed{Callers: links}
}

func (s *sighting) serving(ctx context.Context, host *hosts.Link, calls []token.Link) ([]hostapi.Serves, error) {
	ctx, cancel := context.WithTimeout(ctx, servingLimit)
	defer cancel()
	return hosts.Ask(ctx, hostapi.Serving, hosts.Resident{Link: host}, calls)
}

func (s *sighting) take(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.glanced[request.Incarnation] != nil {
		if !request.Link.IsZero() { // the request passes through it twice
			s.work.Go(func() {
				found, _ := hosts.Ask(ctx, hostapi.SurveyRunning, process, request.Link) // its glance meets any error
				s.follow(ctx, found)
			})
		}
		return
	}
	request.Name, request.HasBuild = rand.Text(), s.fleet.Readers.Has(process.Build)
	g := &glanced{Resident: process, request: request}
	s.glanced[request.Incarnation] = g
	s.work.Go(func() {
		reply, err := hosts.Ask(ctx, hostapi.Glance, process, request)
		g.returned, g.cost, g.waiting, g.err = reply.Returned, reply.Cost, reply.Waiting, err
		s.follow(ctx, reply.Surveyed)
	})
}

// drop ends the glances, which would otherwise expire.
func (s *sighting) drop(ctx context.Context) {
	for _, g := range s.glanced {
		g.drop(ctx)
	}
}

func (g *glanced) drop(ctx context.Context) {
	go hosts.Ask(ctx, hostapi.DropDump, g.Resident, g.request.Name) //nolint:errcheck // or else it expires
}

// Sight answers the call of that name.
func (c *Service) Sight(ctx context.Context, request hostapi.Sighting) (reply hostapi.Sighted, _ error) {
	own, err := c.Reach.OwnProcess(ctx, request.At.Incarnation)
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(ctx, sightLimit)
	defer cancel()
	s := c.newSighting(request.At)
	s.glanced[own.Incarnation] = &glanced{Resident: own, request: hostapi.DumpRequest{Start: request.At, Name: request.Name}, cost: request.Cost}
	s.follow(ctx, request.Surveyed)
	s.work.Wait()
	c.sightings.Store(request.Name, s)
	time.AfterFunc(hostapi.DumpLife, func() { c.sightings.Delete(request.Name) })
	for _, g := range s.glanced {
		reply.Waiting = append(reply.Waiting, g.waiting)
	}
	reply.Cost = s.cost()
	c.Backlog.Admission.Note(reply.Cost)
	return reply, nil
}

// cost shares the glances' CPU among their hosts. So one busy host of a large fleet keeps nobody waiting, until it falls behind.
func (s *sighting) cost() time.Duration {
	var total, backlog time.Duration
	names := map[string]bool{}
	for _, g := range s.glanced {
		total, backlog = total+g.cost.CPU, max(backlog, g.cost.Backlog)
		names[g.Host] = true
	}
	return total/time.Duration(len(names)) + backlog
}

// KeepSighting answers the call of that name.
func (c *Service) KeepSighting(ctx context.Context, verdict hostapi.SightingVerdict) (api.None, error) {
	_, err := c.Reach.Calling(ctx)
	if err != nil {
		return api.None{}, err
	}
	found, _ := c.sightings.LoadAndDelete(verdict.Name)
	switch s, isKnown := found.(*sighting); {
	case isKnown && verdict.Hit == nil:
		s.drop(c.Ctx)
	case isKnown:
		if !verdict.IsInTime {
			s.isLate = true
			s.noteLate()
		}
		by := access.HolderOf(c.Reach.Orders.Get().Intents.ByID[verdict.Hit.Breakpoint])
		by.User = verdict.Hit.Owner // the breakpoint may have ended
		c.adopt(s, by, *verdict.Hit)
	case verdict.Hit != nil && c.Floor.JobOf(verdict.Hit.ID) == nil:
		err = rpc.Errorf(rpc.NotFound, "another coordinator had that snapshot")
	}
	return api.None{}, err
}

// noteLate says that the request went on too soon. So a call that had returned by its glance may have been in flight at the hit.
func (s *sighting) noteLate() {
	for _, g := range s.glanced {
		if g.returned {
			g.err = errTooLate
		}
	}
}

func (c *Service) adopt(s *sighting, by floor.Holder, hit api.Hit) {
	c.Floor.Tell(floor.Adopt{Hit: &floor.Hit{Hit: hit, Holder: by, At: s.at, Reading: s}})
}

// A Root is a process to copy. If G is not zero, it is the address of a goroutine whose request's other processes are copied too.
type Root struct{ Incarnation, G uint64 }

func (r Root) request() hostapi.DumpRequest {
	return hostapi.DumpRequest{Start: hostapi.Start{Incarnation: r.Incarnation}, G: r.G}
}

// dropFormerServers leaves out the processes whose only part in an unheld request was a call that ended while they were being forked.
// Their copies would take the quota from older snapshots, and hardly ever show that call.
func (s *sighting) dropFormerServers(ctx context.Context, roots []Root) {
	servers := slices.DeleteFunc(slices.Collect(maps.Values(s.glanced)), func(g *glanced) bool {
		id := g.request.Incarnation
		return len(g.request.Goroutines) == 0 || slices.ContainsFunc(roots, func(r Root) bool { return r.Incarnation == id }) ||
			slices.ContainsFunc(s.callers, func(l token.Link) bool { return uint64(l.Incarnation) == id })
	})
	calls := slices.Collect(maps.Keys(s.hasServer))
	for i, hasEnded := range reach.Each(servers, func(g *glanced) bool {
		parts, err := s.serving(ctx, g.Link, calls)
		return err == nil && !slices.ContainsFunc(parts, func(part hostapi.Serves) bool { return part.Incarnation == g.request.Incarnation })
	}) {
		if hasEnded {
			delete(s.glanced, servers[i].request.Incarnation)
			servers[i].drop(context.WithoutCancel(ctx))
		}
	}
}

// TakeNow takes a snapshot with no breakpoint and no pause, and lists its hit, which is in the first root. It returns once that can be read.
// Check reads it first. If that fails, so does TakeNow, and nothing is stored or listed.
func (c *Service) TakeNow(ctx context.Context, by floor.Holder, hit api.Hit, check func() error, roots ...Root) (api.Hit, error) {
	c.Backlog.Admission.AwaitNow(ctx, by.User)
	if ctx.Err() != nil {
		return api.Hit{}, ctx.Err()
	}
	sight, cancel := context.WithTimeout(ctx, sightLimit)
	defer cancel()
	s := c.newSighting(hostapi.Start{Incarnation: roots[0].Incarnation})
	for _, root := range roots {
		s.take(sight, c.Hosts.Find(root.Incarnation), root.request())
	}
	s.work.Wait()
	c.Backlog.Admission.Note(s.cost())
	s.dropFormerServers(sight, roots)
	s.isUnheld, s.approval = true, make(chan bool, 1)
	defer close(s.approval)
	s.noteLate()
	hit.Kind = api.HitSnapshot
	c.adopt(s, by, hit)
	taken, err := c.awaitReadableHit(c.Ctx, hit.ID)
	if err != nil {
		return api.Hit{}, err
	}
	if !taken.Kept {
		return api.Hit{}, rpc.Errorf(rpc.Failed, "%s", taken.Note)
	}
	if err := check(); err != nil {
		s.approval <- false
		if job := c.Floor.JobOf(hit.ID); job != nil {
			_, _ = job.Await(ctx) // it fails, and no list has it from then on
		}
		return api.Hit{}, err
	}
	s.approval <- true
	record := taken.Of(hostapi.HitRecord{Hit: hit})
	go func() {
		outcome, err := c.awaitFinalOutcome(c.Ctx, hit.ID)
		if err == nil {
			c.Hits.KeepSoon(hit.Host, outcome.Of(record), func(error) {}) // the database reports its own trouble
		}
	}()
	return record.Hit, c.Hits.Keep(hit.Host, record)
}
