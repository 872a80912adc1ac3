package stacks

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// A private step's id is that of a snapshot's hit, and a path that only readers understand. So the coordinator stores nothing of it.

// StepCopy answers api.StepCopy.
func (c *Service) StepCopy(ctx context.Context, request api.CopyStepRequest) (api.CopyStep, error) {
	if request.Hit == "" || request.Kind == "" {
		return api.CopyStep{}, rpc.Errorf(rpc.Invalid, "a private step needs its kind, and the id of a snapshot's hit")
	}
	if c.parked(request.Hit) != nil {
		return api.CopyStep{}, rpc.Errorf(rpc.Conflict, "hit %s is a live stop: step it with no --hit, or make a snapshot of it with `continue --keep`", request.Hit)
	}
	s, err := c.wholeSceneOf(ctx, request.Hit)
	if err != nil {
		return api.CopyStep{}, err
	}
	if s.Kept == nil { // it has only just stopped
		return api.CopyStep{}, errMovedOn
	}
	if request.Group != "" {
		err = access.CheckGroup(ctx, request.Group)
	}
	if err = cmp.Or(err, s.prepareSteps(ctx)); err != nil {
		return api.CopyStep{}, err
	}
	if at := slices.IndexFunc(s.Kept.Moments, func(m snapshot.Moment) bool { return m.Hit.ID == request.Hit }); at > 0 && request.Kind == api.StepBack {
		before := s.Kept.Moments[at-1].Hit // a record has the true step before
		if err := access.CheckProcess(ctx, before.Process, before.Group); err != nil {
			return api.CopyStep{}, err
		}
		before.Basis = api.Happened
		return api.CopyStep{Hit: before}, nil
	}
	ask := readerapi.CopyStepRequest{Step: request}
	if request.Kind == api.StepSet || request.Kind == api.StepChanges {
		frame, _, err := c.frameIn(ctx, request.Scope)
		if err != nil {
			return api.CopyStep{}, err
		}
		if ask.Place = frame.Place; frame.Place.Message != 0 {
			return api.CopyStep{}, rpc.Errorf(rpc.Conflict, "that frame sent a message and has moved on, so no copy of it can run")
		}
	}
	step, err := s.askCopy(ctx, s.path, ask)
	if err != nil {
		return api.CopyStep{}, err
	}
	_, _ = c.positions.Get(s.positionKey(step.Path), func() (readerapi.CopyStep, error) { return placeOf(step), nil }) // only another call's asking can fail
	step.Hit = s.hitAt(step)
	return step.CopyStep, nil
}

// placeOf leaves out what is of the command, and not of where that has ended.
func placeOf(step readerapi.CopyStep) readerapi.CopyStep {
	step.CopyStep = api.CopyStep{Hit: step.Hit}
	return step
}

// privateScene is sceneOf for the id of a private step. Its moment is made up, with the step as its hit.
func (c *Service) privateScene(ctx context.Context, id string) (Scene, error) {
	hit, path := api.CutPath(id)
	s, err := c.wholeSceneOf(ctx, hit)
	if err != nil {
		return c.liveScene(), err
	}
	if s.Kept == nil {
		return s, rpc.Errorf(rpc.NotFound, "%.80q is the id of a private step, but of no snapshot", id)
	}
	if err := s.prepareSteps(ctx); err != nil {
		return c.liveScene(), err
	}
	step, err := c.positions.Get(s.positionKey(path), func() (readerapi.CopyStep, error) {
		step, err := s.askCopy(context.WithoutCancel(ctx), path, readerapi.CopyStepRequest{}) // others may be waiting for the same
		return placeOf(step), err
	})
	if err != nil {
		return c.liveScene(), s.mayNeedLeftOut(err)
	}
	moment := s.withCheckpoints(*s.Moment)
	moment.Hit, moment.Incarnation, moment.Thread, moment.Callers = s.hitAt(step), step.In, target.Thread{Hit: trap.Hit{Seq: 1}}, nil
	if err := s.showCallers(ctx, moment, step.Caller); err != nil {
		return c.liveScene(), err
	}
	s.path, s.origin, s.user, s.Moment = path, s.Moment, access.CallerOf(ctx).Name, moment
	return s, nil
}

// prepareSteps leaves other groups' processes out of the scene's private steps, so that none of their code runs for the caller.
// It also finds whether any of those steps can be said to have happened.
func (s *Scene) prepareSteps(ctx context.Context) (err error) {
	s.checkpoints = s.allCheckpoints(ctx)
	if s.doubt, err = s.DoubtOf(s.first(), s.checkpoints); err != nil {
		return err
	}
	s.groups = access.GroupsOf(ctx)
	first := s.Find(s.first().Incarnation)
	return access.CheckProcess(ctx, first.Name, first.Group)
}

// leftOut returns the snapshot's processes that the scene's copy lacks.
func (s Scene) leftOut() (processes []api.Process) {
	for _, member := range s.first().Members {
		if member.Gap == "" && !s.groups.Allow(member.Process.Group) {
			processes = append(processes, member.Process)
		}
	}
	for _, c := range s.checkpoints.List {
		if !s.groups.Allow(c.Process.Group) && !slices.ContainsFunc(processes, func(p api.Process) bool { return p.Incarnation == c.Process.Incarnation }) {
			processes = append(processes, c.Process)
		}
	}
	return processes
}

