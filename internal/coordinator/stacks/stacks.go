// Package stacks answers for stacks and variables: live, recorded in images, or kept in a snapshot.
package stacks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/recovery"
	"lull.example/lull/internal/coordinator/scope"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Service is safe for concurrent use. Each part of its own state has its own lock.
type Service struct {
	Ctx       context.Context // ends at shutdown
	Address   string          // the coordinator's
	DB        *store.DB
	Hosts     *hosts.Table
	Hits      *hits.Store
	Snapshots *snapshots.Store
	Backlog   *backlog.Backlog
	Readers   *readers.Pool
	Recovery  *recovery.Service
	Blobs     *blobs.Store
	Tickets   *access.Tickets
	Audit     *access.Audit
	Clock     *clock.Clock
	Floor     *floor.Floor
	Reach     *reach.Service
	// SavedDoubt is what DoubtOf said when the snapshot that this coordinator serves was saved to its file.
	SavedDoubt string

	Fresh       Fresh
	keptFrames  memo.Cache[[]api.Frame]
	positions   memo.Cache[readerapi.CopyStep] // see privateScene
	callerParts memo.Cache[image.Part]         // see showCallers
	keptCallers memo.Cache[api.Segment]        // see readStack
	lastListing atomic.Pointer[time.Time]      // see listWaiters
	credit      readers.Credit
	roots       memo.Cache[image.Roots] // by build
}

func (c *Service) GetStack(ctx context.Context, request api.StackRequest) (api.Stack, error) {
	if request.Wait {
		if err := cmp.Or(c.Floor.AwaitHit(ctx), c.Tickets.CheckRevoked(ctx)); err != nil {
			return api.Stack{}, err
		}
	}
	found, err := c.stack(ctx, request)
	stack := found.Stack
	stack.Frames, stack.Address = slices.Clone(stack.Frames), c.Address
	if request.Locals {
		c.addSendersLocals(ctx, stack.Frames, request.Detail)
	}
	for i, frame := range stack.Frames {
		switch {
		case !request.Locals:
			stack.Frames[i].Locals = nil
		case frame.Locals == nil && frame.Gap == "":
			stack.Frames[i].Locals = []api.Variable{} // scripts get the field in every frame
		}
	}
	return stack, err
}

// stack returns the stack that a request names. It may have more variables than
// were asked for, and its frames must not be changed.
func (c *Service) stack(ctx context.Context, request api.StackRequest) (recording, error) {
	r, err := c.findStack(ctx, request)
	r.Stack = scope.Stack(access.GroupsOf(ctx), r.Stack)
	if request.Hit == "" { // afterwards, since the stop may change while the stack is read
		if err := c.Floor.CheckStop(request.Stop); err != nil {
			return recording{}, err
		}
	}
	return r, err
}

func (c *Service) findStack(ctx context.Context, request api.StackRequest) (r recording, err error) {
	if request.Process != "" {
		return c.goroutineStack(ctx, request)
	}
	if r.in, err = c.sceneOf(ctx, request.Hit); err != nil {
		return r, err
	}
	if r.in.Kept != nil {
		r.Hit, r.Snapshot, r.Lacks = new(r.in.Moment.Hit), true, LacksOf(r.in.Moment)
		r.Processes = r.in.processNames()
		r.Frames, err = r.in.KeptStack(ctx, request.Detail)
		if !r.in.isAtBreakpoint() {
			r.Opening = stitch.OwnFrame(r.Frames)
		}
		if early := r.in.early; err == nil && early != nil && early.Stack != nil {
			early.StackStored.Do(func() { c.awaitStoredStack(early) })
		}
		return r, err
	}
	hit, err := c.liveHit(ctx, request.Hit)
	if err != nil {
		return r, err
	}
	if hit == nil {
		return c.openRecording(ctx, request.Hit, request.Detail)
	}
	if err := notify.Await(ctx, hit.Recorded); err != nil {
		return r, err
	}
	hit.seen.Store(true)
	if r.Hit, r.Live = hit.describe(), true; request.Locals && request.Library {
		r.Frames, err = r.in.readStack(ctx, hit.At, request.Detail)
	} else {
		r.Frames, err = c.liveFrames(ctx, hit)
	}
	if rpc.CodeOf(err) == rpc.NotFound || errors.Is(err, errMovedOn) && c.parked(hit.ID) == nil {
		return c.openRecording(ctx, hit.ID, request.Detail) // its process has been killed since, or has gone on
	}
	r.Hit.Storing = err == nil && c.Fresh.showFrames(ctx, hit.ID, r.Frames)
	return r, err
}

