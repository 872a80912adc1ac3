package private

import (
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
)

// A watch is the memory whose writers are looked for.
type watch struct {
	inspect.Spot
	name string
	// g is not zero if it is in the stack of that goroutine. Then it lies at an offset from the top, and lasts as long as a frame.
	g             uint64
	offset, frame int64
	function      *symbols.Func
}

// in returns the spot as it is in a copy.
func (w *watch) in(c *interp.Copy) inspect.Spot {
	spot := w.Spot
	if top := c.TopOf(w.g); w.g != 0 && top != 0 {
		spot.Addr = top + uint64(w.offset)
	}
	return spot
}

// judge says whether a write is to the watched memory, or else is that of a new frame's return address in the place of its frame's.
func (w *watch) judge(c *interp.Copy, addr, size uint64) (isTo, isNewFrame bool) {
	at := w.in(c).Addr
	if isTo = addr < at+w.Size && at < addr+size; w.g != 0 {
		isNewFrame = at-uint64(w.offset-w.frame)-wordSize-addr < size
	}
	return isTo, isNewFrame
}

// changes goes to the start of the next statement that writes an expression, or of the last one.
func (w *walker) changes(moves []move, from *position, step api.CopyStepRequest, place api.Place) (to *arrival, err error) {
	var watched *watch
	var write uint64 // the tick that follows it
	if err := w.onClone(from, maxMoveWork, func(r *runner) (err error) {
		if watched, err = r.watch(place, step.Expr); err == nil && !step.Back {
			write, err = r.nextWrite(watched)
		}
		return err
	}); err != nil {
		return nil, err
	}
	after := from
	if step.Back {
		var set *visit
		if write, set, err = w.lastWrite(from, watched); err != nil {
			return nil, err
		} else if set != nil {
			return nil, fmt.Errorf("%s was last written by your own `set`", watched.name)
		}
	}
	start, err := w.startOfWriter(from, write)
	switch {
	case err != nil:
		return nil, err
	case step.Back:
		to, err = w.goBack(moves, from, start)
	default:
		if start.tick <= from.copy.Ticks { // the statement is under way, in a caller
			start = move{kind: api.StepUntil, tick: write - 1}
		}
		if to, err = w.arrive(moves, start); err == nil {
			after, _ = w.make(to.position, move{kind: api.StepOver}) // if the statement cannot end, it has no value to show
		}
	}
	if err != nil {
		return nil, err
	}
	if to.was = w.valueAt(to.position, watched); after != nil && after.stretch == from.stretch && after.copy.Ticks >= write {
		to.now = w.valueAt(after, watched)
	}
	return to, nil
}

func (w *walker) valueAt(at *position, watched *watch) (v *api.Variable) {
	_ = w.look(at, func(p *inspect.Process) error { // the step stands without it
		value, err := p.Describe(watched.in(at.copy), watched.name)
		if err == nil {
			v = &value
		}
		return err
	})
	return v
}

func (r *runner) watch(place api.Place, expr string) (*watch, error) {
	spot, err := r.view().SpotOf(place, expr)
	if err != nil {
		return nil, err
	}
	spot.Addr = r.copy.Forward(spot.Addr)
	w := &watch{Spot: spot, name: expr}
	frames, _ := r.framesOf(place.G)
	for _, f := range frames {
		// An argument lies above its frame.
		if size, _ := r.parts.Table.GoFrameAt(f.At); !f.Inlined() && !f.System && f.SP <= spot.Addr && spot.Addr < f.CFA+size.ArgumentBytes {
			w.g, w.frame, w.offset, w.function = place.G, f.Offset(), f.Offset()+int64(spot.Addr-f.CFA), f.Compiled
			break
		}
	}
	return w, nil
}

