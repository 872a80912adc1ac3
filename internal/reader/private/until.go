package private

import (
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/source"
)

// until runs to a location. Its move is the moment that it finds, so an id stays short and needs no source.
func (w *walker) until(moves []move, from *position, step api.CopyStepRequest) (*arrival, error) {
	if !slices.ContainsFunc(w.Processes, func(p api.Process) bool { return isIn(p, step.Group) }) {
		return nil, fmt.Errorf("no member of %.80q is in this snapshot, and a private step can go on only in its own service and in that one's callers", step.Group)
	}
	to, err := w.move(from, func(r *runner) (*position, error) { return r.runUntil(step) })
	if why, isCutOff := errors.AsType[cutOff](err); isCutOff {
		err = fmt.Errorf("the copy does not come to %s in %s: %s", step.Location, step.Group, string(why))
	}
	if err != nil {
		return nil, err
	}
	moves = append(slices.Clip(moves), move{kind: api.StepUntil, callers: to.callers - from.callers, tick: to.copy.Ticks, depth: to.depth, line: to.line})
	w.cache.put(cacheKey{w.Key, formatMoves(moves)}, to)
	return &arrival{moves: moves, position: to, hasRun: true}, nil
}

func isIn(p api.Process, group string) bool { return group == p.Group || group == api.AnyGroup }

func (r *runner) runUntil(step api.CopyStepRequest) (*position, error) {
	if isIn(r.Process, step.Group) {
		spec := api.BreakpointSpec{Group: step.Group, Location: step.Location, InModule: step.InModule, OwnCopy: step.OwnCopy}
		found, err := r.snapshot.Resolve(source.Pinned(spec, ""), "")
		if err != nil && (step.Group != api.AnyGroup || !errors.As(err, new(*source.NotFoundError))) {
			return nil, err
		}
		if err == nil {
			isThere, err := r.runToPlaces(found.Places, whileServing)
			if err != nil {
				return nil, err
			}
			if isThere {
				if r.depth, r.line, r.end = found.Depths[r.copy.Registers().PC], 0, ""; found.Ahead {
					r.line = found.Line
				}
				r.note = join(r.note, found.Note)
				return r.stop(nil)
			}
		}
	}
	return r.goUp(func(caller *runner) (*position, error) { return caller.runUntil(step) })
}

// goTo makes a move to a moment.
func (r *runner) goTo(m move) (*position, error) {
	if m.callers > 0 {
		m.callers--
		return r.goUp(func(caller *runner) (*position, error) { return caller.goTo(m) })
	}
	if err := r.runToTick(interp.Course{}, m.tick, nil); err != nil {
		return nil, err
	}
	r.depth, r.line, r.end = m.depth, m.line, ""
	return r.stop(nil)
}

// runToTick runs to a moment that an earlier run has come to. It calls atStop at each other stop of the course.
func (r *runner) runToTick(course interp.Course, tick uint64, atStop func() error) error {
	for course.Tick = tick; r.copy.Ticks < tick; {
		switch stop, err := r.run(course, always); {
		case err != nil:
			return err
		case stop == interp.Idle:
			return errElsewhere
		case stop != interp.AtTick:
			if err := atStop(); err != nil {
				return err
			}
		}
	}
	if r.copy.Ticks > tick {
		return errElsewhere
	}
	return nil
}