// allLive reports whether no process in a stack has exited since it was read.
func (c *Service) allLive(frames []api.Frame) bool {
	return !slices.ContainsFunc(frames, func(frame api.Frame) bool {
		return frame.Gap == "" && c.Hosts.Find(frame.Place.Incarnation).Link == nil
	})
}

// liveHit returns the parked hit with an id, which is nil if it has moved on. No id means the current hit.
func (c *Service) liveHit(ctx context.Context, id string) (*Stop, error) {
	if id != "" {
		return c.parked(id), nil
	}
	if current, _ := c.parkedHits(); current != nil {
		return current, nil
	}
	return nil, cmp.Or(c.needPause(ctx), rpc.Errorf(rpc.Conflict, "the fleet was paused by hand, so there is no current hit; pick a goroutine (`lull goroutines`) with --process and --goroutine"))
}

// processIn returns a process of the paused fleet or of a hit's snapshot, and a stack there with no frames yet.
func (c *Service) processIn(ctx context.Context, hit, name string) (process api.Process, r recording, err error) {
	if r.in, err = c.wholeSceneOf(ctx, hit); err != nil {
		return process, r, err
	}
	picked, err := r.in.pick(ctx, name, "")
	if err != nil {
		return process, r, err
	}
	if r.Live, r.Snapshot = r.in.Kept == nil, r.in.Kept != nil; r.Snapshot {
		r.Lacks = LacksOf(r.in.Moment)
	}
	return picked[0], r, nil
}

func (c *Service) goroutineStack(ctx context.Context, request api.StackRequest) (recording, error) {
	process, r, err := c.processIn(ctx, request.Hit, request.Process)
	if err != nil {
		return r, err
	}
	if request.Goroutine == 0 {
		return r, rpc.Errorf(rpc.Invalid, "say which goroutine of %s with --goroutine; `lull goroutines` lists them", process.Name)
	}
	r.Frames, err = r.in.readStack(ctx, hostapi.Start{Incarnation: process.Incarnation, Goroutine: request.Goroutine}, request.Detail)
	r.Opening = stitch.OwnFrame(r.Frames)
	return r, err
}

func (c *Service) GetSource(ctx context.Context, request api.SourceRequest) (api.Source, error) {
	return readBuild(ctx, c, readerapi.Source, request.Hit, request.Process, request)
}

func (c *Service) GetSymbols(ctx context.Context, request api.SymbolsRequest) (api.SymbolList, error) {
	return readBuild(ctx, c, readerapi.Symbols, request.Hit, request.Process, request)
}

// readBuild asks about the build of a process, which may run or be in a hit's snapshot or recording.
func readBuild[Request, Reply any](ctx context.Context, c *Service, method rpc.Method[readerapi.About[Request], Reply], hit, name string, request Request) (reply Reply, _ error) {
	if in, _ := c.sceneOf(ctx, hit); in.Kept != nil {
		if picked, _ := in.pick(ctx, name, ""); len(picked) > 0 {
			return ReadIn(ctx, in, method, picked[0].Incarnation, request)
		}
	}
	process, err := c.Hosts.Named(name)
	if err != nil {
		return reply, err
	}
	build, err := c.recordedBuild(ctx, hit, name)
	if err = cmp.Or(access.CheckProcess(ctx, name, process.Group), err); err != nil {
		return reply, err
	}
	if build == "" || build == process.Build {
		return reach.Read(ctx, c.Reach, method, process, request)
	}
	// The name has passed to another build, whose host may still have the source.
	ctx, cancel := context.WithTimeout(ctx, reach.ReadTimeout)
	defer cancel()
	subject := readerapi.Subject{Process: process.Process, Agent: process.Link.Contact}
	subject.Build = build
	return readers.Call(ctx, c.Readers, target.BuildID(build), method, readerapi.About[Request]{Subject: subject, Request: request})
}

