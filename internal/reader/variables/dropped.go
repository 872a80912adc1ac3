package variables

import (
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token/abi"
)

// The optimiser drops a store if another to the same place follows with no call or branch between, and
// merges stores to neighbouring bytes. In between, that memory never has the value that the source gives it.

// Overwriting returns the instructions from an address on, up to the next call or branch, if a store that should have been made
// by then may have been dropped. Whatever they store to may be out of date: outside the frame, and in it too if a line is short of a store.
func (f *Finder) Overwriting(pc uint64, stores func(file string) []history.Store) (ahead []*machine.Instruction, inFrame bool) {
	fn := f.optimisedAt(pc)
	if fn == nil {
		return nil, false
	}
	goal := fn.code.Find(pc)
	ahead = fn.straightFrom(goal)
	if !slices.ContainsFunc(ahead, func(in *machine.Instruction) bool { return in.Stores || in.To.Kind == machine.Slot }) {
		return nil, false
	}
	behind, before := fn.straightTo(goal)
	mayBeShort := false
	for _, call := range f.table.CallsAt(pc) {
		since := history.Lines{Last: call.Line - 1}
		if instance := fn.instances[call.Func.Offset]; before >= 0 && instance != nil {
			since.First = fn.lineAt(instance, before)
			for _, in := range behind { // where paths join, the last move of one may bear any line
				if line := fn.lineAt(instance, fn.code.Find(in.PC)); line != 0 && !fn.code[before].IsLandmark() {
					since.First = min(since.First, line)
				}
			}
		}
		if fn.hasDropped(call.Func, call.File, since, stores) {
			return ahead, true
		}
		// A count cannot show that a line has lost a part of a string or a struct. Only lull build keeps every store, and not in loops.
		mayBeShort = mayBeShort || fn.anyStoring(call.Func, call.File, since, stores, func(owner *symbols.Func, _, _ int) bool {
			return !fn.isKept(owner) || fn.isInLoop(goal)
		})
	}
	if mayBeShort && slices.ContainsFunc(ahead, func(in *machine.Instruction) bool { return in.Stores }) {
		return ahead, false
	}
	return nil, false
}

// Unsettled returns the instructions whose stores the optimiser was free to rearrange around an address: all up to the next call
// or branch, and the last store before. Only inference says that this memory is as the source has it. In kept code
// there are only the stores to the frame that earlier lines have yet to make. A variable is read with those in mind, but a pointer to it is not.
func (f *Finder) Unsettled(pc uint64) (ahead []*machine.Instruction, behind []Merge) {
	fn, calls := f.optimisedAt(pc), f.table.CallsAt(pc)
	if fn == nil || len(calls) == 0 {
		return nil, nil
	}
	goal := fn.code.Find(pc)
	if fn.isKept(calls[0].Func) {
		return slices.DeleteFunc(fn.straightFrom(goal), func(in *machine.Instruction) bool {
			return !fn.isNearExposed(in.To) || orderOf(f.table.CallsAt(in.PC), calls) >= 0
		}), nil
	}
	return fn.straightFrom(goal), slices.DeleteFunc(fn.lastStores(goal), func(m Merge) bool { return m.IsLost })
}

// IsKept reports whether lull build has kept the variables of a function, or of an inlined copy.
func (f *Finder) IsKept(instance *symbols.Func) bool {
	fn := f.function(instance.Compiled())
	return fn != nil && fn.isKept(instance)
}

// IsPrivate reports whether a cell is an argument's slot of which the optimised code at an address makes no pointer.
func (f *Finder) IsPrivate(pc uint64, c machine.Cell) bool {
	fn := f.optimisedAt(pc)
	return fn != nil && c.IsHome() && !fn.isExposed(c)
}

// optimisedAt returns nil unless an address is in optimised code that can be decoded.
func (f *Finder) optimisedAt(pc uint64) *function {
	if compiled := f.table.FuncAt(pc); compiled != nil && compiled.Unit.Optimised {
		if fn := f.function(compiled); fn != nil && fn.code != nil {
			return fn
		}
	}
	return nil
}

// hasDropped reports whether some lines of an instance, or a call that is inlined on them, assign to memory and have no store.
func (f *function) hasDropped(instance *symbols.Func, file string, lines history.Lines, stores func(string) []history.Store) bool {
	return f.anyStoring(instance, file, lines, stores, func(owner *symbols.Func, line, targets int) bool { return f.storesOn(owner, line) < targets })
}

