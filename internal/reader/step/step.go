// Package step plans steps. It takes where statements are from the table that breakpoints use, and where
// control can go from the machine code, and says which few addresses need traps.
//
// It only plans. Its caller arms a leg's places, lets the process run, and shows the leg each
// hit. Addresses of code are those of the symbols, but in a plan, where they are the process's.
package step

import (
	"errors"
	"fmt"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Build is what steps know of one. It is safe for concurrent use.
type Build struct {
	*places.Build
	layout *goruntime.Layout

	small    memo.Map[*symbols.Func, bool] // see isSmall
	handlers memo.Map[*symbols.Func, shape]
	prefixed memo.Map[string, []*symbols.Func] // see ownFunctions

	// Where earlier steps went. Planning for the same way at once saves a round trip at each turn, and changes no step's end.
	entered     sync.Map // has each large *symbols.Func that was called
	lastTargets sync.Map // of the address that a call through a register last led to, by the call's address
}

// NewBuild works nothing out yet.
func NewBuild(statements *places.Build, layout *goruntime.Layout) *Build {
	b := &Build{Build: statements, layout: layout}
	b.small.Limit = 1 << 15
	return b
}

// A Process is one of a build's, while it is held still.
type Process struct {
	Build  *Build
	Finder places.Finder
	Stacks *stack.Reader
	// Records is nil unless lull build made the program.
	Records *token.Process
	// Thread returns the one that is parked at a hit.
	Thread func(trap.Hit) (target.Thread, error)
	// ToProcess converts an address of the symbols.
	ToProcess func(addr uint64) uint64
	// IsLineInferred says so of a frame that is shown on a line: see api.Frame.
	IsLineInferred func(f stack.Frame, line int) bool
	// Results describes those of a call.
	Results func(Return) []api.Variable
	// Dictionary returns the address of the types of a goroutine's call at a depth, if that is generic and they are known, or else zero.
	Dictionary func(g *Goroutine, depth int) uint64
	// Request returns what a goroutine works for. With byContexts, the contexts in its frames count as proof.
	Request func(g *Goroutine, byContexts bool) (token.Chain, error)
	// Contextless returns a condition for the trap that a goroutine is at, or nil. It holds for that goroutine, and for no other whose
	// frames prove a request, unless it runs a handler or isOther holds for the address of that request.
	Contextless func(g *Goroutine, isOther func(request *cond.Expr) *cond.Expr) *cond.Expr
}

// A Return is the end of a call, at the instruction that follows it.
type Return struct {
	Callee *symbols.Func
	Caller stack.Frame
	// IsDirect says that no wrapper was between them.
	IsDirect bool
	// Dictionary is what Process.Dictionary gave while the call ran.
	Dictionary uint64
}

// A Goroutine is one at one moment.
type Goroutine struct {
	stack.Stack
	Position *stack.Position
	// Top is the depth of the first frame that is shown, and Line its line if that is not its address's.
	Top, Line int
}

// maxFrames bounds those that are looked at. A step needs no more than the innermost of the program's own.
const maxFrames = 1000

func (g *Goroutine) name() token.Goroutine {
	return token.Goroutine{Addr: g.Owner.Addr, ID: uint64(g.Owner.ID)}
}

// Move does what an agent asks. It takes the leg for a move that goes on with one, and returns it for as long as it needs more.
func (p *Process) Move(l *Leg, move hostapi.LegRequest, hit trap.Hit) (_ *Leg, plan hostapi.LegPlan, err error) {
	var progress hostapi.Progress
	switch move.Move {
	case hostapi.Foresee:
		return nil, hostapi.LegPlan{Outlook: p.outlook(move.Goroutines, move.Deadline)}, nil
	case hostapi.FromHit:
		l, progress, err = p.fromHit(hit, move.Kind)
	case hostapi.ToHandler:
		l, err = p.toHandler(move.Goroutines[0])
	case hostapi.ToPlaces:
		l, err = p.toPlaces(move.Places, move.Mark, move.Goroutines[0])
	case hostapi.ToCaller:
		if l, plan.Link, err = p.toCaller(move.Link); l == nil && (err == nil || provesNoCaller(err)) {
			return nil, hostapi.LegPlan{Progress: hostapi.NoOwnCaller, Link: plan.Link}, nil
		}
	case hostapi.ToOwnFrame:
		if l, err = p.toFirstOwnFrame(move.Goroutines); l == nil && err == nil {
			return nil, hostapi.LegPlan{Progress: hostapi.NoOwnCaller}, nil
		}
	case hostapi.Advance:
		l.use(p)
		progress, err = l.advance(hit)
	case hostapi.Review:
		l.use(p)
		l.review()
	default:
		err = fmt.Errorf("%d is no move of a step", move.Move)
	}
	if err != nil {
		return nil, plan, err
	}
	plan = l.report()
	if plan.Progress = progress; progress == hostapi.Arrived || progress == hostapi.Leaving && l.serving == 0 {
		plan.Places, plan.Ends, plan.Review, l = nil, nil, false, nil
	}
	return l, plan, nil
}

func (p *Process) atHit(hit trap.Hit) (*Goroutine, error) {
	thread, err := p.Thread(hit)
	if err != nil {
		return nil, err
	}
	at := p.Stacks.AtHit(thread)
	unwound, err := p.Stacks.Unwind(at, maxFrames)
	return &Goroutine{Stack: unwound, Position: at, Top: min(thread.Depth, max(len(unwound.Frames)-1, 0)), Line: thread.Line}, err
}

// state fails with a stack.NoGoroutineError if a goroutine has ended.
func (p *Process) state(name token.Goroutine) (stack.Goroutine, error) {
	g, err := p.Stacks.Goroutine(name.Addr)
	if err == nil && (!g.IsAlive() || uint64(g.ID) != name.ID) {
		err = stack.NoGoroutineError(name.ID)
	}
	return g, err
}

func (p *Process) find(name token.Goroutine) (*Goroutine, error) {
	g, err := p.state(name)
	if err != nil {
		return nil, err
	}
	at, err := p.Stacks.Locate(g)
	if err != nil {
		return nil, err
	}
	unwound, err := p.Stacks.Unwind(at, maxFrames)
	return &Goroutine{Stack: unwound, Position: at}, err
}

// provesNoCaller tells a call that nobody waits on from one whose caller could not be read.
func provesNoCaller(err error) bool {
	return errors.Is(err, token.ErrReturned) || errors.Is(err, token.ErrShared) || errors.Is(err, token.ErrNotWoven) || errors.As(err, new(stack.NoGoroutineError))
}
