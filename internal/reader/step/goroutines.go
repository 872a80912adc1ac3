package step

import (
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// A search goes on in the goroutines that are started for it, and in the coroutines that it switches to.

// watchGo plans for a go statement. If that is wanted code's, or only runs such code, the step leaves its goroutine for the
// new one. A library's other goroutines may never come to any wanted code, so then the step goes on in both.
func (s *search) watchGo(pc uint64, isWanted bool) {
	s.add(watch{pc: pc, looksAhead: true, isWide: !isWanted, hit: func(g *Goroutine) (hostapi.Progress, error) {
		closure := g.Position.Regs.General[machine.FirstArgument]
		switch fn := s.functionOf(closure); {
		case isOpaque(fn):
		case isWanted && s.mayBeginWanted(fn):
			s.leaveFor(g, fn, closure, true)
		case s.serving == 0 && s.runsWanted(fn, closure):
			s.leaveFor(g, fn, closure, false)
		case len(s.goroutines)+s.unborn < maxGoroutines:
			s.onBirth(g, fn, closure, func(child *Goroutine) {
				s.goroutines = append(s.goroutines, child.name())
				s.follow(fn, true)
			})
		}
		return hostapi.Going, nil
	}})
}

// maxGoroutines bounds those that one leg follows.
const maxGoroutines = 64

// runsWanted reports whether a library's goroutine is one like that of sync.WaitGroup.Go: its
// closure holds a function that is wanted, and it makes a call through a register and waits on no channel.
func (s *search) runsWanted(fn *symbols.Func, closure uint64) bool {
	calls := s.Build.Machine.Outline(fn).Calls
	tree, err := fn.Tree()
	if err != nil || !slices.ContainsFunc(calls, func(call machine.Call) bool { return call.Target == 0 }) || slices.ContainsFunc(calls, s.Build.receives) {
		return false
	}
	return slices.ContainsFunc(tree.Children, func(variable *godwarf.Tree) bool {
		offset, isCaptured := variable.Val(godwarf.AttrGoClosureOffset).(int64)
		typeAt, _ := variable.Val(dwarf.AttrType).(dwarf.Offset)
		if !isCaptured {
			return false
		}
		typ, _ := fn.Unit.Module.TypeAt(typeAt)
		if _, isFunction := godwarf.ResolveTypedef(typ).(*godwarf.FuncType); !isFunction {
			return false
		}
		held, _ := s.Stacks.Memory.Word(closure + uint64(offset))
		target := s.functionOf(held)
		return target != nil && s.wantedIn(target) != nil
	})
}

// functionOf returns that of a closure, or nil if it has none that can be read.
func (p *Process) functionOf(closure uint64) *symbols.Func {
	if closure == 0 {
		return nil
	}
	entry, _ := p.Stacks.Memory.Word(closure)
	return p.Build.Table.FuncAt(entry)
}

// receives reports whether a call is one by which the runtime takes something from a channel.
func (b *Build) receives(call machine.Call) bool {
	callee := b.Machine.Callee(call)
	return callee != nil && (strings.HasPrefix(callee.Name, "runtime.chanrecv") || callee.Name == "runtime.selectgo" || callee.Name == "runtime.selectnbrecv")
}

// mayBeginWanted is false for a goroutine's function that is known to be a library's.
func (s *search) mayBeginWanted(fn *symbols.Func) bool {
	return s.wantedIn(fn) != nil || fn.Wrapper && slices.ContainsFunc(s.Build.Machine.Outline(fn).Calls, func(call machine.Call) bool {
		callee := s.Build.Machine.Callee(call)
		return call.Target == 0 || !isOpaque(callee) && callee != fn && s.mayBeginWanted(callee)
	})
}

// leaveFor drops the goroutine that starts another, and plans for the first line of that.
func (l *Leg) leaveFor(parent *Goroutine, fn *symbols.Func, closure uint64, libraries bool) {
	l.reset(l.goroutine)
	l.waiter, l.plan.Mark = waiter{}, token.Goroutine{}
	l.onBirth(parent, fn, closure, func(child *Goroutine) {
		l.reset(child.name())
		l.search = l.newSearch(libraries)
		l.search.follow(fn, true)
		l.watchPanics()
		l.planEnd(child, len(child.Frames))
	})
}

// onBirth watches for a new goroutine's first instruction. It is known by its parent and its closure.
func (l *Leg) onBirth(parent *Goroutine, fn *symbols.Func, closure uint64, born func(*Goroutine)) {
	id, parentField := uint64(parent.Owner.ID), l.Build.layout.G.Parent
	isChild := func() *cond.Expr {
		return cond.And(cond.Equal(goroutineField(parentField), cond.Const(id)), cond.Equal(cond.Reg(machine.Closure), cond.Const(l.ToProcess(closure))))
	}
	var w *watch
	l.unborn++
	w = l.add(watch{pc: l.Build.afterStackCheck(fn), ofAnyone: true, filter: isChild, hit: func(g *Goroutine) (hostapi.Progress, error) {
		starter, err := l.Stacks.Memory.Word(g.Owner.Addr + parentField)
		if starter == id && g.Position.Regs.General[machine.Closure] == closure && callerOf(g.Frames, 0) == len(g.Frames)-1 {
			l.unborn--
			l.remove(w)
			born(g)
		}
		return hostapi.Going, err
	}})
}

// afterStackCheck returns the first address at which a function can have a trap.
func (b *Build) afterStackCheck(compiled *symbols.Func) uint64 {
	if fn := b.Function(compiled); fn != nil {
		return fn.Code[fn.AfterStackCheck()].PC
	}
	return compiled.Entry
}

// watchSwitch plans for a switch to the other side of a coroutine, as iter.Pull makes.
func (s *search) watchSwitch(pc uint64) {
	layout := s.Build.layout
	isNew := func() (isNew *cond.Expr) {
		for _, g := range s.goroutines {
			isNew = both(isNew, cond.Not(cond.Equal(wordAt(cond.Reg(machine.FirstArgument), layout.CoroutineG), cond.Const(g.Addr))))
		}
		return isNew
	}
	s.add(watch{pc: pc, filter: isNew, looksAhead: true, isWide: true, hit: func(g *Goroutine) (hostapi.Progress, error) {
		coroutine := g.Position.Regs.General[machine.FirstArgument]
		other, err := s.goroutineIn(coroutine + layout.CoroutineG)
		if err != nil || slices.Contains(s.goroutines, other.name()) {
			return hostapi.Going, nil //nolint:nilerr // it has ended, and the switch will panic
		}
		if s.goroutines = append(s.goroutines, other.name()); s.waiter.Leg != nil && s.waiter.goroutine == other.name() {
			s.planWaiter() // it goes on before this one ends
		}
		if slices.ContainsFunc(other.Frames, canTrap) {
			s.planFrames(other, false)
			return hostapi.Going, nil
		}
		closure, _ := s.Stacks.Memory.Word(coroutine + layout.CoroutineFunc) // it has yet to begin
		s.follow(s.functionOf(closure), true)
		return hostapi.Going, nil
	}})
}

// goroutineIn returns the goroutine whose g a word points to.
func (p *Process) goroutineIn(word uint64) (*Goroutine, error) {
	addr, err := p.Stacks.Memory.Word(word)
	if err != nil {
		return nil, err
	}
	g, err := p.Stacks.Goroutine(addr)
	if err != nil {
		return nil, err
	}
	return p.find(token.Goroutine{Addr: addr, ID: uint64(g.ID)})
}
