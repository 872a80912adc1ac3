package taking

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// joinNotes keeps a hit's note short, however many of its processes lack something.
func joinNotes(note string, lacks ...string) string {
	if len(lacks) > 1 {
		lacks = []string{fmt.Sprintf("%s; and %d more processes are not whole", lacks[0], len(lacks)-1)}
	}
	return strings.Trim(note+"; "+strings.Join(lacks, ""), "; ")
}

const (
	// sourcesPatience is how long a snapshot waits for the text of its source files.
	sourcesPatience = 4 * time.Second
	// resumePatience is how long copies wait to be fetched, while the cores are needed for other copies or the resume.
	resumePatience = 200 * time.Millisecond
	// maxSurveyed bounds the calls that one moment follows. Links come from the network, so they may lead anywhere.
	maxSurveyed = 1000
	// fetchDelay is how long a record leaves its copies on their hosts, so that its steps have the cores.
	fetchDelay = 2 * time.Second
	// fetchesAtOnce, for each process, keeps a far host's link busy.
	fetchesAtOnce = 3
)

// A taking is a snapshot on its way from the hosts to the disk. It is a floor.Taker.
type taking struct {
	*Service
	job     floor.JobBegun
	ctx     context.Context // of its fetches, which outlast the calls that begin them
	cancel  context.CancelFunc
	began   time.Time
	record  string // its hit's id, if it has steps
	draft   func() (*snapshots.Kept, error)
	held    time.Duration
	moments []*gathering
	waiting []*copied // on their hosts
	fetched time.Time
	fetches sync.WaitGroup
	last    sync.Map // of *copied, by incarnation
}

// A copied process is one that has been asked for. Its fields are final once its taking's fetches are over.
type copied struct {
	hosts.Resident
	name  string
	dump  *snapshot.Dump
	base  *copied
	block snapshot.Block
	err   error
}

// A gathering finds and copies the processes of a request, at one moment of a pause.
type gathering struct {
	*taking
	hit *stacks.Stop

	work    sync.WaitGroup
	mu      sync.Mutex
	seen    map[token.Link]bool
	members map[uint64]*copied
	thread  target.Thread
	hurry   bool // some host is short of room for a record's next steps
	unasked bool
	lacks   string // a part that a host did not give
}

// Taker begins a snapshot for the floor.
func (c *Service) Taker(job floor.JobBegun) floor.Taker {
	t := &taking{Service: c, job: job, began: time.Now(), fetched: time.Now()}
	t.ctx, t.cancel = context.WithCancel(c.Ctx)
	t.draft = sync.OnceValues(func() (*snapshots.Kept, error) { return c.Snapshots.Begin(job.User) })
	if job.Kind == api.JobRecord {
		t.record = job.Hit.ID
	}
	return t
}

// Copy copies the processes of a parked hit's request. They may run again when it returns.
func (t *taking) Copy(ctx context.Context, at *floor.Hit) (lacks string, err error) {
	hit := at.Reading.(*stacks.Stop)
	g := &gathering{taking: t, hit: hit, seen: map[token.Link]bool{}, members: map[uint64]*copied{}}
	pause := t.Clock.Status().Pause
	g.visit(ctx, hit.At)
	g.work.Wait()
	after := t.Clock.Status()
	if g.hurry || time.Since(t.fetched) > fetchDelay {
		t.fetchWaiting()
	}
	if own := g.members[hit.At.Incarnation]; own.dump == nil {
		return "", own.err
	}
	if !after.Paused || after.Pause != pause { // so the copies may be of different pauses
		return "", floor.ErrPauseEnded
	}
	t.moments = append(t.moments, g)
	return cmp.Or(g.lacks, g.lacksShown()), nil
}

// lacksShown names a process that has no copy, though someone has read its frames in this stop. The stop's recorded stack has those.
func (g *gathering) lacksShown() string {
	for _, incarnation := range g.Stacks.Fresh.ShownIn(g.hit.ID) {
		if c := g.members[incarnation]; c == nil || c.dump == nil {
			return cmp.Or(g.Hosts.Find(incarnation).Name, "a caller") + " has ended or cannot be copied, so a snapshot would lack frames that the stop's recorded stack has"
		}
	}
	return ""
}

