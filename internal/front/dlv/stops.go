package dlv

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
)

// Delve's target moves only during a command, but the fleet also stops and resumes between commands.

// traceDelay is how long a stop waits for the traces that came before it. They are listed later, since a reader first fills them in.
const traceDelay = 300 * time.Millisecond

// missedDelay is how long a hit that could not stop the fleet waits for one that can. On a busy line that comes next, and a client that is in a snapshot would not hear of it.
const missedDelay = time.Second

// scope names the stop, or its snapshot.
func (s *stop) scope() api.Scope { return api.Scope{Stop: s.number, Hit: s.hit} }

// checkStop fails if the stop that the client was shown has ended.
func (s *session) checkStop(ctx context.Context) error {
	if s.stop == nil || s.stop.number == 0 {
		return nil
	}
	fleet, err := s.fleet.State(ctx)
	switch {
	case err != nil:
		return err
	case !s.fleet.Holds(fleet):
	case fleet.Stop == s.stop.number:
		return nil
	case s.stop.hit == "" && s.ownHit(fleet) == nil: // a halt lasts while others' stops come and go
		s.stop.number, s.stop.stacks, s.stop.goroutines = fleet.Stop, map[int64]stack{}, nil
		return nil
	}
	return errors.New(strings.TrimSuffix("that stop has ended, so continue to the next one: "+fleet.Notice, ": "))
}

// atStop refuses a method once the client's stop has ended, since its values would be old.
func (s *session) atStop(read method) method {
	return func(ctx context.Context, arguments json.RawMessage) (any, error) {
		if err := s.checkStop(ctx); err != nil {
			return nil, err
		}
		return read(ctx, arguments)
	}
}

func (s *session) ownHit(fleet api.FleetState) *api.Hit {
	if fleet.Hit == nil || fleet.Hit.Owner != s.fleet.User.Name || s.isAtOtherGroup(fleet) {
		return nil
	}
	return fleet.Hit
}

// isAtOtherGroup reports whether the user has stopped the fleet from another client, in a group that this one does not debug.
func (s *session) isAtOtherGroup(fleet api.FleetState) bool {
	hit := fleet.Hit
	if hit == nil || hit.Owner != s.fleet.User.Name || s.Group == api.AnyGroup || s.Group == hit.Group {
		return false
	}
	isOwnStep := hit.Kind == api.HitStep && hit.Breakpoint == s.lastStoppedBy // it may have returned to a caller
	return !isOwnStep && s.breakpointOf(*hit) == nil
}

// followFailedStep moves the client to the pause that a step leaves if it does not finish.
func (s *session) followFailedStep(ctx context.Context) {
	fleet, err := s.fleet.State(ctx)
	if err != nil || !s.fleet.Holds(fleet) || fleet.Hit != nil {
		return
	}
	id := s.stop.thread.GoroutineID
	s.stop = &stop{number: fleet.Stop, process: s.stop.process, stacks: map[int64]stack{}, thread: thread{ID: threadID, GoroutineID: id}}
	if _, err := s.switchTo(ctx, id); err != nil {
		_, _ = s.pickGoroutine(ctx) // the client is told why the step failed
	}
	s.stop.thread.location = s.stop.selected.CurrentLoc
}

// nextState returns the fleet's state, once it has ended any unshown stop of a breakpoint that the client has cleared.
func (s *session) nextState(ctx context.Context) (api.FleetState, error) {
	fleet, err := s.fleet.State(ctx)
	for err == nil && s.ownHit(fleet) != nil && (s.stop == nil || s.stop.number != fleet.Stop) && fleet.Hit.Kind == api.HitStop && slices.Contains(s.cleared, fleet.Hit.Breakpoint) {
		s.fleet.Shows(fleet.Hit)
		fleet, err = api.Continue.Call(ctx, s.rpc, api.ContinueRequest{Stop: fleet.Stop})
	}
	return fleet, err
}

// isWanted reports whether a snapshot is to be shown. One that was being taken during a change has yet to be tested again.
func (s *session) isWanted(ctx context.Context, b *breakpoint, hit api.Hit) bool {
	if b.isChanged && !b.ruledOut[hit.ID] {
		if err := s.send(ctx, b, api.ChangeRequest{}); err != nil {
			s.Log.Warnf("Hit %s may be from before the last change of breakpoint %d, and cannot be tested again: %v", hit.ID, b.ID, err)
		}
	}
	return !b.ruledOut[hit.ID]
}

func (s *session) hasTracepoint() bool {
	return slices.ContainsFunc(s.breakpoints, func(b *breakpoint) bool { return b.Tracepoint && !b.Disabled })
}