// mayNeedLeftOut adds to a failure that its cause may be a process which the copy lacks, if there is one.
func (s Scene) mayNeedLeftOut(err error) error {
	var names []string
	for _, process := range s.leftOut() {
		names = append(names, process.Name)
	}
	if names == nil || rpc.CodeOf(err) == rpc.Unavailable {
		return err
	}
	return rpc.Errorf(rpc.CodeOf(err), "%v. If that is not the cause: %v", s.groups.Refuse("a step that leads through "+strings.Join(names, " or ")), err)
}

// first returns the snapshot's own moment.
func (s Scene) first() *snapshot.Moment { return cmp.Or(s.origin, s.Moment) }

func (s Scene) snapshotKey() string {
	return fmt.Sprint(s.Kept.Name, " ", s.first().Hit.ID, " ", s.groups, " ", s.doubt, " ", len(s.checkpoints.List), s.checkpoints.ArePending)
}

func (s Scene) positionKey(path string) [2]string { return [2]string{s.snapshotKey(), path} }

// hitAt adds to what a reader says of a step all that the snapshot's own hit says of the request.
func (s Scene) hitAt(step readerapi.CopyStep) api.Hit {
	first, hit, in := s.first().Hit, step.Hit, s.withCheckpoints(*s.first()).Member(step.In).Process
	hit.ID, hit.Kind = api.WithPath(first.ID, step.Path), api.HitStep
	hit.Process, hit.Group, hit.Host = in.Name, in.Group, in.Host
	hit.Breakpoint, hit.Owner, hit.Time, hit.Trace = first.Breakpoint, first.Owner, first.Time, first.Trace
	if step.Path == "" {
		hit.Kind = first.Kind
	}
	return hit
}

// askCopy asks the reader of the hit's build, which takes all of the snapshot's private steps.
func (s Scene) askCopy(ctx context.Context, path string, request readerapi.CopyStepRequest) (step readerapi.CopyStep, err error) {
	ctx, cancel := context.WithTimeout(ctx, reach.ReadTimeout)
	defer cancel()
	for onHosts := -1; ; {
		request.From = s.position(access.CallerOf(ctx).Name, path)
		before := onHosts
		if onHosts = countOnHosts(request.From); onHosts == before { // or else a copy has left its host, which may be why it failed
			return step, err
		}
		if step, err = readers.Call(ctx, s.Readers, s.firstBuild(), readerapi.StepCopy, request); err == nil {
			return step, nil
		}
	}
}

func countOnHosts(at readerapi.Position) (count int) {
	for _, member := range at.Members {
		if member.Kept.OnHost != nil {
			count++
		}
	}
	return count
}

func (s Scene) firstBuild() target.BuildID {
	return target.BuildID(s.Find(s.first().Incarnation).Build)
}

// position says where each of the snapshot's processes is now.
func (s Scene) position(user, path string) readerapi.Position {
	first := s.first()
	at := readerapi.Position{Snapshot: s.snapshotKey(), Path: path, First: first.Incarnation, In: s.Moment.Incarnation, User: user, LeftOut: s.leftOut(), Doubt: s.doubt}
	at.Checkpoints, at.Kept = s.allowedCheckpoints(), readerapi.Kept{File: s.Kept.Name}
	if s.early == nil {
		at.Kept.Sources = s.Kept.Sources
	}
	for _, member := range first.Members {
		incarnation := member.Process.Incarnation
		if member.Gap != "" || !s.groups.Allow(member.Process.Group) {
			continue
		}
		subject, err := s.subjectOf(member)
		if err != nil { // its host was lost with it
			continue
		}
		if subject.Kept.Hit = nil; incarnation == first.Incarnation && first.Thread.Hit.Seq != 0 {
			subject.Kept.Hit = &first.Thread
		}
		at.Members = append(at.Members, subject)
	}
	return at
}

func (s Scene) subjectOf(member snapshot.Member) (subject readerapi.Subject, err error) {
	at := readerapi.Kept{File: s.Kept.Name, Image: member.Image(), Sources: s.Kept.Sources}
	if s.early != nil {
		at, err = s.early.Locate(member.Process.Incarnation)
	}
	subject = readerapi.Subject{Process: member.Process, Kept: &at}
	if twin := s.Reach.TwinOf(member.Process.Incarnation, member.Process.Build); twin != nil {
		subject.Agent, at.Twin = twin.Agent, twin.Incarnation
	}
	return subject, err
}

// atPosition has a process read as the scene's private steps have left it, if there are any. It returns the build whose reader is to be asked.
func (s Scene) atPosition(subject *readerapi.Subject) target.BuildID {
	switch {
	case s.path == "":
	case subject.Incarnation == s.Moment.Incarnation:
		subject.Position = new(s.position(s.user, s.path))
		return s.firstBuild()
	default:
		subject.Position = &readerapi.Position{In: s.Moment.Incarnation}
	}
	return target.BuildID(subject.Build)
}
