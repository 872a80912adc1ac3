package dlv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// threadID is that of the client's one thread, which is wherever the stop is.
const threadID = 1

var errRunning = errors.New("the fleet is running; set a breakpoint and continue, or halt")

// A stop is what the client reads: the fleet while its user holds it, or a snapshot.
type stop struct {
	number     uint64 // the fleet's, and zero in a snapshot
	hit        string // empty after a halt
	process    string
	thread     thread
	selected   goroutine
	stacks     map[int64]stack    // by goroutine, as they are asked for
	goroutines []client.Goroutine // by rising id, once they are asked for
	// These are of a private step. The news is its basis in words, after what it would have written.
	basis api.Basis
	news  string
}

type state struct {
	Running           bool
	CurrentThread     thread     `json:"currentThread"`
	SelectedGoroutine *goroutine `json:"currentGoroutine,omitempty"`
	Threads           []thread
	NextInProgress    bool
	Exited            bool   `json:"exited"`
	When              string // the place in a recording, which Delve prints after each command
}

type thread struct {
	ID int `json:"id"`
	location
	GoroutineID    int64           `json:"goroutineID"`
	Breakpoint     *breakpointView `json:"breakPoint,omitempty"`
	BreakpointInfo object          `json:"breakPointInfo,omitempty"`
	ReturnValues   []variable
}

func stateAt(t thread) state { return state{CurrentThread: t, Threads: []thread{t}} }

func (s *session) state() state {
	if s.stop == nil {
		return stateAt(thread{ID: threadID})
	}
	now := stateAt(s.stop.thread)
	now.SelectedGoroutine, now.When = new(s.stop.selected), s.stop.news
	return now
}

// getState says that the target runs only while a command does. Between commands a client takes it to be stopped, and sets breakpoints.
func (s *session) getState(_ context.Context, in struct{ NonBlocking bool }) (any, error) {
	idle := s.idle
	select {
	case <-idle:
	default:
		if in.NonBlocking {
			return object{"State": state{Running: true}}, nil
		}
	}
	return later(func() (any, error) {
		<-idle
		s.mu.Lock()
		defer s.mu.Unlock()
		return object{"State": s.state()}, nil
	}), nil
}

type command struct {
	Name        string
	GoroutineID int64
	WithEvents  bool
}

// command runs commands one after another. A halt first ends the wait of the one before it.
func (s *session) command(ctx context.Context, in command) (any, error) {
	if in.Name == "halt" {
		s.interrupt()
	}
	waiting, interrupt := context.WithCancel(ctx)
	turn, ended := s.idle, make(chan struct{})
	s.interrupt, s.idle = interrupt, ended
	return later(func() (any, error) {
		defer close(ended)
		defer interrupt()
		<-turn
		s.mu.Lock()
		defer s.mu.Unlock()
		now, err := s.run(waiting, in)
		if err != nil && waiting.Err() != nil && ctx.Err() == nil {
			now, err = s.halt(ctx)
		}
		if in.WithEvents && len(s.stopped) < cap(s.stopped) {
			s.stopped <- struct{}{}
		}
		return object{"State": now}, err
	}), nil
}

