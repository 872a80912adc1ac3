package private

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/token"
)

// A seam is where a step leaves one copy for the next checkpoint of its goroutine. If the two differ there, the step says so.
// If they agree, that proves nothing of the steps before it.
type seam struct {
	g uint64
	// own has the goroutine's frames of the program's own code, and where says the place of the first.
	own   []statement
	where string
	// values has the simple variables of those frames, if they were predicted.
	values map[variableKey]string
	// skipped is empty unless the copy has not come as far as the checkpoint's pass. Then it says why not.
	skipped string
}

type variableKey struct {
	frame int
	name  string
}

// ownFrames returns those of a goroutine, which may be the one that runs.
func (r *runner) ownFrames(g uint64) []stack.Frame {
	frames := r.frames()
	if g != r.copy.G() {
		frames, _ = r.framesOf(g)
	}
	return slices.DeleteFunc(frames, func(f stack.Frame) bool { return !r.isOwn(f.Call) })
}

func (r *runner) seamAt(g uint64, hasValues bool) *seam {
	frames := r.ownFrames(g)
	s := &seam{g: g, where: r.whereIn(frames)}
	for _, f := range frames {
		s.own = append(s.own, statement{offset: f.Offset(), Call: f.Call})
	}
	if hasValues {
		s.values = r.simpleValues(g)
	}
	return s
}

// simpleValues returns the numbers, booleans and strings in a goroutine's innermost frames of the program's own. No call can change
// those, since a variable whose address a library keeps is not in a frame.
func (r *runner) simpleValues(g uint64) map[variableKey]string {
	const mostFrames = 4
	values := map[variableKey]string{}
	for i, frame := range r.view().SimpleValues(g, Hit, mostFrames) {
		for name, value := range frame {
			values[variableKey{i, name}] = value
		}
	}
	r.looks += mostFrames
	return values
}

// differences says how the goroutine is at the checkpoint that follows, where that is not as it was before the seam.
func (s *seam) differences(after *seam) string {
	switch {
	case s.skipped != "":
		return fmt.Sprintf("the steps skip to the next checkpoint%s, since %s", after.where, s.skipped)
	case !slices.Equal(s.own, after.own):
		where := s.where
		if where == after.where {
			where = " there for another caller"
		}
		return fmt.Sprintf("the checkpoint disagrees with the steps before it: the real request waited%s, and their copy%s", after.where, where)
	}
	var list []string
	for key, predicted := range s.values {
		if was, has := after.values[key]; has && was != predicted {
			list = append(list, fmt.Sprintf("%s was %s, and not %s", key.name, was, predicted))
		}
	}
	if list == nil {
		return ""
	}
	const most = 3
	slices.Sort(list)
	return fmt.Sprintf("the checkpoint%s disagrees with the steps before it: %s", after.where, strings.Join(list[:min(len(list), most)], "; "))
}

// goOn is for a leg whose goroutine can go no further in this copy. Failure is why its run has ended, if that was an error.
func (r *runner) goOn(leg *inspect.Leg, plan hostapi.LegPlan, kind api.StepKind, failure error) (*position, error) {
	g := plan.Goroutine.Addr
	if r.turn.ctx.Err() != nil || r.walker.work <= 0 && failure != nil {
		return nil, failure
	}
	if kind == api.StepInto && failure == nil && r.copy.G() != g {
		if callee := r.calleeOf(g); callee != nil {
			return r.resume(callee, (*runner).stepToHandler)
		}
	}
	next, passes := r.nextOf(g)
	if next == nil {
		if err := r.mayBePending(); err != nil {
			return nil, errors.Join(failure, err)
		}
		if failure == nil {
			failure = cannotGoOn(r.whyIdle(g))
		}
		return r.skipToCaller(failure)
	}
	before := r.seamAt(g, r.basis == api.Predicted)
	switch isRunning := r.copy.G() == g; {
	case failure != nil && (isRunning || next.Passes != passes+1):
		before.skipped = strings.TrimPrefix(failure.Error(), cannotGoOnText)
	case !isRunning && next.Passes != passes+1:
		before.skipped = r.whyNoCheckpoint()
	case !isRunning && r.waitsForLock(g):
		before.skipped = "it waits for a lock" + before.where
	}
	return r.resume(next, func(r *runner) (*position, error) {
		after := r.seamAt(r.began, before.values != nil)
		r.note = join(r.note, before.differences(after))
		if before.skipped == "" && r.began == g && slices.Equal(before.own, after.own) {
			plan.Progress, plan.Note = hostapi.Going, ""
			return r.followLeg(leg, plan, kind)
		}
		return r.stepAfresh(kind)
	})
}

