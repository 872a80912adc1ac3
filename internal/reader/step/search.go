package step

import (
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
)

// A search follows calls through whatever lies between, up to the first code that it wants.
//
// A large program has far too many functions for each to get a trap. But where a direct call leads can be
// read, so only a call through a register needs one, and it fires only for a target that is new.
type search struct {
	*Leg
	wants func(symbols.Call) bool
	// inLibraries says that it may want a library's code.
	inLibraries bool
	// skips, if it is set, says that a function cannot lead to what is wanted.
	skips func(*symbols.Func) bool

	followed map[*symbols.Func]bool
	watched  map[uint64]bool // calls, by address
}

// newSearch returns one for the program's own code or, with libraries, for any.
func (l *Leg) newSearch(libraries bool) *search {
	s := &search{Leg: l, inLibraries: libraries, followed: map[*symbols.Func]bool{}, watched: map[uint64]bool{}}
	s.wants = func(call symbols.Call) bool {
		return l.isOwn(call) || libraries && canEndIn(call) && !isHook(call.File) && !l.scope.servers[call.Func]
	}
	return s
}

// isHook reports whether a library's file is one that lull build has added.
func isHook(file string) bool { return strings.HasPrefix(path.Base(file), "lull_") }

// follow plans for a function that may be called. Unless that is likely, a large one gets only a trap at its entry.
func (s *search) follow(fn *symbols.Func, likely bool) {
	if isOpaque(fn) || s.followed[fn] || s.skips != nil && s.skips(fn) {
		return
	}
	if _, wasEntered := s.Build.entered.Load(fn); !likely && (!wasEntered || !s.hasRoom()) && !s.Build.isSmall(fn) {
		s.onEntry(fn, watch{isWide: true, hit: func(*Goroutine) (hostapi.Progress, error) {
			s.Build.entered.Store(fn, true)
			s.follow(fn, true)
			return hostapi.Going, nil
		}})
		return
	}
	s.followed[fn] = true
	delete(s.entering, fn)
	if wanted := s.wantedIn(fn); wanted != nil {
		(&scan{Leg: s.Leg, fn: wanted}).run(0, false)
	} else {
		s.watchCalls(fn)
	}
}

// hasRoom reports whether the leg has few enough traps to take on some that it may not need.
func (s *search) hasRoom() bool {
	const most = 128
	return len(s.at)+len(s.entering) < most
}

func (s *search) watchCalls(fn *symbols.Func) {
	for _, call := range s.Build.Machine.Outline(fn).Calls {
		s.watchCall(call, symbols.Call{}, fn.Wrapper)
	}
}

// wantedIn returns nil unless a compiled function has some code that is wanted.
func (s *search) wantedIn(fn *symbols.Func) *places.Function {
	if !s.inLibraries && !s.Build.mayHoldOwn(fn) {
		return nil
	}
	for _, instance := range append([]*symbols.Func{fn}, fn.Inlines()...) {
		if s.wants(symbols.Call{Func: instance, File: instance.File(), Line: 1}) {
			return s.Build.Function(fn)
		}
	}
	return nil
}

// mayHoldOwn is false for most of the libraries' functions. Only the program's own packages can have its code inlined.
func (b *Build) mayHoldOwn(fn *symbols.Func) bool {
	if b.Libraries.OwnsPackage(fn.Unit.Path) {
		return true
	}
	file, _ := b.Table.LineAt(fn.Entry)
	return fn.Wrapper || !b.Libraries.Contains(file)
}

// isSmall reports whether a function leads by direct calls to few others. Those are cheaper to follow at once than one by one.
func (b *Build) isSmall(fn *symbols.Func) bool {
	const most = 24
	return b.small.Get(fn, func() bool {
		reached := []*symbols.Func{fn}
		for i := 0; i < len(reached) && len(reached) <= most; i++ {
			for _, call := range b.Machine.Outline(reached[i]).Calls {
				if callee := b.Machine.Callee(call); !isOpaque(callee) && !slices.Contains(reached, callee) {
					reached = append(reached, callee)
				}
			}
		}
		return len(reached) <= most
	})
}

// watchCall plans for a call that may be made. The caller is zero if it is known not to be wanted.
func (s *search) watchCall(call machine.Call, caller symbols.Call, likely bool) {
	if s.watched[call.PC] {
		return
	}
	s.watched[call.PC] = true
	callee, isWide := s.Build.Machine.Callee(call), !s.wants(caller)
	if call.Target == 0 {
		s.watchTargets(call.PC, call.Through, false, isWide)
		return
	}
	if !isOpaque(callee) || callee == nil {
		s.follow(callee, likely && (!isWide || caller.Func == nil || callee.Wrapper))
		return
	}
	// These are the ways in which the runtime passes control on.
	switch callee.Name {
	case deferReturn:
		s.watchCalls(callee)
	case "runtime.reflectcall":
		s.watchTargets(call.PC, machine.SecondArgument, true, isWide)
	case "runtime.cgocall":
		for _, exported := range s.Build.ownFunctions("_cgoexp_") {
			s.follow(exported, true)
			for _, call := range s.Build.Machine.Outline(exported).Calls { // a goroutine that is in C is as good as parked
				s.follow(s.Build.Machine.Callee(call), true)
			}
		}
	case "runtime.newproc":
		s.watchGo(call.PC, !isWide)
	case "runtime.coroswitch":
		s.watchSwitch(call.PC)
	}
}

// maxTargets bounds those that one call's condition leaves out.
const maxTargets = 64

// watchTargets follows wherever a call turns out to lead. A register has the target, or a closure that begins with it.
func (s *search) watchTargets(pc uint64, through cond.Register, isClosure, isWide bool) {
	var known []uint64
	filter := func() (isNew *cond.Expr) {
		target := cond.Reg(through)
		if isClosure {
			target = wordAt(target, 0)
		}
		for _, addr := range known[max(0, len(known)-maxTargets):] {
			isNew = both(isNew, cond.Not(cond.Equal(target, cond.Const(s.ToProcess(addr)))))
		}
		return isNew
	}
	s.add(watch{pc: pc, filter: filter, looksAhead: true, isWide: isWide, hit: func(g *Goroutine) (hostapi.Progress, error) {
		target := g.Position.Regs.General[through]
		if isClosure {
			target, _ = s.Stacks.Memory.Word(target) // if that cannot be read, the call will panic
		}
		if !slices.Contains(known, target) {
			known = append(known, target)
			s.Build.lastTargets.Store(pc, target)
			s.follow(s.Build.Table.FuncAt(target), true)
		}
		return hostapi.Going, nil
	}})
	if last, ok := s.Build.lastTargets.Load(pc); ok && s.hasRoom() {
		known = append(known, last.(uint64))
		s.follow(s.Build.Table.FuncAt(known[0]), true)
	}
}

// ownFunctions returns those of the program's own packages that the toolchain names with a prefix.
func (b *Build) ownFunctions(prefix string) []*symbols.Func {
	return b.prefixed.Get(prefix, func() (found []*symbols.Func) {
		for _, unit := range b.Table.Units() {
			if !unit.IsGo || !b.Libraries.OwnsPackage(unit.Path) {
				continue
			}
			for _, fn := range unit.Funcs() {
				if _, name, _ := strings.Cut(fn.Name[strings.LastIndex(fn.Name, "/")+1:], "."); strings.HasPrefix(fn.Name, prefix) || strings.HasPrefix(name, prefix) {
					found = append(found, fn)
				}
			}
		}
		return found
	})
}
