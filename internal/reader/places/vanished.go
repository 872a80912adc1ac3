package places

import (
	"cmp"
	"debug/dwarf"
	"fmt"
	"go/token"
	"maps"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// An inlined call whose work is folded, shared or unused leaves no trace in the binary. So
// a function that only calculates takes a breakpoint only if each call that the source makes
// by its name is still there, inlined or not.

var generatedByTools = lazy.Regexp(`(^|/)(_cgo_\w+|_testmain)\.go$`)

// A callCheck follows the calls of a function in one module, and those of its callers that may have vanished with them.
type callCheck struct {
	Finder
	module *symbols.Module
	seen   map[seenFunction]bool
	// lost is the file of the use that lostCaller began with, while that follows its callers.
	lost string
	// followed has each caller with no code, by lost, its folder and its name.
	followed map[[3]string]bool
}

type seenFunction struct {
	lost   string
	origin dwarf.Offset
}

// mayHaveLost rules out a function that cannot have inlined the use which is being followed.
func (f callCheck) mayHaveLost(fn *symbols.Func) bool { return f.lost == "" || fn.Unit.HasSeen(f.lost) }

// checkCalls fails if calls of a site's function may have vanished.
func (f Finder) checkCalls(at Site) error {
	return callCheck{f, at.Func.Unit.Module, map[seenFunction]bool{}, "", map[[3]string]bool{}}.function(at.File, at.Func)
}

// isInVanishingLiteral reports whether a site is in an inlined literal or loop body that makes no call,
// and whose caller has another call by the same name, of which nothing is left.
func (f Finder) isInVanishingLiteral(at Site) bool {
	fn := f.Function(at.Func.Compiled())
	for instance := at.Func; instance.Inlined != nil; instance = instance.Inlined.Into {
		if !IsLiteral(instance) && !IsLoopBody(instance) ||
			slices.ContainsFunc(fn.copyOf(instance, "", wholeCopy).anchors, func(i int) bool { return lasts(&fn.Code[i]) }) {
			continue
		}
		from := instance.Inlined
		calls, _ := f.Calls(from.File)
		for _, namesakes := range calls.Calls {
			own := slices.IndexFunc(namesakes, func(call [2]int) bool { return call[0] == from.Line })
			if own >= 0 && slices.ContainsFunc(namesakes, func(call [2]int) bool {
				if call[1] != namesakes[own][1] {
					return false
				}
				found, _ := fn.countCalls(from.Into, call[0], "")
				return found.all == 0
			}) {
				return true
			}
		}
	}
	return false
}

// function takes any copy of one.
func (f callCheck) function(file string, instance *symbols.Func) (err error) {
	key := seenFunction{f.lost, instance.Origin}
	if f.seen[key] || !instance.Unit.Optimised || !f.mayVanish(instance) {
		return nil
	}
	f.seen[key] = true
	if IsLiteral(instance) {
		return f.bound(file, instance.DeclLine())
	}
	if wrapper := f.emptiedWrapper(instance.Name); wrapper != "" {
		return &inexactError{"has left no code for its call in " + wrapper}
	}
	base, inlined := symbols.BaseName(instance.Name), f.module.IsInlined(instance.Origin)
	isMethod, receiver := symbols.ReceiverName(instance.Compiled().Name) != "", strings.Trim(symbols.ReceiverName(instance.Name), "(*)")
	for _, other := range f.possibleUsers(file, base) {
		calls, known := f.Calls(other)
		if !known && (inlined || isMethod) && f.needsSource(other, file) {
			return errCallsUnknown
		}
		for _, call := range calls.Calls[base] {
			var callers []*symbols.Func
			if !inlined {
				callers = f.callersAt(other, call[0], instance.Name)
			}
			// In a literal or the body of a loop, the compiler may leave a call that it inlines elsewhere.
			if slices.ContainsFunc(callers, func(caller *symbols.Func) bool { return !IsLiteral(caller) && !IsLoopBody(caller) }) {
				return nil // so it cannot be inlined
			}
			if err == nil && len(callers) == 0 {
				err = f.call(other, call, base, calls)
			}
			if err != nil && inlined {
				return err
			}
		}
		if err == nil {
			err = f.values(other, file, receiver, base, calls)
		}
		if err != nil && inlined {
			return err
		}
	}
	return err
}

var errCallsUnknown = &inexactError{"only calculates, and its host lacks the source that would show whether all of its calls are still there"}

// possibleUsers returns the files that may call a name that one declares.
func (f callCheck) possibleUsers(file, name string) []string {
	return slices.DeleteFunc(slices.Clone(f.Table.Files()), func(other string) bool {
		return path.Ext(other) != ".go" || path.Dir(other) != path.Dir(file) && (!token.IsExported(name) || !f.mayUse(other, file))
	})
}

// needsSource reports whether a check of a file's function cannot do without the calls of one of its possibleUsers.
func (f callCheck) needsSource(user, file string) bool {
	return (path.Dir(user) == path.Dir(file) || !f.Libraries.Contains(user)) && !generatedByTools().MatchString(user)
}

// lostCaller takes a use whose function has no code on any line, and the error to give if that may have run. The binary
// does not show whether it is never called or has vanished wherever it is, so its own uses are looked for.
func (f callCheck) lostCaller(file string, line int, calls CallGraph, vanished error) error {
	declared, first, ok := calls.declarationAround(line)
	if !ok {
		return vanished
	}
	// Libraries have so much dead code that its names lead everywhere.
	if declared == "" || f.lost != "" && f.Libraries.Contains(file) {
		return nil
	}
	receiver, name, isMethod := strings.Cut(declared, ".")
	if !isMethod {
		receiver, name = "", declared
	}
	f.lost = cmp.Or(f.lost, file)
	if slices.ContainsFunc(f.Table.Funcs(), func(fn *symbols.Func) bool {
		return strings.Contains(fn.Name, name) && symbols.BaseName(fn.Name) == name && fn.Unit.Module == f.module && !fn.Wrapper && fn.DeclLine() == first
	}) {
		return vanished
	}
	key := [3]string{f.lost, path.Dir(file), declared}
	if f.followed[key] {
		return nil
	}
	f.followed[key] = true
	if f.emptiedWrapper(name) != "" {
		return vanished
	}
	for _, other := range f.possibleUsers(file, name) {
		if !f.module.MayInline(f.lost, other) {
			continue
		}
		calls, known := f.Calls(other)
		if !known && f.needsSource(other, file) {
			return errCallsUnknown
		}
		err := f.values(other, file, receiver, name, calls)
		for _, call := range calls.Calls[name] {
			if err == nil {
				err = f.call(other, call, name, calls)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// callersAt returns the functions with code on a line that call one of some name.
func (f callCheck) callersAt(file string, line int, name string) []*symbols.Func {
	return slices.DeleteFunc(f.functionsOn(f.module, file, line), func(caller *symbols.Func) bool {
		return !slices.ContainsFunc(f.Machine.Outline(caller).Calls, func(call machine.Call) bool {
			callee := f.Machine.Callee(call)
			return callee != nil && callee.Name == name
		})
	})
}

// emptiedWrapper names a wrapper that the compiler made for a method, and in which its call has vanished.
func (f callCheck) emptiedWrapper(method string) string {
	base, plain := symbols.BaseName(method), strings.NewReplacer("(*", "", ")", "", "-fm", "")
	for _, wrapper := range f.Table.Funcs() {
		if !wrapper.Wrapper || wrapper.Entry == 0 || wrapper.Unit.Module != f.module || !strings.HasSuffix(strings.TrimSuffix(wrapper.Name, "-fm"), "."+base) {
			continue
		}
		if wrapped := plain.Replace(wrapper.Name); wrapped != plain.Replace(method) && f.Table.Func(wrapped) != nil {
			continue
		}
		if f.mayHaveLost(wrapper) && len(wrapper.Inlines()) == 0 && !slices.ContainsFunc(f.Machine.Code(wrapper), func(in machine.Instruction) bool {
			return lasts(&in) || in.Transfer.IsTail && in.Callee == "" || symbols.BaseName(in.Callee) == base
		}) {
			return symbols.DisplayName(wrapper.Name)
		}
	}
	return ""
}

// mayUse rules out a library as a user of the program's own code, and the standard library as one of any other.
func (b *Build) mayUse(user, file string) bool {
	l := b.Libraries
	return !l.Contains(user) || l.Contains(file) && (!l.IsStandard(user) || l.IsStandard(file))
}

// call looks for a line's calls of a name, in each copy of the function that they are in.
func (f callCheck) call(file string, call [2]int, callee string, calls CallGraph) error {
	wanted := calls.count(call, callee)
	return f.use(file, call, calls, func(fn *Function, instance *symbols.Func) bool {
		// A call through an interface has no name, and counts if no other is missing.
		found, unnamed := fn.countCalls(instance, call[0], callee)
		return found.named >= wanted.named || found.named+unnamed >= wanted.named && found.all >= wanted.all
	})
}

// values looks for a user's uses as a value of a function that some file declares. Where the code neither
// makes that value nor calls the function, the compiler has inlined its calls, and nothing says how many.
func (f callCheck) values(user, file, receiver, name string, calls CallGraph) error {
	for _, owner := range slices.Sorted(maps.Keys(calls.Values[name])) {
		if owner != receiver && (receiver != "" || path.Dir(user) == path.Dir(file)) {
			continue
		}
		for _, value := range calls.Values[name][owner] {
			if err := f.use(user, value, calls, func(fn *Function, _ *symbols.Func) bool {
				return slices.ContainsFunc(fn.Code, func(in machine.Instruction) bool {
					made := f.Machine.FuncValue(&in)
					return made != nil && symbols.BaseName(made.Name) == name || in.Callee != "" && symbols.BaseName(in.Callee) == name
				})
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// bound looks for the uses of the variable that a literal is declared with. The literal may have code, for that variable, which never runs.
func (f callCheck) bound(file string, literal int) error {
	calls, _ := f.Calls(file)
	for _, use := range calls.Bound[literal] {
		if err := f.use(file, use, calls, func(fn *Function, instance *symbols.Func) bool {
			found, _ := fn.countCalls(instance, use[0], "")
			return found.all >= max(calls.count(use, "").all, 1)
		}); err != nil {
			return err
		}
	}
	return nil
}

// use fails unless it is there in each copy of its function.
func (f callCheck) use(file string, use [2]int, calls CallGraph, isThere func(*Function, *symbols.Func) bool) error {
	line, begins := use[0], use[1]
	vanished := &inexactError{fmt.Sprintf("has left no code for its call at %s:%d", path.Base(file), line)}
	holders := f.functionsOn(f.module, file, line)
	for on := cmp.Or(begins, line); on < line; on++ {
		for _, row := range f.module.RowsIn(file)[on] {
			if fn := f.Table.FuncAt(row.PC); fn != nil && !slices.Contains(holders, fn) {
				holders = append(holders, fn)
			}
		}
	}
	isGone := false // its function is a literal in one that has code, and has yet to be found itself
	if isOwner := func(fn *symbols.Func) bool { return fn.DeclLine() == begins }; begins != 0 && !slices.ContainsFunc(holders, isOwner) {
		for on, rows := range f.module.RowsIn(file) { // all that is left of it may be the closing brace
			if at := f.Table.CallsAt(rows[0].PC); on > line && len(at) > 0 && at[0].Func != nil {
				if isOwner(at[0].Func) {
					holders = append(holders, at[0].Func.Compiled())
				}
				isGone = isGone || 0 < at[0].Func.DeclLine() && at[0].Func.DeclLine() < begins && at[0].File == file && !at[0].Func.Wrapper && symbols.BaseName(at[0].Func.Name) != "init"
			}
		}
	}
	if begins == 0 && len(holders) == 0 { // the value of a global, which the compiler has worked out itself
		return vanished
	}
	hasCode := begins == 0
	for _, compiled := range holders {
		fn := f.Function(compiled)
		if fn == nil {
			return errUndecoded
		}
		for _, instance := range append([]*symbols.Func{compiled}, compiled.Inlines()...) {
			if begins == 0 && instance != compiled || begins != 0 && (instance.Wrapper || instance.DeclLine() != begins || cmp.Or(instance.File(), file) != file) {
				continue
			}
			isGone, hasCode = false, true
			if f.mayHaveLost(compiled) && !isThere(fn, instance) {
				return vanished
			}
			if err := f.function(file, instance); err != nil {
				return err
			}
		}
	}
	if isGone {
		return vanished
	} else if !hasCode {
		return f.lostCaller(file, line, calls, vanished)
	}
	return nil
}

// A callCount counts the calls on a line, and those of them that are of some name.
type callCount struct{ all, named int }

func (t *callCount) add(named bool) {
	if t.all++; named {
		t.named++
	}
}

// mayVanish reports whether a function could be inlined with no trace.
func (f callCheck) mayVanish(instance *symbols.Func) bool {
	fn := f.Function(instance.Compiled())
	if fn == nil || IsLoopBody(instance) {
		return false
	}
	c := fn.copyOf(instance, "", wholeCopy)
	if f.alwaysCalls(fn, instance, c) {
		return false
	}
	isKept := func(in machine.Instruction) bool { return lasts(&in) || in.Callee == "runtime.memmove" } // which leaves its stores, if not itself
	// One that is inlined nowhere may have vanished everywhere, and be kept only as a value or for an interface.
	return f.module.IsInlined(instance.Origin) || !slices.ContainsFunc(c.Code, isKept) && !slices.ContainsFunc(c.flow.Order, c.flow.StartsLoop)
}

// alwaysCalls reports whether each run of a line, or of a whole function, makes a call that the optimiser keeps. One copy's
// code does not show that, as a constant argument may have settled a test there. So the source must agree.
func (f Finder) alwaysCalls(fn *Function, instance *symbols.Func, c lineCopy) bool {
	return slices.ContainsFunc(c.anchors, func(i int) bool {
		if !lasts(&c.Code[i]) || c.Code[i].Callee == "" && c.line != wholeCopy { // another copy may know the callee, and inline it to nothing
			return false
		}
		for _, call := range fn.CallsAt(i) {
			source, isOwnLine := f.Source(call.File), call.Func == instance && c.line != wholeCopy
			switch {
			case slices.Contains(source.Skippable, call.Line):
				return false
			case call.Func != instance && (IsLiteral(call.Func) || IsLoopBody(call.Func)): // another copy may be given another
				return false
			case isOwnLine:
			case source.IsMissing:
				if inner := fn.copyOf(call.Func, "", wholeCopy); slices.ContainsFunc(inner.anchors[:max(slices.Index(inner.anchors, i), 0)], inner.forks) {
					return false
				}
			case !source.runsWithHead(call.Func.DeclLine(), call.Line):
				return false
			}
			if call.Func == instance {
				break
			}
		}
		return true
	})
}

// countCalls counts the calls that an instance makes on a line, inlined or not.
func (f *Function) countCalls(instance *symbols.Func, line int, callee string) (found callCount, unnamed int) {
	within := map[*symbols.Func]bool{instance: true}
	for _, inlined := range f.Inlines() {
		switch {
		case !within[inlined.Inlined.Into]:
		case inlined.Inlined.Line == line:
			found.add(symbols.BaseName(inlined.Name) == callee)
		default: // it may lead to the body of a range-over-func loop
			within[inlined] = true
		}
	}
	for i, at := range f.innermost {
		if at.Line != line || at.Func != instance && !IsLoopBody(at.Func) { // an inlined call's own calls are not the line's
			continue
		}
		if in := &f.Code[i]; (lasts(in) || in.Callee != "" && symbols.BaseName(in.Callee) == callee) && f.lineIn(instance, "", i) == line {
			if found.add(symbols.BaseName(in.Callee) == callee); in.Callee == "" {
				unnamed++
			}
		}
	}
	return found, unnamed
}
