package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
)

// Delve steps by planting breakpoints and continuing until one of them ends the
// step. Here it plants them only in its own table, and each request to continue
// fails with errGoOn, which leaves the table as it is. The table becomes traps.
// When one is hit, Delve is told to continue again, and is shown that hit.

var errGoOn = errors.New("the step needs the process to run")

// A replay is the proc.ProcessGroup that shows Delve one stop at a time.
type replay struct {
	proc.ProcessGroup
	stopped proc.Thread
}

func (r *replay) ContinueOnce(*proc.ContinueOnceContext) (proc.Thread, proc.StopReason, error) {
	stopped := r.stopped
	if r.stopped = nil; stopped == nil {
		return nil, proc.StopUnknown, errGoOn
	}
	return stopped, proc.StopBreakpoint, nil
}

// stepStart describes the frame in which a step began.
type stepStart struct {
	goroutine     int64
	frameOffset   int64 // from the top of the stack, as Delve counts
	returnsAbove  int64 // the same, but it stays when Delve moves into a loop's body
	inOwnCode     bool
	overLibraries bool // the line may make a remote call
	// exit is the return of the function that the frame is inlined in, if it is.
	// Delve counts on that having a later statement, but a wrapper has none.
	exit []trap.Place
	// tooDeep, if not 0, is a depth of stack from which on frames are known to be
	// callees. It keeps a recursive call from waking the agent at every line.
	tooDeep uint64
}

// begin has Delve plan a step from where the still is.
func (s *Step) begin(st *still, kind api.StepKind) error {
	command, ok := map[api.StepKind]func() error{
		api.StepOver: st.group.Next, api.StepInto: st.group.Step, api.StepOut: st.group.StepOut,
	}[kind]
	if !ok {
		return fmt.Errorf("%q is not a kind of step", kind)
	}
	s.breakpoints, s.advance, s.settle = proc.NewBreakpointMap(), s.advanceDelve, s.arrive
	frame := st.frames[0].FrameOffset()
	s.start = stepStart{goroutine: st.g.ID, frameOffset: frame, returnsAbove: frame, inOwnCode: st.isOwn(st.frames[min(st.top, len(st.frames)-1)].Call.File)}
	if isClosedAt(st.frames[0]) {
		s.awaitExits(st)
		return nil
	}
	if s.watchExits(st, 0); kind == api.StepInto {
		s.watchGoStatements(st)
	}
	if caller := slices.IndexFunc(st.frames, func(f proc.Stackframe) bool { return f.FrameOffset() != frame }); st.frames[0].Inlined && caller > 0 {
		s.start.exit = st.returnTo(caller)
	}
	if _, err := s.drive(st, st.newThread(st.at), command); err != nil {
		return err
	}
	s.start.overLibraries = kind == api.StepInto && s.start.inOwnCode && s.mayCallRemotely()
	s.listPlaces()
	return nil
}

// beginAbove plans a step from a breakpoint that is at the first instruction of a call
// which is inlined on its line. Delve would step in that call, so this goes on until the line is left.
func (s *Step) beginAbove(st *still, kind api.StepKind) error {
	shown := st.frames[st.top]
	var plan func(st *still, depth int) error
	plan = func(st *still, depth int) error {
		st.top = depth
		move := kind
		if depth > 0 && kind != api.StepInto {
			move = api.StepOut
		}
		err := s.begin(st, move)
		s.settle = func(st *still) (Progress, error) {
			depth := slices.IndexFunc(st.frames, func(f proc.Stackframe) bool {
				return f.FrameOffset() == shown.FrameOffset() && f.Call.Fn != nil && instanceOf(f.Call.Fn) == instanceOf(shown.Call.Fn)
			})
			switch {
			case depth < 0, depth > 0 && kind == api.StepInto, st.frames[0].FrameOffset() != shown.FrameOffset():
				return s.arrive(st)
			case kind != api.StepOut && st.frames[depth].Call.Line != shown.Call.Line && depth == 0:
				return s.arrive(st)
			}
			return Going, plan(st, depth)
		}
		return err
	}
	return plan(st, st.top)
}

// drive runs one of Delve's commands on a thread, and reports whether it ended.
func (s *Step) drive(st *still, t *thread, command func() error) (ended bool, err error) {
	b := st.backend
	idle := b.breakpoints
	b.breakpoints, b.threads, b.planning = s.breakpoints, []proc.Thread{t}, true
	defer func() { b.breakpoints, b.threads, b.planning, st.replay.stopped = idle, nil, false, nil }()
	if err := st.target.SwitchThread(t.id); err != nil {
		return false, err
	}
	if err = command(); errors.Is(err, errGoOn) {
		return false, nil
	}
	return err == nil, err
}

