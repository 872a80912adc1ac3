package private

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A runner moves one position in one process, while that is lent.
type runner struct {
	*walker
	*position
	snapshot *inspect.Process
	parts    inspect.Parts // of that
	guide    *guide        // nil until it is needed
	// written counts the copy's writes that are in the output, or were before the move.
	written int
	// stays is as in the move that it makes.
	stays bool
	// origin is the frame in which that began, if it is by a statement.
	origin statement
	// follows, if it is not zero, is the g at whose next checkpoint a run stops.
	follows uint64
	// looks counts the goroutines that were unwound since work was last charged.
	looks int
	// waited is how long the move has waited for timers.
	waited time.Duration
}

// A lender lends a process as the snapshot or a checkpoint has it.
type lender = func(read func(*inspect.Process) error) error

func (w *walker) readProcess(incarnation uint64) lender {
	return func(read func(*inspect.Process) error) error { return w.Request.Read(incarnation, read) }
}

func (w *walker) sourceOf(s *stay) lender {
	if s.checkpoint != 0 && s.callers == 0 {
		return w.readCheckpoint(s.checkpoint)
	}
	return w.readProcess(s.Incarnation)
}

// lend lends a runner that has no position yet.
func (w *walker) lend(from lender, run func(*runner) error) error {
	return from(func(p *inspect.Process) error {
		parts, err := p.Parts()
		if err != nil {
			return err
		}
		err = run(&runner{walker: w, snapshot: p, parts: parts})
		return cmp.Or(parts.Memory.Failure(), err)
	})
}

// process is what the copy reads.
func (r *runner) process() interp.Process {
	return interp.Process{Memory: r.parts.Memory, Identity: r.parts.Memory.Identity(), Function: func(pc uint64) string {
		if fn := r.parts.Table.FuncAt(r.parts.Memory.ToSymbols(pc)); fn != nil {
			return symbols.DisplayName(fn.Name)
		}
		return ""
	}}
}

func (r *runner) clone(from *position) *position {
	p := new(*from)
	p.copy, p.output = from.copy.Clone(r.process()), slices.Clip(from.output)
	return p
}

// begin returns the snapshot's own position.
func (w *walker) begin() (at *position, err error) {
	err = w.lend(w.readProcess(w.First), func(r *runner) error {
		thread, err := r.snapshot.Target().Thread(w.Hit)
		if err != nil {
			return errors.New("this snapshot was taken with no breakpoint, so no goroutine is at a line to step on from: take one with `break --snapshot`")
		}
		chain, err := r.snapshot.ChainAtHit(w.Hit)
		if err != nil {
			return err
		}
		chain.Goroutines = append(chain.Goroutines, token.Goroutine{Addr: thread.Registers.G()}) // a plain build's chain has none
		r.position = &position{depth: thread.Depth, line: thread.Line}
		r.beginCertain()
		if err := r.start(chain, stretch{}, func() error { return r.copy.Resume(thread.Registers) }); err != nil {
			return err
		}
		if at, err = r.stop(nil); err == nil {
			at.copy.Detach()
		}
		return err
	})
	return at, err
}

// beginCertain is for a copy that begins as the real goroutine was.
func (r *runner) beginCertain() {
	if r.basis = api.Happened; r.Doubt != "" {
		r.basis, r.edge = api.Predicted, r.Doubt
	}
}

// start gives the position a new copy of the runner's process, in which wake makes a goroutine run. The chain is that of the request there.
func (r *runner) start(chain token.Chain, name stretch, wake func() error) error {
	code, err := r.snapshot.Code()
	if err != nil {
		return err
	}
	if r.copy, err = code.NewCopy(r.process()); err != nil {
		return err
	}
	if !chain.Unproven {
		r.copy.Request = chain.Inbound
	}
	r.stay = &stay{stretch: name, isForwarded: chain.Token.Forwarded, handler: chain.Request.Handler.Addr}
	r.Process, _ = r.processNamed(r.parts.Memory.Identity().Incarnation)
	if c := r.checkpointNumbered(name.checkpoint); c != nil && name.callers == 0 {
		r.Process = c.Process
	}
	if r.copy.PID = r.PID; chain.Origin == token.Remote {
		r.caller = chain.Token.Caller
	}
	for _, g := range chain.Goroutines {
		r.goroutines = append(r.goroutines, g.Addr)
	}
	if err := wake(); err != nil {
		return err
	}
	r.began, r.first = r.copy.G(), r.clone(r.position)
	r.first.copy.Detach()
	return nil
}

