package step

import (
	"maps"
	"slices"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// A watch is a trap, with what its hit means. The process tests whose hit it is, so other requests only pay for a false condition.
type watch struct {
	pc uint64
	// depth, if it is not zero, is how much of its stack the goroutine must use. That tells a frame from those that it calls.
	depth uint64
	// filter, if it is set, returns what else the process is to test, or nil. A hit may still come without that, by another watch.
	filter func() *cond.Expr
	hit    func(*Goroutine) (hostapi.Progress, error)

	// arrivesAt, if it is not nil, says that hit does nothing but end the leg at that site.
	arrivesAt *places.Site

	// ofAnyone says that the filter alone picks the goroutine.
	ofAnyone bool
	// looksAhead says that it is about what its instruction will do, so it counts even where the step begins.
	looksAhead bool
	// isVital says that the step fails if the process refuses it.
	isVital bool
	// isWide says that it is in a library, where all requests pass.
	isWide bool
}

// traps are the watches of one leg.
type traps struct {
	goroutines []token.Goroutine // whose hits count
	at         map[uint64][]*watch
	// entering has those that take any hit in a function. The trap for its entry lies somewhere past its check of the stack.
	entering map[*symbols.Func]*watch
	// asleep, if it is not nil, stands in for the wide ones. It has where the goroutines, which are all parked, will go on.
	asleep []*watch
	unborn int // goroutines that have been started, and are not yet among those that count
	// isUnwinding says that a panic's deferred calls are watched.
	isUnwinding bool
}

func newTraps(g token.Goroutine) traps {
	return traps{goroutines: []token.Goroutine{g}, at: map[uint64][]*watch{}, entering: map[*symbols.Func]*watch{}}
}

func (t *traps) add(w watch) *watch {
	t.at[w.pc] = append(t.at[w.pc], &w)
	return &w
}

func (t *traps) remove(w *watch) {
	t.at[w.pc] = slices.DeleteFunc(slices.Clone(t.at[w.pc]), func(other *watch) bool { return other == w })
}

// onEntry watches, for one hit, for a function to be called. The function may be nil.
func (t *traps) onEntry(fn *symbols.Func, w watch) {
	if fn != nil && fn.Entry != 0 {
		w.pc = fn.Entry
		t.entering[fn] = &w
	}
}

// onResume watches, for one hit, for a frame's call to return.
func (t *traps) onResume(f stack.Frame, hit func(*Goroutine) (hostapi.Progress, error)) {
	var w *watch
	w = t.add(watch{pc: f.PC, depth: f.Depth(), hit: func(g *Goroutine) (hostapi.Progress, error) {
		t.remove(w)
		return hit(g)
	}})
}

func (t *traps) all() []*watch {
	all := slices.Collect(maps.Values(t.entering))
	for _, watches := range t.at {
		all = append(all, watches...)
	}
	return all
}

func (t *traps) isWide() bool {
	return t.asleep == nil && slices.ContainsFunc(t.all(), func(w *watch) bool { return w.isWide })
}

// fire runs the watches at a goroutine's address until one ends the leg. That includes any that they add, whose traps it would not meet.
func (l *Leg) fire(g *Goroutine, begins bool) (hostapi.Progress, error) {
	top, fired := g.Frames[0], map[*watch]bool{}
	next := func() *watch {
		counts := slices.Contains(l.goroutines, g.name())
		if w := l.entering[top.Compiled]; w != nil && !begins && (counts || w.ofAnyone) && !fired[w] {
			if !w.ofAnyone {
				delete(l.entering, top.Compiled)
			}
			return w
		}
		for _, w := range l.at[top.PC] {
			if !fired[w] && (counts || w.ofAnyone) && (w.looksAhead || !begins) && (w.depth == 0 || w.depth == top.Depth()) {
				return w
			}
		}
		return nil
	}
	for w := next(); w != nil; w = next() {
		fired[w] = true
		if progress, err := w.hit(g); progress != hostapi.Going || err != nil {
			return progress, err
		}
	}
	return hostapi.Going, nil
}

// places returns the traps of the leg and of its waiter.
func (l *Leg) places() (list []trap.Place) {
	conditions := map[uint64]*cond.Expr{}
	l.addConditions(conditions)
	if l.waiter.Leg != nil {
		l.waiter.addConditions(conditions)
	}
	for _, pc := range slices.Sorted(maps.Keys(conditions)) {
		isVital := slices.ContainsFunc(l.at[pc], func(w *watch) bool { return w.isVital })
		list = append(list, trap.Place{PC: l.ToProcess(pc), Condition: conditions[pc], Optional: !isVital})
	}
	return list
}

func (l *Leg) addConditions(conditions map[uint64]*cond.Expr) {
	var ours *cond.Expr
	for _, g := range l.goroutines {
		ours = either(ours, l.Build.isGoroutine(g.ID))
	}
	for _, w := range append(l.all(), l.asleep...) {
		if w.isWide && l.asleep != nil {
			continue
		}
		var condition *cond.Expr
		if !w.ofAnyone {
			condition = ours
		}
		if w.isWide {
			condition = both(condition, l.outsideCalls)
		}
		if w.depth != 0 {
			condition = both(condition, cond.Equal(l.Build.stackDepth(), cond.Const(w.depth)))
		}
		if w.filter != nil {
			condition = both(condition, w.filter())
		}
		conditions[w.pc] = either(conditions[w.pc], condition)
	}
}

// review is for a leg that has traps in libraries, and has had no hit for a while. If its goroutines
// are parked, one trap for each will do until they wake, and other requests are left alone.
func (l *Leg) review() {
	if l.unborn > 0 {
		return
	}
	asleep := []*watch{}
	for _, name := range l.goroutines {
		state, err := l.state(name)
		if isGone(err) {
			continue
		}
		if err != nil || state.Status != stack.Waiting && state.Status != stack.InSyscall {
			return
		}
		g, err := l.find(name)
		if err != nil {
			return
		}
		// Some of package syscall can have no trap.
		if i := slices.IndexFunc(g.Frames, func(f stack.Frame) bool { return canTrap(f) && f.Compiled.Unit.Path != "syscall" }); i >= 0 {
			asleep = append(asleep, &watch{pc: g.Frames[i].PC})
		}
	}
	l.asleep = asleep
}

// both is x && y, and either is x || y. One that is nil is left out.
func both(x, y *cond.Expr) *cond.Expr   { return join(cond.And, x, y) }
func either(x, y *cond.Expr) *cond.Expr { return join(cond.Or, x, y) }

func join(op func(x, y *cond.Expr) *cond.Expr, x, y *cond.Expr) *cond.Expr {
	switch {
	case x == nil:
		return y
	case y == nil:
		return x
	}
	return op(x, y)
}

const wordSize = 8

func wordAt(base *cond.Expr, offset uint64) *cond.Expr {
	return cond.Load(cond.Offset(base, int64(offset)), wordSize)
}

func goroutineField(offset uint64) *cond.Expr { return wordAt(cond.Reg(cond.G), offset) }

func (b *Build) isGoroutine(id uint64) *cond.Expr {
	return cond.Equal(goroutineField(b.layout.G.ID), cond.Const(id))
}

// stackDepth is how much of its stack a goroutine uses. It stays the same when the stack moves.
func (b *Build) stackDepth() *cond.Expr {
	return cond.Sub(goroutineField(b.layout.G.StackHi), cond.Reg(cond.SP))
}
