package stacks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

func (c *Service) needPause(ctx context.Context) error {
	state := c.Floor.State()
	if state.State == api.Paused {
		return nil
	}
	const advice = "wait for a hit (`lull wait`), stop it (`lull pause`), or read an earlier hit with --hit"
	if state.Notice != "" {
		return rpc.Errorf(rpc.Conflict, "the fleet is running (%s); %s", state.NoticeFor(access.GroupsOf(ctx)), advice)
	}
	return rpc.Errorf(rpc.Conflict, "the fleet is running; %s", advice)
}

// A Scene is some stopped processes: the paused fleet, or one moment of a snapshot.
type Scene struct {
	*Service
	Kept   *snapshots.Kept // nil for the paused fleet
	Moment *snapshot.Moment
	early  *backlog.Readable // if the snapshot is not stored yet
	// path leads from the moment origin to this one, if private steps have come here. Finding it takes the user's turn.
	path, user string
	origin     *snapshot.Moment
	// groups are the user's, in a scene for private steps. The copy that those steps run has no other group's process.
	groups api.Groups
	// checkpoints are all of its request's, in such a scene.
	checkpoints snapshot.Checkpoints
	// standstill is the floor's, from before anything in the paused fleet was looked up.
	standstill uint64
	// knownCallers, if it is not nil, has the api.Segment of those that need no reading, by link, and gets the others.
	knownCallers *sync.Map
	copies       *stopCopies // nil but for the first reading of a stop
	doubt        string      // see DoubtOf
}

func (c *Service) liveScene() Scene { return Scene{Service: c, standstill: c.Floor.Standstill()} }

var errMovedOn = rpc.Errorf(rpc.Conflict, "the fleet went on, or took a step, while that was being read: ask again")

// checkStill follows a read. An agent lends whichever pause it is in by then, and only the floor knows if that is still the scene's.
func (s Scene) checkStill() error {
	if s.Kept == nil && (s.standstill == 0 || s.standstill != s.Floor.Standstill()) {
		return errMovedOn
	}
	return nil
}

// Stored returns the snapshot that has a hit or a step, or nil. It waits for one that is being stored.
func (c *Service) Stored(ctx context.Context, hit string) (*snapshots.Kept, error) {
	if job := c.Floor.JobOf(hit); job != nil {
		if _, _ = job.Await(ctx); ctx.Err() != nil { // if it failed, the hit's note says why
			return nil, ctx.Err()
		}
	}
	if c.Snapshots.Find(hit) == nil && c.Recovery.MissingSnapshots() != "" {
		c.Recovery.AwaitSnapshots(ctx)
		c.Snapshots.TakeArrivals(c.Blobs.Arrivals())
	}
	return c.Snapshots.Find(hit), nil
}

// KeptAs is stored for a user who wants to read. To others, a stop that was kept unasked has only its recorded stack.
func (c *Service) KeptAs(ctx context.Context, hit string) (*snapshots.Kept, error) {
	if job := c.Floor.JobOf(hit); job != nil && job.Kind == api.JobRescue && job.User != access.CallerOf(ctx).Name && !MayRead(ctx, c.Snapshots.Find(hit)) {
		return nil, nil
	}
	kept, err := c.Stored(ctx, hit)
	if !MayRead(ctx, kept) {
		return nil, err
	}
	return kept, err
}

func MayRead(ctx context.Context, kept *snapshots.Kept) bool {
	return kept != nil && (!kept.Private || kept.Owner == access.CallerOf(ctx).Name)
}

func ErrPrivate(kept *snapshots.Kept) error {
	return rpc.Errorf(rpc.Denied, "hit %s was kept unasked when %s's hold ended, so only they may read its snapshot", kept.ID(), kept.Owner)
}

// sceneOf returns the snapshot of a hit that has one and has gone on. For any other it is the paused fleet.
func (c *Service) sceneOf(ctx context.Context, hit string) (Scene, error) {
	if _, path := api.CutPath(hit); path != "" {
		return c.privateScene(ctx, hit)
	}
	live := c.liveScene()
	if hit == "" || c.parked(hit) != nil {
		return live, nil
	}
	if r := c.Backlog.Find(hit); r != nil {
		c.noteReading(ctx, r.Draft, hit)
		return Scene{Service: c, Kept: r.Draft, Moment: &r.Moment, early: r}, nil
	}
	kept, err := c.KeptAs(ctx, hit)
	if kept == nil {
		return live, err
	}
	c.noteReading(ctx, kept, kept.ID())
	return Scene{Service: c, Kept: kept, Moment: c.Snapshots.Moment(kept, slices.IndexFunc(kept.Moments, func(m snapshot.Moment) bool { return m.Hit.ID == hit }))}, nil
}

