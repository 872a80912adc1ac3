package variables

import (
	"math"
	"slices"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// The optimiser merges stores to neighbouring bytes that come one after another, and puts the result on the first one's line.
// So the last store before a line may have done some of that line's work, or a later one's.

// An Access is an instruction that has run, and that reads or writes memory.
type Access struct {
	*machine.Instruction
	// IsLost says that the registers no longer give its address.
	IsLost bool
}

// A Merge is a store that may have been made early, in part.
type Merge struct {
	Access
	// IsLikely says that a line to come has too few stores. Otherwise it is a merge only if it spans several values.
	IsLikely bool
}

// Merged returns the last stores before an address, to the frame and outside it, if the source assigns to memory before the next call or branch.
func (f *Finder) Merged(pc uint64, stores func(file string) []history.Store) (merges []Merge) {
	fn := f.optimisedAt(pc)
	if fn == nil {
		return nil
	}
	goal := fn.code.Find(pc)
	merges = fn.lastStores(goal)
	if merges == nil {
		return nil
	}
	end := goal
	for next := goal; next >= 0; next = fn.straightOn(end) {
		end = next
	}
	loopsBack := len(fn.code[end].Next) == 1 && !fn.code[end].IsCall // by a jump that may be on any line
	var assigns, isLikely bool
	for _, call := range f.table.CallsAt(pc) {
		coming := history.Lines{First: call.Line, Last: math.MaxInt}
		if instance := fn.instances[call.Func.Offset]; instance != nil && fn.lineAt(instance, end) >= call.Line && !loopsBack {
			coming.Last = fn.lineAt(instance, end)
		}
		assigns = assigns || fn.anyStoring(call.Func, call.File, coming, stores, func(*symbols.Func, int, int) bool { return true })
		isLikely = isLikely || fn.hasDropped(call.Func, call.File, coming, stores)
	}
	for i := range merges {
		merges[i].IsLikely = isLikely
	}
	// What is left of a target would need the register that is lost.
	return slices.DeleteFunc(merges, func(m Merge) bool { return !assigns || m.IsLost && !isLikely })
}

// lastStores returns the last stores of several bytes before an instruction: one outside the frame, and one in it.
func (f *function) lastStores(goal int) (merges []Merge) {
	behind, _ := f.straightTo(goal)
	for _, isStore := range []func(*machine.Instruction) bool{
		func(in *machine.Instruction) bool { return in.Stores },
		func(in *machine.Instruction) bool {
			return f.isNearExposed(in.To) || in.To.Kind == machine.Slot && isConstant(in)
		},
	} {
		if i := slices.IndexFunc(behind, isStore); i >= 0 && behind[i].Width > 1 {
			merges = append(merges, Merge{Access: accessOf(behind[i], behind[:i])})
		}
	}
	return merges
}

func isConstant(in *machine.Instruction) bool { return in.IsFixed || in.From == zeroRegister }

// accessOf takes the instructions that may have run since one.
func accessOf(in *machine.Instruction, since []*machine.Instruction) Access {
	spoils := func(other *machine.Instruction) bool {
		return in.Operand.Base.Kind == machine.Register && other.Writes(in.Operand.Base, wordSize) ||
			in.Operand.Index.Kind == machine.Register && other.Writes(in.Operand.Index, wordSize)
	}
	return Access{in, spoils(in) || slices.ContainsFunc(since, spoils)}
}