func (s *session) getEvents(ctx context.Context, _ any) (any, error) {
	const eventStopped = 1
	return later(func() (any, error) {
		select {
		case <-s.stopped:
			return object{"Events": []object{{"Kind": eventStopped}}}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}), nil
}

func (s *session) run(ctx context.Context, in command) (state, error) {
	switch in.Name {
	case "continue", "directionCongruentContinue":
		if s.isWatching() {
			return s.runToWrite(ctx, false)
		}
		return s.resume(ctx)
	case "rewind":
		return s.rewind(ctx)
	case "reverseNext", "reverseStep", "reverseStepOut":
		return s.stepBack(ctx, in.Name == "reverseStepOut")
	case "next":
		return s.step(ctx, api.StepOver)
	case "step":
		return s.step(ctx, api.StepInto)
	case "stepOut":
		return s.step(ctx, api.StepOut)
	case "halt":
		return s.halt(ctx)
	case "switchGoroutine":
		return s.switchTo(ctx, in.GoroutineID)
	case "switchThread":
		return s.switchTo(ctx, s.state().CurrentThread.GoroutineID)
	}
	return state{}, fmt.Errorf("lull does not have Delve's command %.40q", in.Name)
}

// unlocked lets other requests be answered while a command waits.
func (s *session) unlocked(wait func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	wait()
}

// resume ends only a stop that the client was shown, and waits for the next.
func (s *session) resume(ctx context.Context) (state, error) {
	err := s.rearm(ctx)
	if err == nil && s.stop != nil && s.stop.number != 0 {
		_, err = api.Continue.Call(ctx, s.rpc, api.ContinueRequest{Stop: s.stop.number})
	}
	var missed api.Hit // the first snapshot of a hit that could not stop the fleet
	var noStopFollows <-chan time.Time
	for hasAllTraces := false; err == nil; {
		s.stop = nil
		fleet, failure := s.nextState(ctx)
		var traced <-chan time.Time
		if s.fleet.Holds(fleet) && !s.isAtOtherGroup(fleet) {
			if hasAllTraces || !s.hasTracepoint() {
				return s.arrive(ctx, fleet)
			}
			traced = time.After(traceDelay)
		}
		if failure != nil && rpc.CodeOf(failure) != rpc.Unavailable {
			return state{}, failure
		}
		var hit api.Hit
		hasRejoined, opensMissed := false, false
		s.unlocked(func() {
			select {
			case <-s.fleet.Changed:
			case _, hasAllTraces = <-traced:
			case _, hasRejoined = <-s.fleet.Rejoined:
			case _, opensMissed = <-noStopFollows:
			case hit = <-s.fleet.Hits:
			case <-ctx.Done():
				err = ctx.Err()
			}
		})
		b := s.breakpointOf(hit)
		switch {
		case opensMissed:
			return s.arrive(ctx, api.FleetState{Hit: &missed})
		case hasRejoined:
			err = s.rearm(ctx)
		case !s.fleet.Tells(hit):
		case b == nil:
			if slices.Contains(s.cleared, hit.Breakpoint) {
				s.Log.Hit(hit)
			}
		case hit.Kind == api.HitLog:
			b.isDue = true // if it has turned to snapshots, a late trace may have taken their place
			return s.traced(b, hit), nil
		case hit.Kind == api.HitSnapshot && !hit.LetGo:
			if s.isWanted(ctx, b, hit) {
				b.isDue = true
				return s.arrive(ctx, api.FleetState{Hit: &hit})
			}
		case b.ruledOut[hit.ID]:
		case hit.Kind == api.HitSnapshot && hit.Missed && hit.Kept && noStopFollows == nil && !s.Snapshot:
			missed, noStopFollows = hit, time.After(missedDelay)
		default:
			s.Log.Hit(hit)
			if s.Snapshot && !hit.LetGo && hit.Kind != api.HitUndecided { // it has used up the breakpoint, though it has no snapshot
				b.isDue = true
				if err = s.rearm(ctx); rpc.CodeOf(err) == rpc.Unavailable { // such a hit often comes of an election, which the wait outlasts
					err = nil
				}
			}
		}
	}
	return state{}, err
}

func (s *session) step(ctx context.Context, kind api.StepKind) (_ state, err error) {
	switch {
	case s.stop == nil:
		return state{}, errRunning
	case s.stop.hit == "" || s.stop.selected.ID != s.stop.thread.GoroutineID:
		return state{}, errors.New("only the goroutine that has hit a breakpoint can be stepped")
	case s.inSnapshot():
		return s.stepCopy(ctx, api.CopyStepRequest{Scope: s.stop.scope(), Kind: kind})
	}
	if err := s.checkStop(ctx); err != nil {
		return state{}, err
	}
	var fleet api.FleetState
	request := api.StepRequest{Kind: kind, Stop: s.stop.number}
	s.unlocked(func() { fleet, err = api.Step.Call(ctx, s.rpc, request) })
	if err != nil {
		s.followFailedStep(ctx)
		return state{}, err
	}
	s.stop = nil
	if s.fleet.Holds(fleet) {
		_, err = s.arrive(ctx, fleet)
	}
	if err == nil && s.stop == nil {
		err = errors.New(cmp.Or(fleet.Notice, "the fleet has gone on"))
	}
	return s.state(), err
}

// halt pauses the fleet, unless the session takes snapshots or is in one, or another client has a stop. It has then only ended the wait.
func (s *session) halt(ctx context.Context) (state, error) {
	if s.Snapshot || s.inSnapshot() {
		return s.state(), nil
	}
	if fleet, err := s.fleet.State(ctx); err == nil && s.isAtOtherGroup(fleet) {
		return s.state(), nil
	}
	s.Log.Findings(client.PauseWarnings(ctx, s.rpc))
	fleet, err := api.Pause.Call(ctx, s.rpc, api.PauseRequest{Reason: "halted through Delve's API"})
	if err != nil || s.stop != nil && s.stop.number == fleet.Stop {
		return s.state(), err
	}
	return s.arrive(ctx, fleet)
}

// arrive makes a stop of the fleet's, or a snapshot's hit, the one that the client reads.
func (s *session) arrive(ctx context.Context, fleet api.FleetState) (state, error) {
	s.stop = &stop{number: fleet.Stop, stacks: map[int64]stack{}, thread: thread{ID: threadID}}
	hit := s.ownHit(fleet)
	if hit == nil {
		return s.pickGoroutine(ctx)
	}
	s.fleet.Shows(hit)
	s.lastStoppedBy = hit.Breakpoint
	s.placeAt(ctx, *hit)
	if hit.Missed {
		s.stop.news = render.Escape("This is a snapshot: " + hit.Note + ".")
	}
	if hit.Note != "" || hit.Warning != "" {
		s.Log.Hit(*hit)
	}
	b := s.breakpointOf(*hit)
	if b != nil && hit.Kind != api.HitStep {
		s.stop.thread.Breakpoint, s.stop.thread.BreakpointInfo = b.show(*hit), s.infoFor(ctx, b)
	}
	return s.state(), nil
}

// placeAt puts the stop's thread at a hit.
func (s *session) placeAt(ctx context.Context, hit api.Hit) {
	t := s.threadAt(hit, s.sumOf(ctx, hit))
	for _, result := range hit.Returned {
		t.ReturnValues = append(t.ReturnValues, asLine(result))
	}
	s.stop.hit, s.stop.process, s.stop.thread = hit.ID, hit.Process, t
	s.stop.selected = goroutine{ID: hit.Goroutine, CurrentLoc: t.location, UserCurrentLoc: t.location, ThreadID: threadID}
}

// sumOf returns that of a hit's file, if the user's copy is in another folder and the build tells.
func (s *session) sumOf(ctx context.Context, hit api.Hit) string {
	if s.localPath(hit.File) == hit.File {
		return ""
	}
	built, err := api.GetSource.Call(ctx, s.rpc, api.SourceRequest{Hit: hit.ID, Process: hit.Process, File: hit.File, MarksOnly: true})
	if err != nil {
		return ""
	}
	return built.Marks.Sum
}

// threadAt takes the sum of the hit's file, which may be empty.
func (s *session) threadAt(hit api.Hit, sum string) thread {
	t := thread{ID: threadID, GoroutineID: hit.Goroutine, location: s.locationOf(api.Frame{File: hit.File, Line: hit.Line, Function: hit.Function, SourceSum: sum})}
	if b := s.breakpointOf(hit); sum == "" && b != nil && slices.Contains(s.paths.ToEditor(hit.File), b.File) {
		t.File = b.File
	}
	return t
}

// traced shows a logpoint's hit as a stop at a tracepoint, from which clients continue by themselves.
func (s *session) traced(b *breakpoint, hit api.Hit) state {
	message := api.Variable{Name: hit.Process, Value: hit.Message, Inferred: hit.Inferred}
	if hit.Message == "" && hit.Note != "" {
		message.Value, message.Unavailable = hit.Note, true
	} else if hit.Note != "" || hit.Warning != "" {
		s.Log.Hit(hit)
	}
	t := s.threadAt(hit, "")
	t.Breakpoint = b.show(hit)
	t.BreakpointInfo = object{"variables": []variable{asLine(message)}}
	return stateAt(t)
}
