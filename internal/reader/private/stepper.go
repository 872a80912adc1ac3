package private

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
)

// A Request is one moment of a snapshot.
type Request struct {
	// Key is the same only for the same moment of the same snapshot.
	Key  string
	User string
	// Processes are those that it has, and First is the incarnation of the one that hit.
	Processes []api.Process
	First     uint64
	// LeftOut are its other processes, which the user may not step in.
	LeftOut []api.Process
	// Doubt, if it is not empty, says why no step is certain, as an edge does.
	Doubt string
	// Hit is the one that the snapshot is of.
	Hit trap.Hit
	// Read lends one of them.
	Read func(incarnation uint64, read func(*inspect.Process) error) error
	// Checkpoints are those of its request that the user may read, and ReadCheckpoint lends one.
	Checkpoints    snapshot.Checkpoints
	ReadCheckpoint func(c snapshot.Checkpoint, read func(*inspect.Process) error) error
}

// A Stepper serves all of a reader's private steps. Its zero value is ready, and it is safe for concurrent use.
type Stepper struct {
	cache cache
	turns turns
}

// Limits on work, in instructions, of which some 30 million run in a second.
const (
	maxMoveWork = 48 * interp.YieldWork
	maxPathWork = 8 * maxMoveWork
)

// A walker carries out one command.
type walker struct {
	*Stepper
	Request
	turn *turn
	// work is what the present move has left, and unyielded is what earlier ones have used since the last yield.
	work, unyielded int
}

func (s *Stepper) walk(ctx context.Context, request Request, do func(*walker) error) (err error) {
	w := &walker{Stepper: s, Request: request, turn: s.turns.begin(ctx, request.User)}
	defer w.turn.end()
	defer func() { // memory that makes no sense must not cost colleagues their reader
		if why := recover(); why != nil {
			err = fmt.Errorf("the copy could not be understood: %v", why)
		}
	}()
	return do(w)
}

// Read lends the process that a path has come to, as it is there.
func (s *Stepper) Read(ctx context.Context, request Request, path string, read func(*inspect.Process) error) error {
	return s.walk(ctx, request, func(w *walker) error {
		_, at, err := w.find(path)
		if err != nil {
			return err
		}
		return w.look(at, read)
	})
}

// Step takes one from the end of a path. With no Kind, it says where that is. The place is that of the step's Scope.
func (s *Stepper) Step(ctx context.Context, request Request, path string, step api.CopyStepRequest, place api.Place) (reply readerapi.CopyStep, err error) {
	err = s.walk(ctx, request, func(w *walker) error {
		moves, at, err := w.find(path)
		if err != nil {
			return err
		}
		to := &arrival{moves: moves, position: at}
		if step.Kind != "" {
			if to, err = w.step(moves, at, step, place); err != nil {
				return err
			}
		}
		reply = to.describe()
		if len(reply.Path) > maxPathBytes || len(to.moves) > maxMoves {
			return errTooFar
		}
		return nil
	})
	return reply, err
}

var errTooFar = errors.New("that is too far from the snapshot: go there with one `until` from an earlier step, or take a snapshot further on")

// An arrival is the end of a command.
type arrival struct {
	moves []move
	*position
	// hasRun says that the command has made the last of the moves, and so that its output is news.
	hasRun   bool
	was, now *api.Variable
	// closed names the caller that the command has stopped short of, if any.
	closed string
}

func (a *arrival) describe() readerapi.CopyStep {
	hit := api.Hit{
		File: a.frame.File, Line: a.frame.Line, Function: a.frame.Function, Goroutine: a.frame.Place.Goroutine, LineInferred: a.frame.LineInferred,
		Note: join(a.note, a.end), Returned: a.returned,
	}
	if a.closed != "" {
		hit.Note += " (" + a.closed + ")"
	}
	if hit.Basis, hit.Edge = a.shownBasis(); hit.Basis != api.Predicted {
		hit.Edge = ""
	}
	step := api.CopyStep{Hit: hit, Was: a.was, Now: a.now}
	if a.hasRun {
		step.Output = a.output
	}
	return readerapi.CopyStep{CopyStep: step, Path: formatPath(a.moves, a.check()), In: a.Incarnation, Caller: a.caller}
}

// join leaves out a clause that is empty.
func join(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "; " + second
}