func (w *walker) processNamed(incarnation uint64) (api.Process, bool) {
	if i := slices.IndexFunc(w.Processes, func(p api.Process) bool { return p.Incarnation == incarnation }); i >= 0 {
		return w.Processes[i], true
	}
	return api.Process{}, false
}

// stop ends the move where the copy is.
func (r *runner) stop(change *target.Change) (*position, error) {
	segment, err := r.view().AtHit(Hit, api.Detail{})
	if err != nil {
		return nil, err
	}
	if len(segment.Frames) == 0 {
		return nil, errBadPath
	}
	r.frame = segment.Frames[0]
	r.collect()
	r.visit(change)
	return r.position, nil
}

// A patience says for how long a run waits for timers, once no goroutine can run.
type patience int

const (
	whileServing patience = iota // until the request's goroutines have none of the program's own code left
	whileWaiting                 // for as long as the wait is one that a timer may rightly end
	always                       // since an earlier run has come this way
)

// run goes on to a stop of the course. It returns interp.Idle if there is none, and interp.AtPass at the next checkpoint of the goroutine that it follows.
func (r *runner) run(course interp.Course, waits patience) (interp.Stop, error) {
	course.Work = &r.walker.work
	course.Yield = func() error {
		defer r.parts.Memory.Renew()
		return r.turn.yield()
	}
	for {
		if course.IsEdge = nil; r.basis == api.Happened {
			course.IsEdge = r.guiding().isEdge
		}
		r.parts.Memory.Renew()
		lackedZone := r.copy.LacksZone
		stop, err := r.copy.Run(&course)
		if r.copy.LacksZone && !lackedZone {
			r.note = join(r.note, "the service had yet to load its time zone, so the copy's local time is UTC")
		}
		switch {
		case err != nil:
			return 0, r.explain(err)
		case stop == interp.AtEdge:
			r.basis, r.edge = api.Predicted, r.describeEdge()
		case stop == interp.AtPass:
			if err := r.charge(lookWork / 10); err != nil || r.isAtCheckpoint() {
				return stop, err
			}
		case stop != interp.Idle:
			return stop, nil
		case !r.hasWoken: // some of the request's goroutines may have been about to run
			r.hasWoken = true
			if _, err := r.copy.WakeRunnable(r.goroutines, ""); err != nil {
				return 0, err
			}
		default:
			if fired, err := r.fireTimer(waits); !fired {
				return stop, err
			}
		}
	}
}

// charge counts work that is no instruction of the copy's.
func (r *runner) charge(work int) error {
	before := r.walker.work
	if r.walker.work, r.looks = before-work-r.looks*lookWork/4, 0; r.walker.work <= 0 {
		return r.explain(interp.ErrEndless)
	}
	if (before-1)/interp.YieldWork != (r.walker.work-1)/interp.YieldWork {
		return r.turn.yield()
	}
	return nil
}

// lookWork is about what it takes to unwind a goroutine and judge it.
const lookWork = 2000

// runToPlaces reports whether a goroutine has come to one whose condition holds.
func (r *runner) runToPlaces(places []trap.Place, waits patience) (bool, error) {
	var course interp.Course
	conditions := map[uint64][]*cond.Expr{}
	for _, place := range places {
		course.Marks.Add(place.PC)
		conditions[place.PC] = append(conditions[place.PC], place.Condition)
	}
	for {
		if stop, err := r.run(course, waits); stop != interp.AtMark {
			return false, err
		}
		registers := r.copy.Registers()
		machine := cond.Machine{Registers: registers.Operands(), Memory: r.target()}
		if slices.ContainsFunc(conditions[registers.PC], func(condition *cond.Expr) bool {
			if condition == nil {
				return true
			}
			holds, err := machine.Eval(condition)
			return holds != 0 && err == nil
		}) {
			return true, r.charge(lookWork)
		}
		if err := r.charge(lookWork / 20); err != nil {
			return false, err
		}
	}
}

