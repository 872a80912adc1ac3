package private

import (
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
)

// Going back is running again: from where the copy of the process began, to find a moment, and then to that moment.

// back undoes the last move. If that ran to a moment, it goes back only by a statement of the frames that are there.
func (w *walker) back(moves []move, from *position) (*arrival, error) {
	if len(moves) == 0 {
		return nil, errors.New("this is the snapshot's own moment, and nothing before it was kept")
	}
	if moves[len(moves)-1].kind == api.StepUntil {
		var wanted []statement
		if err := w.onClone(from, maxMoveWork, func(r *runner) error {
			frames := r.frames()
			for _, f := range frames[min(r.depth, len(frames)):] {
				if r.isOwn(f.Call) {
					wanted = append(wanted, r.statementOf(f, symbols.Call{Func: f.Func}))
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
		found, err := w.lastStop(from, from.copy.Ticks, wanted)
		if err != nil {
			return nil, err
		}
		if before := from.trail.previous; found.isStart && (before.stretch != from.stretch || before.tick < found.tick) {
			return w.goBack(moves, from, found.move)
		}
	}
	moves = moves[:len(moves)-1]
	at, err := w.follow(moves)
	return &arrival{moves: moves, position: at}, err
}

// goBack returns the position at an earlier moment in the same process. Its path has only the moves that came before that.
func (w *walker) goBack(moves []move, from *position, to move) (*arrival, error) {
	last := from.trail
	for last.stretch == from.stretch && last.tick > to.tick {
		last = last.previous
	}
	moves = slices.Clip(moves[:last.moves])
	if last.stretch != from.stretch || last.tick < to.tick {
		moves = append(moves, last.moveTo(from.stretch, to))
	}
	at, err := w.follow(moves)
	return &arrival{moves: moves, position: at}, err
}

// A statement is one line of one frame, or with no line any of them.
type statement struct {
	g uint64
	// offset is that of the frame from the top of its stack.
	offset int64
	symbols.Call
}

func (r *runner) statementOf(f stack.Frame, call symbols.Call) statement {
	return statement{g: r.copy.G(), offset: f.Offset(), Call: call}
}

// stops are the places at which a step would end in some statements, by the process's addresses.
type stops struct {
	marks interp.Marks
	at    map[uint64][]statementStop
}

type statementStop struct {
	statement
	stop places.Stop
}

func (r *runner) stopsOf(wanted ...statement) stops {
	all, finder := stops{at: map[uint64][]statementStop{}}, r.parts.Sites()
	for _, s := range wanted {
		fn := finder.Function(s.Func.Compiled())
		for i := 0; fn != nil && i < len(fn.Code); i++ {
			for _, stop := range finder.StopsAt(fn, i, func(call symbols.Call) bool { return call.Func == s.Func }) {
				if pc := r.parts.Memory.ToProcess(stop.PC); stop.When == nil && (s.Line == 0 || s.Line == stop.Line) {
					all.marks.Add(pc)
					all.at[pc] = append(all.at[pc], statementStop{s, stop})
				}
			}
		}
	}
	return all
}

// A pass is a moment at which the copy was at a stop.
type pass struct {
	move
	// isStart says that a run of the statement begins there. Any other is in the middle of one.
	isStart bool
}

// passOf has no kind unless the copy is at one of some stops, in its frame.
func (r *runner) passOf(all stops) (found pass) {
	registers := r.copy.Registers()
	g := registers.G()
	top := r.copy.TopOf(g)
	frame, _ := r.parts.Table.GoFrameAt(r.parts.Memory.ToSymbols(registers.PC))
	for _, s := range all.at[registers.PC] {
		if s.g == g && s.offset == int64(registers.SP()+frame.Size+wordSize-top) && !found.isStart {
			found = pass{move{kind: api.StepUntil, tick: r.copy.Ticks, depth: s.stop.Depth}, s.stop.Kind != places.Middle}
			if calls := r.parts.Table.CallsAt(s.stop.PC); calls[s.stop.Depth].Line != s.stop.Line {
				found.line = s.stop.Line
			}
		}
	}
	return found
}

const wordSize = 8

// lastStop returns the last start of any of some statements before a tick, or failing that the last stop in one. It has no kind if there is none.
func (w *walker) lastStop(from *position, before uint64, wanted []statement) (last pass, err error) {
	err = w.rerun(from, func(r *runner) error {
		all := r.stopsOf(wanted...)
		return r.rerunTo(from, before, interp.Course{Marks: all.marks}, func() error {
			if found := r.passOf(all); r.copy.Ticks < before && found.kind != "" && (found.isStart || !last.isStart) {
				last = found
			}
			return r.charge(lookWork / 50)
		})
	})
	return last, err
}

// rerun lends a runner that is where the copy of a position's process began.
func (w *walker) rerun(to *position, run func(*runner) error) error {
	return w.onClone(to.first, 2*(to.work+maxMoveWork), func(r *runner) error {
		r.basis = api.Predicted // only moments are looked for
		return run(r)
	})
}

// rerunTo runs to a tick, with the assignments that were made on the way to a position. It calls atStop at each stop of the course,
// and wherever else the copy stands still, since a run does not stop at a mark where it begins.
func (r *runner) rerunTo(path *position, tick uint64, course interp.Course, atStop func() error) error {
	for _, set := range append(path.sets(), &visit{tick: tick}) {
		if err := atStop(); err != nil {
			return err
		}
		if err := r.runToTick(course, min(set.tick, tick), atStop); err != nil {
			return err
		}
		if set.change != nil && set.tick <= tick {
			if err := r.copy.Apply(*set.change); err != nil {
				return err
			}
		}
	}
	return nil
}
