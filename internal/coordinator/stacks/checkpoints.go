package stacks

import (
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

// allCheckpoints returns those of the scene's request. It waits a little for one that has not ended.
func (s Scene) allCheckpoints(ctx context.Context) snapshot.Checkpoints {
	if s.early != nil {
		return s.early.Checkpoints(ctx)
	}
	return s.Kept.Checkpoints
}

// allowedCheckpoints leaves out other groups'.
func (s Scene) allowedCheckpoints() snapshot.Checkpoints {
	allowed := s.checkpoints
	allowed.List = slices.DeleteFunc(slices.Clone(allowed.List), func(c snapshot.Checkpoint) bool { return !s.groups.Allow(c.Process.Group) })
	return allowed
}

// withCheckpoints returns a moment that also has the processes in which there are only checkpoints.
func (s Scene) withCheckpoints(moment snapshot.Moment) *snapshot.Moment {
	moment.Members = slices.Clone(moment.Members)
	for _, c := range s.checkpoints.List {
		if !slices.ContainsFunc(moment.Members, func(m snapshot.Member) bool { return m.Process.Incarnation == c.Process.Incarnation }) {
			moment.Members = append(moment.Members, snapshot.Member{Process: c.Process, Gap: api.GapNotKept})
		}
	}
	return &moment
}

// showCallers gives the moment of a private step the callers that wait for it, as far as they made their calls after the snapshot.
// Its own process is the copy's, whether or not the snapshot has that.
func (s Scene) showCallers(ctx context.Context, moment *snapshot.Moment, link token.Link) error {
	memberOf := func(incarnation uint64) *snapshot.Member {
		if i := slices.IndexFunc(moment.Members, func(m snapshot.Member) bool { return m.Process.Incarnation == incarnation }); i >= 0 {
			return &moment.Members[i]
		}
		return new(snapshot.Member)
	}
	memberOf(moment.Incarnation).Gap = ""
	for range s.checkpoints.List { // so that a circle ends
		i := slices.IndexFunc(s.checkpoints.List, func(c snapshot.Checkpoint) bool { return c.Answers == link && c.Caller != nil })
		if i < 0 {
			break
		}
		part, err := s.callerPart(ctx, *s.checkpoints.List[i].Caller, link)
		if err != nil {
			return err
		}
		member := memberOf(part.Incarnation)
		member.Stack, moment.Callers = append(slices.Clip(member.Stack), part), append(moment.Callers, link)
		link = part.Caller
	}
	return nil
}

func (s Scene) callerPart(ctx context.Context, caller snapshot.Member, link token.Link) (image.Part, error) {
	return s.callerParts.Get(fmt.Sprint(s.Kept.Name, link), func() (image.Part, error) {
		copied, err := s.Snapshots.File(context.WithoutCancel(ctx), s.Kept).Open(caller.Image()) // others may be waiting for the same
		if err != nil {
			return image.Part{}, fmt.Errorf("the frames of %s cannot be read: %w", caller.Process.Name, err)
		}
		part, p := copied.Part(), caller.Process
		part.Link, part.Incarnation, part.Process, part.Group, part.Host = link, p.Incarnation, p.Name, p.Group, p.Host
		return part, nil
	})
}

// asEarlier gives their basis to a caller's variables, if a private step has read them in its image.
func (s Scene) asEarlier(variables ...api.Variable) []api.Variable {
	for i := range variables {
		if s.path != "" && !variables[i].Unavailable {
			variables[i].Basis = api.Earlier
		}
	}
	return variables
}