// maxWait is how far timers may move the clock in one move.
const maxWait = time.Minute

// fireTimer ends a sleep. It fires any other timer too, unless that may be the timeout of a reply which would have come.
func (r *runner) fireTimer(waits patience) (bool, error) {
	timer, found := r.copy.NextTimer()
	isSleep := timer.IsSleep
	if !found {
		return false, nil
	}
	if waits != always {
		if next, _ := r.nextOf(cmp.Or(r.follows, r.began)); !isSleep && (next != nil || r.mayBePending() != nil) { // which knows what really ended the wait
			return false, nil
		}
		if r.waited += timer.Wait; r.waited > maxWait || waits == whileServing && r.isServed() || !isSleep && r.awaitsOutside() != "" {
			return false, nil
		}
	}
	const fired = "a timer fired, since nothing else in the copy could end the wait, though in the real request something else may have"
	if !isSleep && !strings.Contains(r.note, fired) {
		r.note = join(r.note, fired)
	}
	if err := cmp.Or(r.charge(lookWork+timer.Among*lookWork/50), r.copy.Await(timer)); err != nil {
		return false, err
	}
	return true, nil
}

// maxFrames bounds those that are looked at.
const maxFrames = 200

// framesOf returns the frames of a goroutine of the copy, and its state. It has none once it has ended.
func (r *runner) framesOf(addr uint64) (frames []stack.Frame, state string) {
	r.looks++
	parts, err := r.view().Parts()
	if err != nil {
		return nil, ""
	}
	g, err := parts.Stacks.Goroutine(addr)
	if err != nil || !g.IsAlive() {
		return nil, ""
	}
	at, err := parts.Stacks.Locate(g)
	if err != nil {
		return nil, parts.Stacks.State(g)
	}
	unwound, _ := parts.Stacks.Unwind(at, maxFrames) // those that can be read will do
	return unwound.Frames, parts.Stacks.State(g)
}

// frames are those of the goroutine that runs.
func (r *runner) frames() []stack.Frame {
	parts, err := r.view().Parts()
	if err != nil {
		return nil
	}
	unwound, _ := parts.Stacks.Unwind(parts.Stacks.AtHit(r.thread()), maxFrames)
	return unwound.Frames
}

func (r *runner) isOwn(call symbols.Call) bool {
	return call.Func != nil && !call.Func.Wrapper && r.parts.Libraries.IsOwn(call.File)
}

// ownDepth returns that of the innermost frame of the program's own code, or -1.
func (r *runner) ownDepth(frames []stack.Frame) int {
	return slices.IndexFunc(frames, func(f stack.Frame) bool { return r.isOwn(f.Call) })
}

// whereIn says where some frames are in the program's own code, as in " at main.go:12". It is empty if they are not.
func (r *runner) whereIn(frames []stack.Frame) string {
	if depth := r.ownDepth(frames); depth >= 0 {
		return fmt.Sprintf(" at %s:%d", path.Base(frames[depth].File), frames[depth].Line)
	}
	return ""
}

// isServed reports whether the request has none of the program's own code left to run in this process.
func (r *runner) isServed() bool {
	return !slices.ContainsFunc(r.goroutines, func(g uint64) bool {
		frames, _ := r.framesOf(g)
		return r.ownDepth(frames) >= 0
	})
}