// Store moves the copies to the disk.
func (t *taking) Store(ctx context.Context, store floor.Store) (api.Hit, error) {
	defer t.cancel()
	defer context.AfterFunc(ctx, t.cancel)()
	patient, cancel := context.WithTimeout(ctx, resumePatience)
	defer cancel()
	if t.Clock.AwaitRunning(patient, store.After); !store.Whole {
		t.held = time.Since(t.began)
	}
	if t.moments = t.moments[:store.Moments]; len(t.moments) == 0 {
		t.cancel() // the fetches then only drop the hosts' copies
	}
	old := t.Snapshots.Find(t.job.Hit.ID) // a stop may be kept again, with a variable set since
	kept, err := t.finish(store)
	if err != nil {
		return kept, err
	}
	if old != nil {
		t.Snapshots.Remove(old, t.job.User, "snapshot replaced")
	}
	if t.job.Hit.Kind == api.HitStep { // no log has it, and it is not a hit of its breakpoint
		listed := kept
		listed.Breakpoint = 0
		t.Hits.KeepSoon(listed.Host, hostapi.HitRecord{Hit: listed}, func(error) {})
	}
	return kept, nil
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

// fetchWaiting starts to move the copies that are still on their hosts.
func (t *taking) fetchWaiting() {
	for _, c := range t.waiting {
		t.fetches.Go(func() { c.err = t.fetch(c) })
	}
	t.waiting, t.fetched = nil, time.Now()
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

func (g *gathering) copy(ctx context.Context, process hosts.Resident, request hostapi.DumpRequest) {
	id := request.Incarnation
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.members[id] != nil {
		return
	}
	c := &copied{Resident: process, name: rand.Text()}
	c.Incarnation, g.members[id] = id, c
	if last, found := g.last.LoadAndDelete(id); found {
		c.base = last.(*copied)
	}
	request.HasBuild = g.Readers.Has(process.Build)
	request.Name, request.Record, request.Follows = c.name, g.record, c.base != nil
	g.work.Go(func() {
		var reply hostapi.Dumped
		for again := true; again; again = rpc.CodeOf(c.err) == rpc.Conflict && ctx.Err() == nil && g.Clock.Status().Paused { // a step let it run
			reply, c.err = hosts.Ask(ctx, hostapi.Dump, process, request)
		}
		if c.err != nil {
			g.lack(process, c.err)
			go g.dropDump(c) // it may have been made all the same
			return
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if reply.Hit != nil {
			g.thread = *reply.Hit
		}
		if c.dump = reply.Dump; c.dump == nil && c.base != nil {
			g.members[id] = c.base
		} else if c.dump != nil {
			g.waiting, g.hurry = append(g.waiting, c), g.hurry || reply.Crowded && g.record != ""
		}
		g.last.Store(id, g.members[id])
	})
}

func (t *taking) dropDump(c *copied) {
	_, _ = hosts.Ask(t.Ctx, hostapi.DropDump, c.Resident, c.name) // or else it expires
}

// fetch moves a copy's chunks from its host to the file, through a reader.
func (t *taking) fetch(c *copied) error {
	defer func() { go t.dropDump(c) }()
	kept, err := t.draft()
	if err != nil {
		return err
	}
	c.Build, c.dump.Chunks = string(c.dump.Identity.Build), make([]snapshot.Block, c.dump.ChunkCount())
	parts, ctx := errgroup.WithContext(t.ctx)
	parts.SetLimit(fetchesAtOnce)
	for first := 0; first < len(c.dump.Chunks); first += hostapi.MaxChunks {
		parts.Go(func() error {
			request := hostapi.ChunksRequest{Name: c.name, First: first, Count: min(hostapi.MaxChunks, len(c.dump.Chunks)-first)}
			blocks, err := reach.Read(ctx, t.Reach, readerapi.Compress, c.Resident, request)
			if err != nil {
				return err
			}
			places, err := t.Snapshots.Append(kept, blocks...)
			copy(c.dump.Chunks[first:], places)
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		t.Snapshots.Drop(kept, c.dump.Chunks)
		return err
	}
	path, err := t.Readers.FindBuild(t.ctx, target.BuildID(c.Build))
	if err == nil && path == "" {
		err = errors.New("the coordinator cannot store its binary")
	}
	return err
}

// store writes a process's dump, after its chunks and its base.
func (t *taking) store(kept *snapshots.Kept, c *copied) error {
	if c.err != nil || c.block.Size != 0 {
		return c.err
	}
	if len(c.dump.Same) > 0 {
		if c.err = t.store(kept, c.base); c.err != nil {
			return c.err
		}
		c.dump.Base = c.base.block
	}
	places, err := t.Snapshots.Append(kept, snapshot.Pack(c.dump))
	if c.err = err; err == nil {
		c.block = places[0]
	}
	return err
}

// finish stores the snapshot. Its hit has a note of all that it lacks, which begins with the floor's.
func (t *taking) finish(store floor.Store) (_ api.Hit, err error) {
	note := store.Note
	t.fetchWaiting()
	t.fetches.Wait()
	kept, err := t.draft()
	if err != nil {
		return api.Hit{}, err
	}
	defer func() {
		if err != nil {
			t.Snapshots.Remove(kept, "", "")
		}
	}()
	for i, g := range t.moments {
		if err := t.store(kept, g.members[g.hit.At.Incarnation]); err != nil && i == 0 {
			return api.Hit{}, err
		} else if err != nil {
			note = fmt.Sprintf("only %d steps could be stored: %v", i-1, err)
			break
		}
		kept.Moments = append(kept.Moments, g.moment(kept))
		for _, c := range g.members {
			if store.Whole && c.dump != nil && c.err != nil {
				return api.Hit{}, fmt.Errorf("%s: %w", c.Name, c.err)
			}
		}
	}
	if len(kept.Moments) == 0 {
		return api.Hit{}, errors.New("nothing was copied")
	}
	first := &kept.Moments[0]
	kept.Held, kept.Private = t.held, t.job.Kind == api.JobRescue
	first.Hit.Kind, first.Hit.Note = api.HitSnapshot, joinNotes(note, stacks.LacksOf(first)...)
	if sources := t.sources(kept); len(sources) > 0 {
		if places, err := t.Snapshots.Append(kept, snapshot.Pack(sources)); err == nil { // or else a checkout must serve
			kept.Sources = places[0]
		}
	}
	if err := t.Snapshots.Finish(kept); err != nil {
		return api.Hit{}, err
	}
	t.Audit.Post(kept.Owner, "snapshot", fmt.Sprintf("hit %s (processes: %d, steps: %d)", kept.ID(), len(first.Members), len(kept.Moments)-1))
	return first.Hit, nil
}

func (g *gathering) moment(kept *snapshots.Kept) snapshot.Moment {
	moment := snapshot.Moment{Hit: g.hit.Hit, Incarnation: g.hit.At.Incarnation, Thread: g.thread, Unasked: g.unasked}
	for _, c := range g.members {
		err := g.store(kept, c)
		member := snapshot.Member{Process: c.Process, Dump: c.block}
		switch {
		case err == nil:
			member.Lacks = c.dump.Lacks
		case c.dump == nil && (rpc.CodeOf(err) == rpc.NotFound || rpc.CodeOf(err) == rpc.Unavailable || c.Build == ""):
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

// sources fetches the files that the snapshot's own frames are in, as far as their hosts have them.
func (t *taking) sources(kept *snapshots.Kept) snapshot.Sources {
	ctx, cancel := context.WithTimeout(t.ctx, sourcesPatience)
	defer cancel()
	type file struct{ build, name string }
	type wish struct {
		file
		in stacks.Scene
		at api.Frame
	}
	var wishes []wish
	want := func(in stacks.Scene, at api.Frame) {
		f := file{in.Find(at.Place.Incarnation).Build, at.File}
		if !slices.ContainsFunc(wishes, func(w wish) bool { return w.file == f }) {
			wishes = append(wishes, wish{f, in, at})
		}
	}
	for i := range kept.Moments {
		in := stacks.Scene{Service: t.Stacks, Kept: kept, Moment: &kept.Moments[i]}
		if i == 0 || in.Moment.Incarnation != kept.Moments[i-1].Incarnation {
			frames, _ := in.KeptStack(ctx, api.Detail{}) // whoever reads it gets the error
			for _, frame := range frames {
				if frame.Gap == "" && !frame.Library {
					want(in, frame)
				}
			}
		}
		want(in, api.Frame{File: in.Moment.Hit.File, Place: api.Place{Incarnation: in.Moment.Incarnation}})
	}
	sources := snapshot.Sources{}
	for i, text := range reach.Each(wishes, func(w wish) string {
		source, _ := stacks.ReadIn(ctx, w.in, readerapi.Source, w.at.Place.Incarnation, api.SourceRequest{File: w.name, Sum: w.at.SourceSum})
		return source.Text
	}) {
		if w := wishes[i]; text != "" && sources[w.build] == nil {
			sources[w.build] = map[string]string{w.name: text}
		} else if text != "" {
			sources[w.build][w.name] = text
		}
	}
	return sources
}