func (w *walker) step(moves []move, at *position, step api.CopyStepRequest, place api.Place) (*arrival, error) {
	switch step.Kind {
	case api.StepOver, api.StepInto, api.StepOut, api.StepLibraries:
		to, err := w.arrive(moves, move{kind: step.Kind})
		if closed, isClosed := errors.AsType[closedCaller](err); isClosed {
			if to, err = w.arrive(moves, move{kind: step.Kind, stays: true}); err == nil {
				to.closed = string(closed)
			}
		}
		return to, err
	case api.StepRemote:
		return w.remote(moves, at, step.Group)
	case api.StepUntil:
		return w.until(moves, at, step)
	case api.StepBack:
		return w.back(moves, at)
	case api.StepChanges, api.StepSet:
		if place.Incarnation != at.Incarnation {
			return nil, fmt.Errorf("that frame is in another process than this step, which is in %s: step out to that process first", at.Name)
		}
		if step.Kind == api.StepSet {
			return w.set(moves, at, step, place)
		}
		return w.changes(moves, at, step, place)
	}
	return nil, fmt.Errorf("%.20q is not a kind of step", step.Kind)
}

// arrive makes one more move.
func (w *walker) arrive(moves []move, last move) (*arrival, error) {
	moves = append(slices.Clip(moves), last)
	at, err := w.follow(moves)
	return &arrival{moves: moves, position: at, hasRun: true}, err
}

var errElsewhere = errors.New("that id does not lead where it did: either it is mistyped, or lull or the source that it has of the program has changed since. Step again from the snapshot's own hit")

// find returns the position that a path leads to.
func (w *walker) find(path string) ([]move, *position, error) {
	moves, check, err := parsePath(path)
	if err != nil {
		return nil, nil, err
	}
	at, err := w.follow(moves)
	if err == nil && len(moves) > 0 && at.check() != check {
		err = errElsewhere
	}
	return moves, at, err
}

// follow makes some moves, from the last position on their way that is kept.
func (w *walker) follow(moves []move) (at *position, err error) {
	key := func(count int) cacheKey { return cacheKey{w.Key, formatMoves(moves[:count])} }
	// A path's last positions are kept for `back`, and a few others so that going further back is not slow either.
	isKept := func(count int) bool { return len(moves)-count <= 8 || count%32 == 0 }
	done := len(moves)
	for ; done >= 0; done-- {
		if isKept(done) {
			if at = w.cache.get(key(done)); at != nil {
				break
			}
		}
	}
	for done < len(moves) {
		if done++; done == 0 {
			at, err = w.begin()
		} else {
			at, err = w.make(at, moves[done-1])
		}
		if err != nil {
			return nil, err
		}
		if isKept(done) {
			w.cache.put(key(done), at)
		}
	}
	return at, nil
}

// make makes one move.
func (w *walker) make(from *position, m move) (*position, error) {
	return w.move(from, func(r *runner) (*position, error) {
		switch m.kind {
		case api.StepUntil:
			return r.goTo(m)
		case api.StepSet:
			return r.assign(m)
		}
		r.stays = m.stays
		if frames := r.frames(); r.depth < len(frames) {
			r.origin = statement{offset: frames[r.depth].Offset(), Call: frames[r.depth].Call}
		}
		return r.step(m.kind)
	})
}

// move runs a clone of a position, with the work that one move may take.
func (w *walker) move(from *position, run func(*runner) (*position, error)) (to *position, err error) {
	err = w.onClone(from, maxMoveWork, func(r *runner) (err error) {
		to, err = run(r)
		return err
	})
	if err != nil {
		return nil, err
	}
	if to.work = from.work + maxMoveWork - w.work; to.work > maxPathWork {
		return nil, errTooFar
	}
	to.copy.Detach()
	return to, nil
}

// onClone lends a runner that is at a position.
func (w *walker) onClone(from *position, work int, run func(*runner) error) error {
	if err := w.turn.admit(); err != nil {
		return err
	}
	const leastWork = interp.YieldWork / 64 // to clone the copy and to plan
	if w.unyielded += leastWork; w.unyielded > interp.YieldWork {
		if w.unyielded = 0; w.turn.yield() != nil {
			return w.turn.ctx.Err()
		}
	}
	w.work = work
	defer func() { w.unyielded += work - w.work }()
	return w.lend(w.sourceOf(from.stay), func(r *runner) error {
		r.position = r.clone(from)
		r.note, r.returned, r.output, r.written = "", nil, nil, len(r.copy.Output)
		return run(r)
	})
}

// look lends the process of a position as it is there.
func (w *walker) look(at *position, read func(*inspect.Process) error) error {
	return w.lend(w.sourceOf(at.stay), func(r *runner) error {
		r.position = at
		return read(r.view())
	})
}
