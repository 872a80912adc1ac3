package variables

import (
	"fmt"
	"slices"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// A variable may have a slot of its own, and yet be read from elsewhere. Up to the next call, the code has in hand what it
// last stored there or loaded, even if it is not optimised. An assignment to the slot is enough only if each line
// that reads the variable loads it. Failing that, it is enough to change the registers too, if nothing has used them yet.

// frameBytes is a slot, or a part of one.
type frameBytes struct {
	machine.Cell
	size int64
}

func (s frameBytes) isLoadedBy(in *machine.Instruction) bool {
	return in.Exposes == machine.Cell{} && slices.ContainsFunc([]machine.Cell{in.Loads, in.From}, func(c machine.Cell) bool {
		return c.Kind == machine.Slot && c.At < s.At+s.size && s.At < c.At+max(in.Size, 1)
	})
}

// isReadBy counts an instruction that takes its address.
func (s frameBytes) isReadBy(in *machine.Instruction) bool {
	return s.isLoadedBy(in) || touches(in, s.Cell, s.size) && !in.Writes(s.Cell, s.size)
}

// WithSpills returns a variable's pieces for an assignment. Unoptimised code stores each argument in its slot at once, but
// the DWARF gives only the register for a while longer.
func (f *Finder) WithSpills(frame Frame, v *Variable) []Piece {
	if x := f.listerOf(frame); x != nil {
		return x.withSpills(v)
	}
	return v.Pieces
}

func (x *lister) withSpills(v *Variable) []Piece {
	if x.goal < 0 || x.fn.isOptimised() || !v.Argument {
		return v.Pieces
	}
	pieces := slices.Clone(v.Pieces)
	for i, p := range pieces {
		if p.Cells[0].Kind != machine.Register {
			continue
		}
		if n := x.fn.number(p.Size(), x.fn.allSlots(nil)); n != nil && n.before(x.goal) != nil {
			state := n.before(x.goal)
			homes := slices.DeleteFunc(n.cellsOf(state[n.placeOf(p.Cells[0])], state), func(c machine.Cell) bool { return !c.IsHome() })
			if len(homes) > 0 {
				pieces[i].Cells = homes
			}
		}
	}
	return pieces
}

// slotsOf returns where in the frame an assignment goes.
func (x *lister) slotsOf(a Assignment) (slots []frameBytes) {
	for _, p := range x.withSpills(a.Variable) {
		start, end := max(p.Start, a.Start), min(p.End, a.End)
		if c := p.Cells[0]; c.Kind == machine.Slot && start < end {
			slots = append(slots, frameBytes{machine.Cell{Kind: machine.Slot, At: c.At + int64(start-p.Start)}, int64(end - start)})
		}
	}
	return slots
}

// obstacleInSlot is for a variable of unoptimised code that lull build has not pinned.
func (x *lister) obstacleInSlot(a Assignment) string {
	if line := x.lineWithItsConstant(a.Variable); line != 0 {
		return fmt.Sprintf("the compiler may have put its first value into line %d", line)
	}
	return ""
}

// lineWithItsConstant returns a later line that may not read a variable at all, or zero. If one is declared with a constant and never
// assigned again, every build puts that constant into the interfaces and the sizes that are made of it, however far ahead.
func (x *lister) lineWithItsConstant(v *Variable) int {
	if v.Source == nil || v.Argument && !x.Inlined() || v.Escaped || v.Source.Opaque || len(v.Source.Timelines) > 0 {
		return 0
	}
	// A declaration that only copies may copy a constant, or another such variable.
	isConstant := v.Source.Literal || !x.lineHas(v.Source.Ends, func(i int) bool {
		in := &x.fn.code[i]
		return in.IsCall || in.Operand != machine.Operand{} || !in.OnlyMoves && in.Global == 0
	})
	isInLoop := x.fn.isInLoop(x.goal)
	for _, r := range reads(v) {
		if isConstant && (r.Line() >= x.Line || isInLoop) && (r.Use() == history.Argument || r.Use() == history.Shared) {
			return r.Line()
		}
	}
	return 0
}

// lineWithItInHand returns a line ahead that reads a variable and may not load it, or zero.
func (x *lister) lineWithItInHand(a Assignment) int {
	if x.InCall || x.goal < 0 {
		return 0
	}
	slots, recent := x.slotsOf(a), x.fn.sinceLastCall(x.goal)
	if !slices.ContainsFunc(slots, func(s frameBytes) bool {
		// Only the optimiser lets one load serve twice.
		return slices.ContainsFunc(recent, func(in *machine.Instruction) bool {
			return in.Writes(s.Cell, s.size) || x.fn.isOptimised() && s.isLoadedBy(in)
		})
	}) {
		return 0
	}
	if a.Variable.Source == nil {
		return x.Line
	}
	last, loaded := x.Line, map[int]bool{}
	for work, seen := []int{x.goal}, map[int]bool{}; len(work) > 0; work = work[1:] {
		if i, in := work[0], &x.fn.code[work[0]]; !seen[i] && (!in.Joins || i == x.goal || x.fn.isOptimised()) {
			line := x.fn.lineAt(x.instance, i)
			seen[i], last = true, max(last, line)
			loaded[line] = loaded[line] || slices.ContainsFunc(slots, func(s frameBytes) bool { return s.isReadBy(in) })
			if !in.IsCall {
				work = append(work, in.Next...)
			}
		}
	}
	for _, r := range reads(a.Variable) {
		// A line further on may still be of this statement, and have no code of its own left to run.
		// But a statement of several lines may also load it under the number of an earlier one.
		loadsLater := false
		for line := last + 1; line <= r.Line() && !loadsLater; line++ {
			loadsLater = x.lineHas(line, func(i int) bool {
				in := &x.fn.code[i]
				return !slices.Contains(recent, in) && slices.ContainsFunc(slots, func(s frameBytes) bool { return s.isReadBy(in) })
			})
		}
		if x.Line <= r.Line() && !loaded[r.Line()] && !loadsLater {
			return r.Line()
		}
	}
	return 0
}

// obstacleInHand allows a line to take the variable from a register, if the compiler knows nothing of that value and has done nothing with it.
func (x *lister) obstacleInHand(a Assignment) string {
	line := x.lineWithItInHand(a)
	if line == 0 {
		return ""
	}
	recent := x.fn.sinceLastCall(x.goal)
	for _, s := range x.slotsOf(a) {
		for _, in := range recent {
			if isStore := in.Writes(s.Cell, s.size); (isStore || s.isLoadedBy(in)) && !x.movesFreshValue(in, isStore, recent) {
				return fmt.Sprintf("the compiler may have put its value into line %d already", line)
			}
		}
	}
	return ""
}

// movesFreshValue reports whether an instruction copies a word between a register and a slot, and all else since the last call has only copied it too.
func (x *lister) movesFreshValue(move *machine.Instruction, isStore bool, recent []*machine.Instruction) bool {
	if move.Width == 0 || move.Width > wordSize || move.From == (machine.Cell{}) {
		return false
	}
	n := x.fn.number(move.Width, x.fn.allSlots([]machine.Cell{move.From, move.To}))
	if n == nil || n.before(x.fn.code.Find(move.PC)) == nil {
		return false
	}
	value := n.before(x.fn.code.Find(move.PC))[n.placeOf(move.From)]
	if isStore && value.kind != entered && (value.kind != produced || !x.fn.code[value.at].IsCall && !x.fn.code[value.at].Operand.IsLoaded) {
		return false
	}
	return !slices.ContainsFunc(recent, func(in *machine.Instruction) bool {
		i := x.fn.code.Find(in.PC)
		storesEarly := in != move && in.To.Kind == machine.Slot && x.fn.lineAt(x.instance, i) >= x.Line
		return (!in.OnlyMoves || storesEarly) && n.reads(i, value)
	})
}

// HasOwnSlot reports false for a variable that is wherever the optimiser has put its latest value.
func (v *Variable) HasOwnSlot() bool { return v.home == inSlot || v.home == pinned }

// IsPinned reports whether lull build has given it a slot.
func (v *Variable) IsPinned() bool { return v.home == pinned }

// IsInHand reports whether an assignment must change the registers that equal the variable, as well as its slot.
func (f *Finder) IsInHand(frame Frame, a Assignment) bool {
	x := f.listerOf(frame)
	return x != nil && x.lineWithItInHand(a) != 0
}

// A RegisterCopy holds the same as some bytes of a frame.
type RegisterCopy struct {
	At, Size int64 // from the CFA
	Register machine.Cell
}

// RegisterCopies returns the registers that are sure to equal some of the slots between two offsets, and that the
// code may read. Even unoptimised code goes on using them in place of the slots. If IsInHand, that is all of them, since a call may take any as an argument.
func (f *Finder) RegisterCopies(compiled *symbols.Func, pc uint64, from, to int64, isInHand bool) (copies []RegisterCopy) {
	fn := f.function(compiled)
	if fn == nil || fn.code == nil {
		return nil
	}
	goal, seen := fn.code.Find(pc), map[[2]int64]bool{}
	for _, in := range fn.code {
		for _, c := range []machine.Cell{in.From, in.To} {
			if c.Kind != machine.Slot || seen[[2]int64{c.At, in.Size}] || in.Size == 0 || c.At < from || c.At+in.Size > to {
				continue
			}
			seen[[2]int64{c.At, in.Size}] = true
			n := fn.number(in.Size, []machine.Cell{c})
			if n == nil || n.before(goal) == nil {
				continue
			}
			state := n.before(goal)
			held := state[n.placeOf(c)]
			for _, other := range n.cellsOf(held, state)[1:] {
				// A register that was given the same number is no copy.
				if held.kind != fixed && (isInHand || fn.code.WillRead(other, goal)) {
					copies = append(copies, RegisterCopy{c.At, in.Size, other})
				}
			}
		}
	}
	return copies
}

// IsInLoop reports whether a frame may come to its place again.
func (f *Finder) IsInLoop(frame Frame) bool {
	x := f.listerOf(frame)
	return x == nil || x.goal < 0 || x.fn.isInLoop(x.goal)
}

// HasUsedSlots reports whether optimised code may have read or written its frame between two offsets since its last call.
func (f *Finder) HasUsedSlots(pc uint64, from, to int64) bool {
	fn, slots := f.optimisedAt(pc), frameBytes{machine.Cell{Kind: machine.Slot, At: from}, to - from}
	return fn != nil && slices.ContainsFunc(fn.sinceLastCall(fn.code.Find(pc)), func(in *machine.Instruction) bool {
		return slots.isLoadedBy(in) || in.Writes(slots.Cell, slots.size)
	})
}