// skipToCaller is for a handler that can go no further, and has no later checkpoint. It returns the failure unless its caller has one.
func (r *runner) skipToCaller(failure error) (*position, error) {
	back := r.returnTo(r.caller)
	if back == nil || r.stays {
		return nil, failure
	}
	r.note = join(r.note, fmt.Sprintf("the steps skip the rest of this request in %s, since %s", r.Name, strings.TrimPrefix(failure.Error(), cannotGoOnText)))
	return r.resume(back, func(caller *runner) (*position, error) { return caller.stepAfresh("") })
}

// waitsForLock is for a goroutine that does not run. The real one took no checkpoint after such a wait.
func (r *runner) waitsForLock(g uint64) bool {
	_, state := r.framesOf(g)
	return strings.Contains(state, "Mutex")
}

// stepAfresh plans the rest of a step at a checkpoint: in the frame where it began, if that is still there, or else in the innermost of the program's own.
func (r *runner) stepAfresh(kind api.StepKind) (*position, error) {
	frames := r.frames()
	if depth := slices.IndexFunc(frames, func(f stack.Frame) bool { return f.Func == r.origin.Func && f.Offset() == r.origin.offset }); depth > 0 && kind != "" {
		r.depth = depth
		return r.step(kind)
	}
	var goroutines []token.Goroutine
	if records, err := r.view().CallRecords(); err == nil {
		chain, _ := records.Trace(r.began) // resume has read it
		goroutines = chain.Goroutines
	}
	leg, plan, err := r.view().PlanLeg(nil, hostapi.LegRequest{Move: hostapi.ToOwnFrame, Goroutines: goroutines}, Hit)
	switch {
	case err != nil:
		return nil, err
	case plan.Progress == hostapi.NoOwnCaller: // as a proxy has not
		return r.leave()
	}
	return r.followLeg(leg, plan, "")
}

// stepToHandler is for a copy at the first checkpoint of a callee.
func (r *runner) stepToHandler() (*position, error) {
	c := r.checkpointNumbered(r.checkpoint)
	leg, plan, err := r.view().PlanLeg(nil, hostapi.LegRequest{Move: hostapi.ToHandler, Goroutines: []token.Goroutine{c.Goroutine}}, Hit)
	if err != nil {
		return nil, err
	}
	return r.followLeg(leg, plan, "")
}

// errNoOwnCode is for a checkpoint that a library took once the program's own code had ended.
var errNoOwnCode = errors.New("no own code")

// unforeseen is for a handler that has returned in the copy. If the real one went on to wait in the program's own code, so does the step.
// Otherwise it fails with errNoOwnCode.
func (r *runner) unforeseen() (*position, error) {
	next, _ := r.nextOf(r.copy.G())
	if next == nil {
		return nil, errNoOwnCode
	}
	written, output := r.written, r.output
	to, err := r.resume(next, func(r *runner) (*position, error) {
		frames := r.ownFrames(r.began)
		if len(frames) == 0 {
			return nil, errNoOwnCode
		}
		r.note = join(r.note, "the checkpoint disagrees with the steps before it: their copy returned, but the real request went on to wait"+r.whereIn(frames))
		return r.stepAfresh("")
	})
	r.written, r.output = written, output
	return to, err
}