// awaitsOutside says what some goroutine needs that the copy cannot give it, or returns "".
func (r *runner) awaitsOutside() string {
	ofLibrary := "" // what a goroutine with none of the program's own code needs, which may not matter
	for _, stuck := range r.copy.Stuck {
		frames, _ := r.framesOf(stuck.G)
		if r.ownDepth(frames) < 0 {
			ofLibrary = cmp.Or(ofLibrary, "a library's goroutine "+stuck.Does)
			continue
		}
		why := strings.TrimSpace(r.whereIn(frames) + " it " + stuck.Does)
		if stuck.IsCall {
			return why + r.advice(", and the snapshot was taken before that reply. Take a snapshot after the call, or in the callee")
		}
		if depth := r.ownDepth(frames); depth > 0 && frames[depth-1].Func != nil {
			why += " (in " + symbols.DisplayName(frames[depth-1].Func.Name) + ")"
		}
		return why
	}
	for _, g := range r.copy.Goroutines() {
		if frames, state := r.framesOf(g); state == "IO wait" && r.ownDepth(frames) >= 0 {
			return strings.TrimSpace(r.whereIn(frames)) + " it waits for data from the network" + r.advice(", which the snapshot does not have. Take a snapshot after that line")
		}
	}
	return cmp.Or(r.awaitsOtherCall(), ofLibrary)
}

// awaitsOtherCall is awaitsOutside for the request's goroutines that were already in calls as the snapshot was taken.
func (r *runner) awaitsOtherCall() string {
	records, err := r.view().CallRecords()
	if err != nil || r.handler == 0 {
		return ""
	}
	activities, _ := records.Related(r.handler) // those that can be read will do
	r.looks += len(activities)
	for _, activity := range activities {
		if activity.Call.IsZero() || slices.Contains(r.copy.Goroutines(), activity.Goroutine.Addr) {
			continue
		}
		if frames, _ := r.framesOf(activity.Goroutine.Addr); r.ownDepth(frames) >= 0 {
			return "another of the request's goroutines waits" + r.whereIn(frames) + " for the reply to its own call" +
				r.advice(", which the snapshot does not have. Take a snapshot after the wait for that goroutine")
		}
	}
	return ""
}

// whyIdle says why no goroutine can run. The goroutine, which may be zero, is the one that the user follows.
func (r *runner) whyIdle(followed uint64) string {
	if why := r.awaitsOutside(); why != "" {
		return why
	}
	for _, g := range slices.Concat([]uint64{followed}, r.goroutines, r.copy.Goroutines()) {
		frames, state := r.framesOf(g)
		if r.ownDepth(frames) < 0 {
			continue
		}
		why := fmt.Sprintf("%s it waits (%s)", strings.TrimSpace(r.whereIn(frames)), state)
		if r.waited > maxWait {
			return why + " for over a minute"
		}
		return why + ", and nothing in the copy ends that wait: it runs only this request's goroutines and the timers that those set. Take a snapshot after that line"
	}
	return "its goroutines have ended"
}

const cannotGoOnText = "the copy cannot go on: "

func cannotGoOn(why string) error { return errors.New(cannotGoOnText + why) }

// explain says why a run has failed, and where.
func (r *runner) explain(err error) error {
	if r.turn.ctx.Err() != nil {
		return r.turn.ctx.Err()
	}
	where := strings.TrimSpace(r.whereIn(r.frames()))
	for _, g := range r.goroutines { // the one that runs may be the scheduler, or a library's
		if frames, _ := r.framesOf(g); where == "" {
			where = strings.TrimSpace(r.whereIn(frames))
		}
	}
	if where != "" {
		where += " "
	}
	switch raised, isPanic := errors.AsType[*interp.Panic](err); {
	case isPanic:
		return cannotGoOn(fmt.Sprintf("%sthe process would die (%v)", where, raised))
	case errors.Is(err, interp.ErrEndless):
		return cannotGoOn(fmt.Sprintf("%sit is still running after %d million instructions. That may be a loop with no end, or one that waits for another goroutine", where, maxMoveWork/interp.YieldWork))
	case errors.Is(err, target.ErrNotCaptured) && r.checkpoint != 0 && r.callers == 0:
		return cannotGoOn(where + "it needs memory that its checkpoint does not have")
	case errors.Is(err, target.ErrNotCaptured):
		return cannotGoOn(where + "it needs memory that the snapshot does not have")
	}
	return cannotGoOn(where + err.Error())
}
