package taking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/checkpoints"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

// resumePatience is how long copies stay on their hosts, while the cores are needed for other copies or the resume.
const resumePatience = 200 * time.Millisecond

// firstReading is that for a snapshot with no pause, whose user is about to read its stack.
const firstReading = 100 * time.Millisecond

// A taking is a snapshot on its way from the hosts to the disk. It is a floor.Taker.
//
// Only its gatherings need the processes to stand still. Each copy then waits on its host, where it can be read, until it is moved.
type taking struct {
	*Service
	job       floor.JobBegun
	ctx       context.Context // of its moves, which outlast the calls that begin them
	cancel    context.CancelFunc
	began     time.Time
	record    string // its hit's id, if it has steps
	draft     func() *snapshots.Kept
	held      time.Duration
	latest    *gathering // the last that was begun
	moments   []*gathering
	stack     image.Stack // of the first, if that can be read early
	isRetaken bool        // see review
	moves     sync.WaitGroup
	last      sync.Map // of *copied, by incarnation

	wantsCheckpoints bool
	series           *checkpoints.Share // nil unless its request has those
	checkpointed     []segment.Receipt  // guarded by the series

	resumed       chan struct{} // closed once its copies may leave their hosts
	closeReadable func()        // says that it can be read, or never can be before it is stored
}

// Taker implements floor.Crew.
func (c *Service) Taker(job floor.JobBegun) floor.Taker {
	t := &taking{Service: c, job: job, began: time.Now(), resumed: make(chan struct{}), closeReadable: func() {}}
	t.ctx, t.cancel = context.WithCancel(c.Ctx)
	t.draft = sync.OnceValue(func() *snapshots.Kept { return c.Snapshots.Begin(job.User) })
	if job.Kind == api.JobRecord {
		t.record = job.Hit.ID
	}
	if t.isReadEarly() {
		readable := make(chan struct{})
		c.copying.Store(job.Hit.ID, readable)
		t.closeReadable = sync.OnceFunc(func() {
			c.copying.Delete(job.Hit.ID)
			close(readable)
		})
	}
	return t
}

// isReadEarly reports whether it can be read before it is stored. A kept stop is whole or not at all, and a record's steps share pages.
func (t *taking) isReadEarly() bool { return t.job.Kind == api.JobSnapshot }

// Copy copies the processes of a parked hit's request. They may run again when await returns.
func (t *taking) Copy(ctx context.Context, at *floor.Hit) (await func() (lacks string, err error)) {
	g, last, pause := t.newGathering(at), t.latest, t.Clock.Status().Pause
	g.walk, t.latest = &walk{fleet: t.Reach, walker: g}, g
	go func() {
		defer close(g.walked)
		if t.record != "" {
			g.beginStep(ctx, last)
		}
		if roots, isFleet := at.Reading.([]Root); isFleet {
			for _, root := range roots {
				g.take(ctx, t.Hosts.Find(root.Incarnation), root.request())
			}
		} else {
			g.walk.visit(ctx, at.At)
		}
		g.walk.work.Wait()
	}()
	return func() (string, error) { return t.addMoment(g, pause) }
}

// addMoment waits for a gathering that began in a pause.
func (t *taking) addMoment(g *gathering, pause uint32) (lacks string, _ error) {
	<-g.walked
	if err := g.await(); err != nil {
		return "", err
	}
	if after := t.Clock.Status(); !after.Paused || after.Pause != pause { // so the copies may be of different pauses
		return "", floor.ErrPauseEnded
	}
	t.moments = append(t.moments, g)
	return cmp.Or(g.lacks, g.lacksShown()), nil
}

func (t *taking) newGathering(at *floor.Hit) *gathering {
	return &gathering{
		taking: t, hit: at, ticket: t.Backlog.Join(t.job.User, t.job.Hit.ID), members: map[uint64]*copied{},
		hitCopied: make(chan struct{}), walked: make(chan struct{}),
	}
}

// await returns once all copies are made, and fails if the hit's own process has none.
func (g *gathering) await() error {
	g.walk.work.Wait()
	g.taking.moves.Go(func() {
		g.moves.Wait()
		g.ticket.Close()
	})
	return g.members[g.hit.At.Incarnation].failure
}

// copySighted is Copy for processes that have been glanced at. Nobody waits for it but its user.
func (t *taking) copySighted(s *sighting) error {
	g := t.newGathering(t.job.Hit)
	g.walk = &s.walk
	g.takeGlanced(t.ctx, s)
	err := g.await()
	if err == nil {
		t.moments = append(t.moments, g)
	}
	return err
}