// recordedBuild returns the build that a process ran in a hit's stored stack, or "" if that does not have it.
func (c *Service) recordedBuild(ctx context.Context, hit, name string) (string, error) {
	if hit == "" || c.parked(hit) != nil {
		return "", nil
	}
	record, err := c.Hits.Recording(hit)
	if err != nil || !image.IsStack(record.Stack) {
		return "", err
	}
	stack, err := image.ParseStack(record.Stack)
	if i := slices.IndexFunc(stack, func(part image.Part) bool { return part.Process == name && part.Image != nil }); i >= 0 {
		return stack[i].Build, cmp.Or(err, access.CheckProcess(ctx, name, stack[i].Group))
	}
	return "", err
}

func (c *Service) GetHits(ctx context.Context, request api.HitsRequest) (api.HitList, error) {
	if err := TidyTrace(&request.Trace); err != nil {
		return api.HitList{}, err
	}
	owner := request.Owner
	if request.Mine {
		owner = access.CallerOf(ctx).Name
	}
	if c.Blobs.Lacks(blobs.Snapshots) { // or else their hits would be listed as not kept
		c.Recovery.AwaitSnapshots(ctx)
	}
	c.Snapshots.TakeArrivals(c.Blobs.Arrivals())
	lags := c.Recovery.AskForLags(ctx, request)
	list, err := c.Hits.List(ctx, request, owner)
	if !request.Wait {
		list.Notes = append(list.Notes, c.Recovery.NotesOnHits(lags)...)
	}
	storing := map[string]bool{} // first, so that a job which ends meanwhile is seen one way or the other
	for _, job := range c.Floor.Jobs() {
		storing[job.Hit] = job.Kind != api.JobStep
	}
	places := c.Backlog.Places()
	for i := range list.Hits {
		hit := &list.Hits[i]
		if hit.Storing && !storing[hit.ID] { // its host has not said how that ended
			hit.Note = c.noteOfEnded(ctx, hit.ID)
		}
		kept := c.Snapshots.Find(hit.ID)
		if kept != nil && !kept.Private && hit.Kind == api.HitCapture { // an agent that has restarted knew nothing of its snapshot
			hit.Kind = api.HitSnapshot
		}
		isLost := false
		if kept != nil && (hit.Kind == api.HitSnapshot || MayRead(ctx, kept)) {
			now := c.Snapshots.Moment(kept, 0)
			isLost = now.Member(now.Incarnation).Gap == api.GapNotKept
			if hit.Kind == api.HitSnapshot || now.Hit.Note != kept.Moments[0].Hit.Note { // it may have been given up for lost before it was found
				hit.Note = now.Hit.Note
			}
		}
		hit.NoteDoubt()
		hit.Kept = c.Backlog.Find(hit.ID) != nil || MayRead(ctx, kept) && !isLost
		hit.Storing, hit.Place = storing[hit.ID] || kept != nil && c.Snapshots.IsStoring(kept), places[hit.ID]
	}
	return list, cmp.Or(err, c.Hits.MarkStoring(list.Hits, c.Blobs.Unstored), c.Tickets.CheckRevoked(ctx))
}

// TidyTrace rewrites a user's trace id as hits have it.
func TidyTrace(text *string) error {
	id, err := token.ParseTrace(*text)
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	*text = id.String()
	return nil
}
