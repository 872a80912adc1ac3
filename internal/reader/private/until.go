package private

import (
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/snapshot"
)

// until runs to a location. Its move is the moment that it finds, so an id stays short and needs no source.
func (w *walker) until(moves []move, from *position, step api.CopyStepRequest) (*arrival, error) {
	hasCheckpoint := slices.ContainsFunc(w.Checkpoints.List, func(c snapshot.Checkpoint) bool { return isIn(c.Process, step.Group) })
	if !hasCheckpoint && !w.Checkpoints.ArePending && !slices.ContainsFunc(w.Processes, func(p api.Process) bool { return isIn(p, step.Group) }) {
		return nil, fmt.Errorf("no member of %.80q is in this snapshot, and a private step can go on only in its own service, in that one's callers, and in the callees that have checkpoints", step.Group)
	}
	to, err := w.move(from, func(r *runner) (*position, error) { return r.runUntil(step) })
	if why, isCutOff := errors.AsType[cutOff](err); isCutOff {
		err = fmt.Errorf("the copy does not come to %s in %s: %s", step.Location, step.Group, string(why))
	}
	if err != nil {
		return nil, err
	}
	return w.arriveAt(moves, from, to), nil
}

// arriveAt ends a command that has found a position by a search.
func (w *walker) arriveAt(moves []move, from, to *position) *arrival {
	moves = append(slices.Clip(moves), from.moveTo(to.stretch, move{kind: api.StepUntil, tick: to.copy.Ticks, depth: to.depth, line: to.line}))
	w.cache.put(cacheKey{w.Key, formatMoves(moves)}, to)
	return &arrival{moves: moves, position: to, hasRun: true}
}

func isIn(p api.Process, group string) bool { return group == p.Group || group == api.AnyGroup }

// runUntil looks in this stretch, and then in that of each later checkpoint. After the last, it goes up through the snapshot's callers.
func (r *runner) runUntil(step api.CopyStepRequest) (*position, error) {
	next := findIn(r.later(), func(*snapshot.Checkpoint) bool { return true })
	isThere, err := r.runToLocation(step, next != nil)
	switch {
	case isThere:
		return r.stop(nil)
	case errors.As(err, new(badLocation)), err != nil && (next == nil || r.turn.ctx.Err() != nil || r.walker.work <= 0):
		return nil, err
	case next != nil:
		if err != nil && isIn(r.Process, step.Group) {
			r.note = join(r.note, "it may have passed that place unseen in "+r.Name+", where "+err.Error())
		}
		return r.resume(next, func(next *runner) (*position, error) { return next.runUntil(step) })
	case r.mayBePending() != nil:
		return nil, errPending
	}
	r.follows = 0
	to, err := r.goUp(func(caller *runner) (*position, error) { return caller.runUntil(step) })
	if err != nil && r.checkpoint != 0 && r.callers == 0 && r.basis != api.WhatIf && r.turn.ctx.Err() == nil {
		return nil, cutOff(join(join("no stretch up to the request's last checkpoint does", r.Checkpoints.End), r.note))
	}
	return to, err
}

// A badLocation is one that a build does not have.
type badLocation struct{ error }

func (b badLocation) Unwrap() error { return b.error }

// runToLocation reports whether the copy has come to it. If it is to go on from a checkpoint, it runs its stretch even in another group.
func (r *runner) runToLocation(step api.CopyStepRequest, goesOn bool) (bool, error) {
	if isIn(r.Process, step.Group) {
		spec := api.BreakpointSpec{Group: step.Group, Location: step.Location, InModule: step.InModule, OwnCopy: step.OwnCopy}
		found, err := r.snapshot.Resolve(source.Pinned(spec, ""), "")
		if err != nil && (step.Group != api.AnyGroup || !errors.As(err, new(*source.NotFoundError))) {
			return false, badLocation{err}
		}
		if r.follows = r.began; err == nil {
			isThere, err := r.runToPlaces(found.Places, whileServing)
			if isThere && err == nil {
				if r.depth, r.line, r.end = found.Depths[r.copy.Registers().PC], 0, ""; found.Ahead {
					r.line = found.Line
				}
				r.note = join(r.note, found.Note)
			}
			return isThere && err == nil, err
		}
	}
	if goesOn {
		return false, r.runStretch()
	}
	return false, nil
}

// goTo makes a move to a moment.
func (r *runner) goTo(m move) (*position, error) {
	if m.checkpoint != 0 {
		c := r.checkpointNumbered(m.checkpoint)
		if m.checkpoint = 0; c == nil || r.basis == api.WhatIf {
			return nil, errElsewhere
		}
		return r.resume(c, func(next *runner) (*position, error) { return next.goTo(m) })
	}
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