func (c *Service) noteReading(ctx context.Context, kept *snapshots.Kept, hit string) {
	user := access.CallerOf(ctx).Name
	if _, again := kept.Readers.LoadOrStore(user, true); !again {
		c.Audit.Post(user, "read snapshot", "hit "+hit)
	}
	c.Snapshots.NoteRead(kept)
}

// noteOfEnded returns the note of a hit that was listed while its snapshot was being stored, now that it no longer is.
func (c *Service) noteOfEnded(ctx context.Context, hit string) string {
	if kept := c.Snapshots.Find(hit); kept != nil {
		return c.Snapshots.Moment(kept, 0).Hit.Note
	}
	job := c.Floor.JobOf(hit)
	if job == nil {
		return "its snapshot is not here, and may have been lost with its host or the coordinator before it was stored"
	}
	if _, err := job.Await(ctx); err != nil {
		return "no snapshot was kept: " + err.Error()
	}
	return ""
}

// wholeSceneOf is sceneOf for a request that needs whole processes, which a capture does not have.
func (c *Service) wholeSceneOf(ctx context.Context, hit string) (Scene, error) {
	s, err := c.sceneOf(ctx, hit)
	if err == nil && s.Kept == nil && hit != "" && c.parked(hit) == nil {
		err = c.NoSnapshot(hit)
	}
	return s, err
}

func (c *Service) NoSnapshot(hit string) error {
	if snapshot, path := api.CutPath(hit); path != "" {
		return rpc.Errorf(rpc.Invalid, "that is the id of a private step, and this command takes that of its snapshot: %.80s", snapshot)
	}
	missing := c.Recovery.MissingSnapshots() // first, so that it holds for what is read
	kept := c.Snapshots.Find(hit)
	if kept != nil && kept.Private {
		return ErrPrivate(kept)
	}
	record, err := c.Hits.Recording(hit)
	switch {
	case err != nil:
		return err
	case kept != nil:
		return rpc.Errorf(rpc.Unavailable, "the snapshot of hit %s has only just come; try again", hit)
	case missing != "" && (record.Kind == api.HitSnapshot || record.Kind == api.HitStop): // a stop may have been kept
		return rpc.Errorf(rpc.NotFound, "hit %s has no snapshot here: %s", hit, missing)
	case record.Kind == api.HitSnapshot && record.Storing && c.noteOfEnded(c.Ctx, hit) != "":
		return rpc.Errorf(rpc.NotFound, "hit %s has no snapshot: %s", hit, c.noteOfEnded(c.Ctx, hit))
	case record.Kind == api.HitSnapshot && record.Skipped:
		return rpc.Errorf(rpc.NotFound, "hit %s has no snapshot: %s", hit, record.Note)
	case record.Kind == api.HitSnapshot:
		return rpc.Errorf(rpc.NotFound, "the snapshot of hit %s is gone: it expired, was discarded, made room for newer ones, or was lost with the only disk that had it", hit)
	}
	return rpc.Errorf(rpc.NotFound, "hit %s has no snapshot, so only its own stack can be read; take one with `break --snapshot` or `continue --keep`", hit)
}

// isAtBreakpoint is false for a snapshot that was taken with none.
func (s Scene) isAtBreakpoint() bool { return s.Moment.Thread.Hit.Seq != 0 }

func (s Scene) start() hostapi.Start {
	if !s.isAtBreakpoint() {
		return hostapi.Start{Incarnation: s.Moment.Incarnation, Goroutine: s.Moment.Hit.Goroutine}
	}
	return hostapi.Start{Incarnation: s.Moment.Incarnation, Hit: s.Moment.Thread.Hit.Seq}
}

func (s Scene) Find(incarnation uint64) api.Process {
	if s.Kept == nil {
		return s.Hosts.Find(incarnation).Process
	}
	return s.Moment.Member(incarnation).Process
}

// processNames lists the processes that a snapshot has.
func (s Scene) processNames() (names []string) {
	for _, m := range s.Moment.Members {
		if m.Gap == "" {
			names = append(names, m.Process.Name)
		}
	}
	return names
}