// nextWrite passes over the writes of the statement that the copy is at, so that asking again finds another.
func (r *runner) nextWrite(w *watch) (tick uint64, _ error) {
	var current statement
	var itsStops stops
	if frames := r.frames(); r.depth < len(frames) && r.isOwn(frames[r.depth].Call) {
		current = r.statementOf(frames[r.depth], frames[r.depth].Call)
		current.Line = r.frame.Line
		itsStops = r.stopsOf(current)
	}
	hasReturned := false
	course := interp.Course{Marks: itsStops.marks, Watches: func(addr, size uint64) bool {
		isTo, isNewFrame := w.judge(r.copy, addr, size)
		hasReturned = hasReturned || isNewFrame
		return isTo || isNewFrame
	}}
	for {
		stop, err := r.run(course, whileServing)
		if err == nil {
			err = r.charge(lookWork)
		}
		switch {
		case err != nil:
			return 0, fmt.Errorf("nothing has written %s so far, but %w", w.name, err)
		case stop == interp.Idle && !r.isServed():
			return 0, fmt.Errorf("nothing has written %s so far, but %w", w.name, cannotGoOn(r.whyIdle(0)))
		case stop == interp.Idle:
			return 0, fmt.Errorf("no later statement of this request's copy writes %s in %s", w.name, r.Name)
		case stop == interp.AtMark:
			if r.passOf(itsStops).isStart {
				current, course.Marks = statement{}, interp.Marks{}
			}
		case hasReturned || w.g != 0 && !r.hasFrameOf(w):
			return 0, fmt.Errorf("no later statement of the copy writes %s before its function returns", w.name)
		case current.Func == nil || r.writer() != current:
			return r.copy.Ticks, nil
		}
	}
}

func (r *runner) hasFrameOf(w *watch) bool {
	frames, _ := r.framesOf(w.g)
	return len(frames) > maxFrames || slices.ContainsFunc(frames, func(f stack.Frame) bool { return f.Compiled == w.function && f.Offset() == w.frame })
}

// writer returns the innermost statement of the program's own that the last instruction was for. It has no Func if there is none.
func (r *runner) writer() statement {
	frames := r.frames()
	for i, f := range frames {
		calls := []symbols.Call{f.Call}
		if f.CFA == frames[0].CFA {
			if i > 0 {
				continue
			}
			calls = r.parts.Table.CallsAt(f.PC - 1)
		}
		if own := slices.IndexFunc(calls, r.isOwn); own >= 0 {
			return r.statementOf(f, calls[own])
		}
	}
	return statement{}
}

// lastWrite returns the tick that follows the last write before a position, or else the assignment that made it.
func (w *walker) lastWrite(from *position, watched *watch) (tick uint64, set *visit, err error) {
	isFound := false
	err = w.rerun(from, func(r *runner) error {
		return r.rerunTo(from, from.copy.Ticks, interp.Course{Watches: func(addr, size uint64) bool {
			if isTo, isNewFrame := watched.judge(r.copy, addr, size); isTo || isNewFrame {
				tick, isFound = r.copy.Ticks, !isNewFrame
			}
			return false
		}}, func() error { return nil })
	})
	at := watched.in(from.copy).Addr
	for _, v := range from.sets() {
		if v.tick >= tick && slices.ContainsFunc(v.change.Writes, func(write target.Write) bool {
			addr := from.copy.Forward(write.Addr)
			return addr < at+watched.Size && at < addr+uint64(len(write.Data))
		}) {
			set = v
		}
	}
	if err == nil && !isFound && set == nil {
		err = fmt.Errorf("the copy has not written %s since the snapshot was taken in %s, and nothing before that was kept", watched.name, from.Name)
	}
	return tick, set, err
}

// startOfWriter returns the move to the start of the statement that makes a write, or failing that to the write itself.
func (w *walker) startOfWriter(from *position, write uint64) (move, error) {
	var writer statement
	atWrite := move{kind: api.StepUntil, tick: write - 1}
	if err := w.rerun(from, func(r *runner) error {
		err := r.rerunTo(from, write, interp.Course{}, func() error { return nil })
		writer = r.writer()
		return err
	}); err != nil || writer.Func == nil {
		return atWrite, err
	}
	found, err := w.lastStop(from, write, []statement{writer})
	if found.kind == "" {
		return atWrite, err
	}
	return found.move, err
}
