package variables

import (
	"cmp"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
)

// The compiler assumes that only the program changes a variable. It copies the value into
// literals, gives one place to variables that are equal, and reuses what it has worked out.
// So a variable is set only if all of its later uses are sure to read the cells that are written.
// In optimised code that is one which lull build has pinned, or an argument that has just come in.

// An Assignment is one to some bytes of a variable that is in its frame.
type Assignment struct {
	Variable *Variable
	Span     // of offsets in the variable
	// ChangesCode says that it gives an interface another type, or a variable another function.
	ChangesCode bool
}

// Obstacle says what the compiler has done that an assignment cannot undo, or returns "".
func (f *Finder) Obstacle(frame Frame, a Assignment) string {
	x, v := f.listerOf(frame), a.Variable
	switch {
	case v.home == pinned && x != nil:
		return x.obstacleInHand(a)
	case v.Captured:
		return "this function literal has only a copy of it"
	case x == nil || x.goal < 0:
		return "its function cannot be decoded"
	case v.Argument && x.fn.isEntering(query{instance: x.instance, entry: v.entry, pc: x.At, line: x.Line}):
		return "" // it is as if the caller had passed the new value
	case x.fn.isOptimised():
		return "lull has only a copy of it, and the optimised code keeps it elsewhere"
	case x.mayHaveBeenCaptured(v, f.program.Outline(x.Compiled).Closures):
		return "a function literal has a copy of it"
	case a.ChangesCode && x.mayBeDevirtualised(v):
		return "the compiler may have tied its calls to the value that it has"
	}
	return cmp.Or(x.obstacleInSlot(a), x.obstacleInHand(a))
}

func reads(v *Variable) []history.Read {
	if v.Source == nil {
		return nil
	}
	return v.Source.Reads
}

// hasRun reports whether a line's code may have run since one before it.
func (x *lister) hasRun(line, since int) bool {
	return since <= line && line < x.Line || line == x.Line && x.isCalling()
}

// mayHaveBeenCaptured takes the literals that the function makes, among which are the bodies of its range-over-func loops.
func (x *lister) mayHaveBeenCaptured(v *Variable, made []*symbols.Func) bool {
	if v.Source == nil {
		return len(made) > 0
	}
	isInLoop := x.fn.isInLoop(x.goal)
	return !v.Source.Opaque && slices.ContainsFunc(reads(v), func(r history.Read) bool {
		if r.Use() == history.Captured {
			return isInLoop || x.hasRun(r.Line(), 0)
		}
		return slices.ContainsFunc(made, func(body *symbols.Func) bool {
			first := body.DeclLine()
			return places.IsLoopBody(body) && v.Source.Declared < first && first <= r.Line() && first <= x.Line
		})
	})
}

// mayBeDevirtualised reports false for an argument, of which the compiler knows only the type. Elsewhere it
// may turn a method's call into an assertion and a direct call.
func (x *lister) mayBeDevirtualised(v *Variable) bool {
	if v.Argument && !x.Inlined() {
		return false
	}
	_, isInterface := underlying(v.Type).(*godwarf.InterfaceType)
	return isInterface && slices.ContainsFunc(x.fn.code, func(in machine.Instruction) bool { return in.Callee == "runtime.panicdottypeI" })
}

// sinceLastCall returns the instructions that may have run since one, the latest first.
func (f *function) sinceLastCall(goal int) (recent []*machine.Instruction) {
	type stretch struct{ block, end int }
	seen := map[int]bool{}
	for work := []stretch{{f.blocks.Of[goal], goal}}; len(work) > 0; work = work[1:] {
		block, i := work[0].block, work[0].end-1
		for ; i >= f.blocks.Firsts[block] && (!f.code[i].IsCall || f.code[i].IsBarrier); i-- {
			recent = append(recent, &f.code[i])
		}
		for _, from := range f.blocks.Previous[block] {
			if i < f.blocks.Firsts[block] && !seen[from] {
				seen[from], work = true, append(work, stretch{from, f.blocks.Last(from) + 1})
			}
		}
	}
	return recent
}

// allSlots lists some cells' slots, and all others that the code stores a register in.
func (f *function) allSlots(cells []machine.Cell) (slots []machine.Cell) {
	for i := range f.code {
		if in := &f.code[i]; in.From.Kind == machine.Register {
			cells = append(slices.Clip(cells), in.To)
		}
	}
	for _, c := range cells {
		if c.Kind == machine.Slot && !slices.Contains(slots, c) {
			slots = append(slots, c)
		}
	}
	return slots
}

// reads reports whether an instruction takes a value from a cell.
func (n *numbering) reads(i int, value datum) bool {
	in, state := &n.code[i], n.before(i)
	return state != nil && slices.ContainsFunc(n.cellsOf(value, state), func(c machine.Cell) bool {
		return in.Loads == c || c.Kind == machine.Register && in.Uses>>c.At&1 != 0
	})
}

func (x *lister) lineHas(line int, wanted func(i int) bool) bool {
	for i := range x.fn.code {
		if x.fn.code[i].Reached && x.fn.lineAt(x.instance, i) == line && wanted(i) {
			return true
		}
	}
	return false
}

// zeroRegister is one that Go keeps so.
var zeroRegister = machine.Cell{Kind: machine.Register, At: regnum.AMD64_XMM0 + 15}