// anyStoring reports whether one that assigns to memory passes a test, among some lines of an instance and the calls that are inlined on them.
func (f *function) anyStoring(instance *symbols.Func, file string, lines history.Lines, stores func(string) []history.Store,
	test func(owner *symbols.Func, line, targets int) bool,
) bool {
	first := instance.DeclLine()
	targets := map[int]int{} // by line
	hasLoopBody := len(f.allLoopBodies) > 0 || places.IsLoopBody(f.Func)
	for _, store := range stores(file) {
		if store[0] == first && lines.Contain(store[1]) && (hasLoopBody || !store.NeedsLoopBody()) {
			targets[store[1]]++
		}
	}
	for line, count := range targets {
		if test(instance, line, count) {
			return true
		}
	}
	return slices.ContainsFunc(f.Inlines(), func(inner *symbols.Func) bool {
		return inner.Inlined.Into == instance && lines.Contain(inner.Inlined.Line) && f.anyStoring(inner, inner.File(), history.Lines{Last: 1 << 30}, stores, test)
	})
}

func (f *function) isInLoop(i int) bool {
	return f.code.Reach(f.code[i].Next, func(int) bool { return false })[i]
}

func (f *function) isKept(instance *symbols.Func) bool {
	tree := f.instances[instance.Offset]
	return tree != nil && slices.ContainsFunc(declarations(tree), func(entry *godwarf.Tree) bool {
		name, _ := declaredAs(entry)
		return abi.IsAdded(name) && !abi.IsLoopRecord(name)
	})
}

// storesOn counts those of an instance's own line, and the calls in which the runtime makes one.
func (f *function) storesOn(instance *symbols.Func, line int) (count int) {
	isKept := f.isKept(instance)
	for i := range f.code {
		if in := &f.code[i]; in.Stores || in.To.Kind == machine.Slot || strings.HasPrefix(in.Callee, "runtime.") && !in.IsCheck {
			if calls := f.table.CallsAt(in.PC); len(calls) > 0 && calls[0].Func == instance && calls[0].Line == line && (in.To.Kind != machine.Slot || isKept || f.isNearExposed(in.To)) {
				count++
			}
		}
	}
	return count
}

// isNearExposed reports whether a slot is near an address that the code takes. In code that is not kept, any other is only for spills.
func (f *function) isNearExposed(c machine.Cell) bool {
	const near = 64
	return c.Kind == machine.Slot && slices.ContainsFunc(f.code[1:], func(in machine.Instruction) bool {
		return in.Exposes.Kind == machine.Slot && in.Exposes.At <= c.At && c.At < in.Exposes.At+near
	})
}

// straightFrom returns the instructions from one on, up to the next call or branch.
func (f *function) straightFrom(first int) (ahead []*machine.Instruction) {
	for i := first; i >= 0; i = f.straightOn(i) {
		ahead = append(ahead, &f.code[i])
	}
	return ahead
}

// straightOn returns the instruction after one, or -1 at a call or a branch. It goes round the write barrier.
func (f *function) straightOn(i int) int {
	in := &f.code[i]
	next := slices.DeleteFunc(slices.Clone(in.Next), func(to int) bool { return len(in.Next) > 1 && f.isBarrier(f.blocks.Of[to]) })
	if in.IsCall || len(next) != 1 || f.blocks.LoopsBack(f.blocks.Of[i], f.blocks.Of[next[0]]) && next[0] != i+1 {
		return -1
	}
	return next[0]
}

func (f *function) isBarrier(block int) bool {
	return slices.ContainsFunc(f.code[f.blocks.Firsts[block]:f.blocks.Last(block)+1], func(in machine.Instruction) bool { return in.IsBarrier })
}

// straightTo returns the code that runs straight to an instruction, the latest first, and the call or the branch before that.
func (f *function) straightTo(goal int) (behind []*machine.Instruction, landmark int) {
	for block, i := f.blocks.Of[goal], goal-1; ; i-- {
		if i < f.blocks.Firsts[block] {
			from := slices.DeleteFunc(slices.Clone(f.blocks.Previous[block]), f.isBarrier)
			if len(from) == 0 || f.blocks.LoopsBack(from[len(from)-1], block) {
				return behind, i + 1
			}
			block = from[len(from)-1]
			if i = f.blocks.Last(block); len(from) > 1 {
				return behind, i
			}
		}
		if f.straightOn(i) < 0 {
			return behind, i
		}
		behind = append(behind, &f.code[i])
	}
}