// pick returns the process with a name, or else the members of a group, as far as the caller may read them.
func (s Scene) pick(ctx context.Context, name, group string) ([]api.Process, error) {
	picked, err := s.pickAll(ctx, name, group)
	picked, refusal := access.Narrow(ctx, picked, func(p api.Process) api.Process { return p })
	return picked, cmp.Or(err, refusal)
}

func (s Scene) pickAll(ctx context.Context, name, group string) (picked []api.Process, err error) {
	if s.Kept == nil {
		residents, err := s.Hosts.Pick(name, group)
		for _, resident := range residents {
			picked = append(picked, resident.Process)
		}
		return picked, cmp.Or(err, s.needPause(ctx))
	}
	for _, m := range s.Moment.Members {
		if m.Gap == "" && (m.Process.Name == name || name == "" && (m.Process.Group == group || group == api.AnyGroup)) {
			picked = append(picked, m.Process)
		}
	}
	switch {
	case len(picked) == 0:
		err = rpc.Errorf(rpc.NotFound, "%.80q is not in this snapshot, which has only its request's processes: %s", cmp.Or(name, group), strings.Join(s.processNames(), ", "))
	case len(picked) > 1 && name != "":
		err = rpc.Errorf(rpc.Conflict, "%d processes in this snapshot are named %q; reach them with --frame", len(picked), name)
	}
	return picked, err
}

// gapFor returns the segment that stands for a caller which could not be read. It fails if a snapshot has the caller, but cannot be read now.
func (s Scene) gapFor(ctx context.Context, link token.Link, err error) (api.Segment, error) {
	incarnation := uint64(link.Incarnation)
	if s.Kept == nil {
		process := s.Hosts.Find(incarnation)
		if rpc.CodeOf(err) == rpc.NotFound && process.Link != nil { // it may be the binary that was not found
			_, word := hosts.Ask(ctx, hostapi.Links, process, link)
			err = cmp.Or(word, rpc.Errorf(rpc.Failed, "%v", err))
		}
		gap := s.Reach.Missing(process, err)
		if gap.Frames[0].Gap == api.GapNotRead && !errors.Is(err, context.Canceled) { // the gap has no room for the reason
			slog.Warn("cannot read a caller", "process", process.Name, "error", err)
		}
		return gap, nil
	}
	switch member := s.Moment.Member(incarnation); {
	case member.Gap != "":
		return stitch.Missing(member.Gap, member.Process.Name), nil
	case rpc.CodeOf(err) != rpc.Failed:
		return api.Segment{}, err
	case member.Lacks != "":
		return stitch.Missing(api.GapNotKept, member.Process.Name), nil
	default:
		return stitch.Missing(reach.Unreadable(member.Process), member.Process.Name), nil
	}
}

// ReadIn asks a reader about a process of a scene.
func ReadIn[Request, Reply any](ctx context.Context, s Scene, method rpc.Method[readerapi.About[Request], Reply], incarnation uint64, request Request) (reply Reply, err error) {
	if s.Kept == nil {
		reply, err = reach.Read(ctx, s.Reach, method, s.Hosts.Find(incarnation), request)
		return reply, cmp.Or(s.checkStill(), err)
	}
	member := s.Moment.Member(incarnation)
	if member.Gap != "" && incarnation == s.Moment.Incarnation {
		return reply, rpc.Errorf(rpc.NotFound, "hit %s: %s: %s", s.Moment.Hit.ID, member.Process.Name, member.Lacks)
	} else if member.Gap != "" {
		return reply, errNotKept
	}
	ctx, cancel := context.WithTimeout(ctx, reach.ReadTimeout)
	defer cancel()
	read := func(at readerapi.Kept) (Reply, error) {
		subject := readerapi.Subject{Process: member.Process, Kept: &at}
		if incarnation == s.Moment.Incarnation && s.isAtBreakpoint() {
			at.Hit = &s.Moment.Thread
		}
		if twin := s.Reach.TwinOf(incarnation, member.Process.Build); twin != nil {
			subject.Agent, at.Twin = twin.Agent, twin.Incarnation
		}
		build := s.atPosition(&subject)
		return readers.Call(ctx, s.Readers, build, method, readerapi.About[Request]{Subject: subject, Request: request})
	}
	if s.early == nil || s.path != "" && incarnation == s.Moment.Incarnation { // the position says where its own process is
		return read(readerapi.Kept{File: s.Kept.Name, Image: member.Image(), Sources: s.Kept.Sources})
	}
	at, err := s.early.Locate(incarnation)
	if err == nil {
		reply, err = read(at)
	}
	if err == nil {
		return reply, nil
	}
	switch now, lost := s.early.Locate(incarnation); {
	case lost != nil:
		return reply, rpc.Errorf(rpc.NotFound, "the copy of %s could not be stored: %v", member.Process.Name, lost)
	case at.OnHost != nil && now.OnHost == nil: // it left its host meanwhile
		return read(now)
	case rpc.CodeOf(err) == readerapi.HostSilent:
		return reply, rpc.Errorf(rpc.Unavailable, "the copy of %s is still on host %s, which does not answer", member.Process.Name, member.Process.Host)
	}
	return reply, err
}