// Store moves the copies to the disk.
func (t *taking) Store(ctx context.Context, store floor.Store) (api.Hit, error) {
	defer t.cancel()
	defer context.AfterFunc(ctx, t.cancel)()
	defer t.closeReadable()
	defer t.forgetStackSoon()
	if t.isReadEarly() {
		t.series = t.Checkpoints.Claim(t.job.Hit.At)
		t.wantsCheckpoints = t.series != nil || t.Reach.Orders.Get().Intents.ByID[t.job.Hit.Breakpoint].Checkpoints
		defer t.series.Close()
	}
	s, isSighted := t.job.Hit.Reading.(*sighting)
	if isSighted {
		err := t.copySighted(s)
		if err != nil {
			return api.Hit{}, err
		}
	}
	if t.moments = t.moments[:store.Moments]; len(t.moments) == 0 {
		t.cancel() // the moves then only drop the hosts' copies
	} else if t.isReadEarly() {
		defer t.show(t.moments[0])()
		t.closeReadable()
		if isSighted && !s.isApproved(ctx) {
			t.moments = nil
			t.cancel()
		}
	}
	patient, cancel := context.WithTimeout(ctx, resumePatience)
	defer cancel()
	t.Clock.AwaitRunning(patient, store.After)
	if !store.Whole && !isSighted {
		t.held = time.Since(t.began)
	}
	if isSighted {
		time.AfterFunc(firstReading, func() { close(t.resumed) })
	} else {
		close(t.resumed)
	}
	kept, err := t.finish(store)
	if err != nil {
		return kept, err
	}
	isSafe, err := t.awaitSecondDisk(ctx)
	if err != nil {
		return kept, err
	}
	if _, isFleet := t.job.Hit.Reading.([]Root); isFleet {
		err = t.Hits.Keep(kept.Host, hostapi.HitRecord{Hit: kept})
	}
	if t.job.Hit.Kind == api.HitStep { // no log has it, and it is not a hit of its breakpoint
		listed := kept
		listed.Breakpoint = 0
		t.Hits.KeepSoon(listed.Host, hostapi.HitRecord{Hit: listed}, func(error) {})
	}
	kept.Storing = !isSafe
	return kept, err
}

// show lets a moment be read from wherever its copies are, until hide is called.
func (t *taking) show(g *gathering) (hide func()) {
	draft, moment := t.draft(), g.moment(false)
	moment.Hit.Storing = true
	t.review(&moment.Hit, []snapshot.Moment{moment}, lack{})
	t.audit([]snapshot.Moment{moment})
	locate := func(incarnation uint64) (readerapi.Kept, error) { return g.members[incarnation].locate(draft) }
	t.stack = g.stack(moment)
	t.stacks.Store(t.job.Hit.ID, t.stack)
	return t.Backlog.Show(&backlog.Readable{Draft: draft, Moment: moment, Stack: t.stack, Locate: locate, Checkpoints: t.checkpointsSoon})
}

func (t *taking) audit(moments []snapshot.Moment) {
	t.Audit.Post(t.job.User, "snapshot", fmt.Sprintf("hit %s (processes: %d, steps: %d)", moments[0].Hit.ID, len(moments[0].Members), len(moments)-1))
}

// finish stores the snapshot. Its hit has a note of all that it lacks, which begins with the floor's.
func (t *taking) finish(store floor.Store) (_ api.Hit, err error) {
	ofSteps := lackOfSteps(store.Note, store.MetFault)
	t.moves.Wait()
	kept := t.draft()
	defer func() {
		if err != nil {
			_ = t.Snapshots.Remove(kept, "", "") // only a finished one can fail
		}
	}()
	for i, g := range t.moments {
		if err := g.members[g.hit.At.Incarnation].lost; err != nil && i == 0 {
			return api.Hit{}, err
		} else if err != nil {
			ofSteps = lackOfSteps(fmt.Sprintf("only %d steps could be stored: %v", i-1, err), isFault(err))
			break
		}
		kept.Moments = append(kept.Moments, g.moment(true))
		for _, member := range kept.Moments[i].Members {
			isNeeded := t.job.Kind == api.JobKeep || store.Whole && g.members[member.Process.Incarnation].isMade
			if isNeeded && member.Gap != "" && member.Lacks != "" {
				return api.Hit{}, fmt.Errorf("%s: %s", member.Process.Name, member.Lacks)
			}
		}
	}
	if len(kept.Moments) == 0 {
		return api.Hit{}, errors.New("nothing was copied")
	}
	if err := t.addCheckpoints(kept); err != nil {
		return api.Hit{}, err
	}
	first := &kept.Moments[0]
	ofSteps.note = cmp.Or(ofSteps.note, kept.Checkpoints.Note())
	t.keepLostCallers(first)
	replaced := t.Snapshots.Find(t.job.Hit.ID) // a stop may be kept again, with a variable set since
	kept.Held, kept.Private = t.held, t.job.Kind == api.JobRescue && (replaced == nil || replaced.Private)
	t.review(&first.Hit, kept.Moments, ofSteps)
	var text []byte
	if sources := t.sources(kept); len(sources) > 0 { // or else a checkout must serve
		text = snapshot.Pack(sources)
	}
	if store.Whole && t.job.Kind != api.JobRescue { // its user has read that stop, and asked to keep it
		t.Snapshots.NoteRead(kept)
	}
	if err := t.Snapshots.Finish(t.ctx, kept, text); err != nil {
		return api.Hit{}, err
	}
	if !t.isReadEarly() {
		t.audit(kept.Moments)
	}
	return first.Hit, nil
}