func (s *Step) advanceDelve(st *still) (Progress, error) {
	if exit := s.start.exit; exit != nil && exit[0].PC == s.process.toProcess(st.at.PC()) && st.frames[0].FrameOffset() > s.start.returnsAbove {
		return s.arrive(st)
	}
	t := st.newThread(st.at)
	if t.breakpoint.Breakpoint = s.breakpoints.M[st.at.PC()]; t.breakpoint.Breakpoint == nil {
		return Going, nil
	}
	st.replay.stopped = t
	ended, err := s.drive(st, t, st.group.Continue)
	if err != nil {
		return Going, err
	}
	if ended {
		return s.settle(st)
	}
	if st.g.ID == s.start.goroutine && st.frames[0].FrameOffset() < s.start.frameOffset && !s.plansDeeper() {
		s.start.tooDeep = depthOf(st.frames[0])
	}
	s.listPlaces()
	return Going, nil
}

// plansDeeper reports whether Delve has moved on to a frame below the first one,
// as it does on entering the body of a range-over-func loop.
func (s *Step) plansDeeper() bool {
	for _, bp := range s.breakpoints.M {
		for _, b := range bp.Breaklets {
			if frame, ok := required(b.Cond, "frameoff"); ok && frame < s.start.frameOffset {
				s.start.frameOffset, s.start.tooDeep = frame, 0
				return true
			}
		}
	}
	return false
}

// mayCallRemotely reports whether Delve plans to enter a library that makes calls, or a
// function that is not known yet.
func (s *Step) mayCallRemotely() bool {
	for _, bp := range s.breakpoints.M {
		for _, b := range bp.Breaklets {
			if b.Kind == proc.StepBreakpoint || !s.isReturn(b) && (isRPC(bp.File) || s.symbols.isClient(bp)) {
				return true
			}
		}
	}
	return false
}

func isRPC(file string) bool {
	return isGenerated(file) || strings.Contains("/"+file, "/net/http/") || strings.Contains(file, "google.golang.org/grpc")
}

// isReturn reports whether a breaklet waits for the step's frame to return.
func (s *Step) isReturn(b *proc.Breaklet) bool {
	frame, ok := required(b.Cond, "frameoff")
	return ok && frame > s.start.returnsAbove
}

// listPlaces turns Delve's table into traps.
func (s *Step) listPlaces() {
	s.places = nil
	for _, pc := range slices.Sorted(maps.Keys(s.breakpoints.M)) {
		bp := s.breakpoints.M[pc]
		var condition *cond.Expr
		for _, b := range bp.Breaklets {
			switch filter := s.filter(bp, b); {
			case filter == nil:
			case condition == nil:
				condition = filter
			default:
				condition = cond.Or(condition, filter)
			}
		}
		if condition != nil {
			s.places = append(s.places, trap.Place{PC: s.process.toProcess(pc), Condition: condition, Optional: true})
		}
	}
	s.places = append(s.places, s.start.exit...)
}

// filter returns the part of a breaklet's condition that the stub tests, or nil
// if the step is not to stop there.
func (s *Step) filter(bp *proc.Breakpoint, b *proc.Breaklet) *cond.Expr {
	_, inOneFrame := required(b.Cond, "frameoff")
	fn := s.symbols.info.PCToFunc(bp.Addr)
	switch {
	case fn == nil, b.Kind == proc.NextInactivatedBreakpoint:
		return nil
	case isClosed(fn) && !inOneFrame: // it would be entered
		return nil
	case inOneFrame && bp.Addr == fn.Entry: // a frame does not come back to its stack check
		return nil
	case s.start.overLibraries && b.Kind == proc.NextBreakpoint && !s.isReturn(b) && !s.symbols.isOwnCode(fn, bp.File):
		return nil
	}
	id, _ := required(b.Cond, "goid")
	filter := s.symbols.layout.isGoroutine(cmp.Or(id, s.start.goroutine))
	if inOneFrame && s.start.tooDeep != 0 {
		filter = cond.And(filter, cond.Less(s.symbols.layout.stackDepth(), cond.Const(s.start.tooDeep), false))
	}
	return filter
}

// required finds "….name == N" in one of Delve's conditions, which are conjunctions.
func required(condition ast.Expr, name string) (value int64, found bool) {
	e, ok := condition.(*ast.BinaryExpr)
	if !ok {
		return 0, false
	}
	if field, ok := e.X.(*ast.SelectorExpr); ok && field.Sel.Name == name {
		if number, ok := e.Y.(*ast.BasicLit); ok {
			value, err := strconv.ParseInt(number.Value, 10, 64)
			return value, err == nil
		}
	}
	if value, found = required(e.X, name); found {
		return value, true
	}
	return required(e.Y, name)
}

func (l *layout) field(offset uint64) *cond.Expr {
	return cond.Load(cond.Offset(cond.Reg(cond.G), int64(offset)), wordSize)
}

func (l *layout) isGoroutine(id int64) *cond.Expr {
	return cond.Equal(l.field(l.g.id), cond.Const(uint64(id)))
}

// stackDepth is how much of its stack a goroutine uses. It stays the same when
// the stack moves.
func (l *layout) stackDepth() *cond.Expr { return cond.Sub(l.field(l.g.hi), cond.Reg(cond.SP)) }