// ReadKept asks a reader about the process of a snapshot's hit.
func ReadKept[Request, Reply any](ctx context.Context, c *Service, hit string, method rpc.Method[readerapi.About[Request], Reply], request Request) (reply Reply, _ error) {
	s, err := c.sceneOf(ctx, hit)
	if s.Kept == nil {
		return reply, cmp.Or(err, c.NoSnapshot(hit))
	}
	return ReadIn(ctx, s, method, s.Moment.Incarnation, request)
}

var errNotKept = rpc.Errorf(rpc.NotFound, "that process is not in this snapshot")

// KeptStack reads the stack of a snapshot's hit. Every expression needs its frames, so those are remembered.
func (s Scene) KeptStack(ctx context.Context, detail api.Detail) (frames []api.Frame, err error) {
	key := fmt.Sprint(s.Kept.Name, s.Moment.Hit.ID, s.early == nil, s.groups, s.Moment.Hit.Note) // the note changes with what can be read
	if !detail.Locals {
		return s.keptFrames.Get(key, func() ([]api.Frame, error) { return s.readStack(s.Ctx, s.start(), detail) })
	}
	frames, err = s.readStack(ctx, s.start(), detail)
	if err == nil && ctx.Err() == nil {
		_, _ = s.keptFrames.Get(key, func() ([]api.Frame, error) { return withoutLocals(frames), nil }) // only another call's reading can fail
	}
	return frames, err
}

func withoutLocals(frames []api.Frame) []api.Frame {
	frames = slices.Clone(frames)
	for i := range frames {
		frames[i].Locals = nil
	}
	return frames
}

// LacksOf says what some processes lack, or all of them.
func LacksOf(moment *snapshot.Moment, only ...api.Process) (lacks []string) {
	for _, member := range moment.Members {
		if member.Lacks != "" && (only == nil || slices.Contains(only, member.Process)) {
			lacks = append(lacks, fmt.Sprintf("%s: %s", cmp.Or(member.Process.Name, "a caller"), member.Lacks))
		}
	}
	return lacks
}

// A keptFleet finds a request's workers in a snapshot.
type keptFleet struct {
	Scene
	detail api.Detail
}

func (f keptFleet) workers(ctx context.Context, incarnation uint64, activities []token.Activity, err error) ([]stitch.Worker, error) {
	if err != nil || len(activities) == 0 {
		return nil, err
	}
	return ReadIn(ctx, f.Scene, readerapi.Workers, incarnation, readerapi.WorkersRequest{Activities: activities, Detail: f.detail})
}

func (f keptFleet) Related(ctx context.Context, place api.Place) ([]stitch.Worker, error) {
	activities, err := ReadIn(ctx, f.Scene, readerapi.Related, place.Incarnation, place)
	return f.workers(ctx, place.Incarnation, activities, err)
}

func (f keptFleet) Serving(ctx context.Context, links []token.Link) (all []stitch.Worker, err error) {
	type answer struct {
		workers []stitch.Worker
		err     error
	}
	if f.Moment.Unasked {
		err = errNotKept
	}
	for _, a := range reach.Each(f.Moment.Members, func(m snapshot.Member) (a answer) {
		if m.Gap == "" || m.Lacks != "" {
			activities, err := ReadIn(ctx, f.Scene, readerapi.Serving, m.Process.Incarnation, links)
			a.workers, a.err = f.workers(ctx, m.Process.Incarnation, activities, err)
		}
		return a
	}) {
		all, err = append(all, a.workers...), errors.Join(err, a.err)
	}
	return all, err
}

// renameGaps makes the gaps of a snapshot's tree say that a call's server was not kept, which may be for any reason.
func renameGaps(call *api.Call, from ...api.Gap) {
	if !call.OnPath && len(call.Frames) == 1 && slices.Contains(from, call.Frames[0].Gap) {
		call.Frames[0].Gap = api.GapNotKept
	}
	for i := range call.Calls {
		renameGaps(&call.Calls[i], from...)
	}
}
