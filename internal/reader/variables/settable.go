package variables

import (
	"cmp"
	"fmt"
	"math/bits"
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
	case v.Source == nil && x.fn.isOptimised():
		return "only the source could show what the optimiser has done with it"
	case x.mayHaveBeenCaptured(v, f.program.Outline(x.Compiled).Closures):
		return "a function literal has a copy of it"
	case a.ChangesCode && x.mayBeDevirtualised(v):
		return "the compiler may have tied its calls to the value that it has"
	case v.home == inSlot:
		return cmp.Or(x.obstacleInSlot(a), x.obstacleInHand(a))
	}
	if v.Source.Index && isNumber(v.Type) || v.Source.Indexed && hasBounds(v.Type) {
		return "the optimised code may have checked its bounds or its type already"
	}
	words := splitWords(v.Declared, 0) // the rest is padding
	for _, p := range v.Pieces {
		if p.Overlaps(a.Span) && (words == nil || slices.ContainsFunc(words, p.Overlaps)) {
			if why := x.obstacleInValues(v, p); why != "" {
				return why
			}
		}
	}
	return ""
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
// may turn a method's call into an assertion and a direct call. Only the optimiser can hide that assertion.
func (x *lister) mayBeDevirtualised(v *Variable) bool {
	if v.Argument && !x.Inlined() {
		return false
	}
	_, isInterface := underlying(v.Type).(*godwarf.InterfaceType)
	return x.fn.isOptimised() || isInterface && slices.ContainsFunc(x.fn.code, func(in machine.Instruction) bool { return in.Callee == "runtime.panicdottypeI" })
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

// obstacleInValues takes one part of a variable that has no slot of its own.
func (x *lister) obstacleInValues(v *Variable, p Piece) string {
	if v.home == copied && len(p.Cells) == 1 || p.Size() > wordSize {
		return "it is not known where the code keeps it"
	}
	n := x.fn.number(p.Size(), x.fn.allSlots(p.Cells))
	if n == nil || n.before(x.goal) == nil {
		return "its function cannot be followed"
	}
	state := n.before(x.goal)
	value := state[n.placeOf(p.Cells[0])]
	since, isOwn := x.origin(v, p, value)
	if !isOwn {
		return "the optimiser has made it a constant, or may use its value for something else"
	}
	for _, c := range n.cellsOf(value, state) {
		if !slices.Contains(p.Cells, c) && (c.Kind == machine.Slot || !x.InCall) && x.fn.code.WillRead(c, x.goal) {
			return "the compiler keeps a copy of it that may be another variable's"
		}
	}
	isCompared, withConstant := value.kind == merged, false
	for i := range x.fn.code {
		if in := &x.fn.code[i]; in.Reached && in.Width == 0 && !in.IsCall && n.precedes(i, x.goal) && n.reads(i, value) {
			withConstant = withConstant || bits.OnesCount64(in.Uses) == 1
			if isCompared = true; !in.SetsFlags {
				return "the optimised code has worked something out from it, and may use that again"
			}
		}
	}
	isInLoop := x.fn.isInLoop(x.goal)
	compares := func(line int, hasRun bool) bool {
		return x.lineHas(line, func(i int) bool {
			return x.fn.code[i].SetsFlags && n.reads(i, value) && (!hasRun || n.precedes(i, x.goal))
		})
	}
	for _, r := range reads(v) {
		switch line, use := r.Line(), r.Use(); {
		case use == history.Compared && isCompared && line >= x.Line && !compares(line, false):
			return fmt.Sprintf("the optimiser may have settled the comparison on line %d", line)
		case isCompared && hasRange(v.Type) && (line >= x.Line || isInLoop) && x.mayUseRange(r, n, value, withConstant):
			return fmt.Sprintf("the optimiser may have built line %d on what a comparison has proved of it", line)
		case !x.hasRun(line, since):
		case use == history.Operand && line == v.Source.Declared && value.kind == merged: // the end of a for statement's turn, which is yet to come
		case use == history.Argument && x.callsOutOfLine(line), use == history.Compared && compares(line, true):
		default:
			return fmt.Sprintf("the compiler may keep what line %d made of it in the same place, or work it out later", line)
		}
	}
	return ""
}

// mayUseRange reports false if a line's code only adds to a value, compares it or passes it on, which it does the same
// way in any range. But a value that was compared with a constant may have become that constant.
func (x *lister) mayUseRange(r history.Read, n *numbering, value datum, withConstant bool) bool {
	has := func(test func(*machine.Instruction) bool) bool {
		return x.lineHas(r.Line(), func(i int) bool { return test(&x.fn.code[i]) && n.reads(i, value) })
	}
	switch {
	case x.lineHas(r.Line(), func(i int) bool {
		in := &x.fn.code[i]
		return !in.Adds && !in.OnlyMoves && !in.Operand.IsLoaded && !in.SetsFlags && !in.IsLandmark()
	}):
		return true
	case r.Use() == history.Operand:
		return !has(func(in *machine.Instruction) bool { return in.Adds })
	case r.Use() == history.Compared:
		return !has(func(in *machine.Instruction) bool { return in.SetsFlags })
	}
	return withConstant || r.Use() != history.Argument
}

// origin returns the first line of the assignment that the frame sees, and whether only this variable was given its value.
// A constant, or the result of an operator, may also stand for any equal expression.
func (x *lister) origin(v *Variable, p Piece, value datum) (first int, isOwn bool) {
	version := history.Version{Lines: history.Lines{First: v.Source.Declared, Last: v.Source.Ends}, Kind: history.Called}
	if v.Argument {
		version.Kind = history.Passed
	}
	line, known := timelineOf(v.Source, v.Type, p.Span)
	if line != nil {
		index := line.VersionAt(x.Line, x.InCall)
		if known = index != history.NoVersion; known {
			version = line.Versions[index]
		}
	}
	switch {
	case !known:
	case value.kind == entered:
		isOwn = version.Kind == history.Passed && !x.Inlined()
	case value.kind == merged:
		isOwn = !version.IsAssignment()
	case value.kind == produced:
		isOwn = version.Kind == history.Called && x.fn.code[value.at].IsCall && version.Contain(x.fn.lineAt(x.instance, int(value.at)))
	}
	return version.First, isOwn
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

// precedes reports whether an instruction may come before another within one turn of each loop.
func (n *numbering) precedes(i, j int) bool {
	return n.Rank[n.Of[i]] < n.Rank[n.Of[j]] || n.Of[i] == n.Of[j] && i < j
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

// callsOutOfLine reports whether a line makes a call, and has none that is inlined.
func (x *lister) callsOutOfLine(line int) bool {
	return x.lineHas(line, func(i int) bool { return x.fn.code[i].IsCall }) &&
		!slices.ContainsFunc(x.Compiled.Inlines(), func(fn *symbols.Func) bool { return fn.Inlined.Into == x.Func && fn.Inlined.Line == line })
}

func isNumber(typ godwarf.Type) bool {
	switch underlying(typ).(type) {
	case *godwarf.IntType, *godwarf.UintType:
		return true
	}
	return false
}

// hasRange reports false for a type of which a comparison proves nothing but another comparison.
func hasRange(typ godwarf.Type) bool {
	switch underlying(typ).(type) {
	case *godwarf.PtrType, *godwarf.MapType, *godwarf.ChanType, *godwarf.FuncType, *godwarf.InterfaceType, *godwarf.FloatType:
		return false
	}
	return true
}

func hasBounds(typ godwarf.Type) bool {
	switch underlying(typ).(type) {
	case *godwarf.PtrType, *godwarf.MapType:
		return false
	}
	return !isNumber(typ)
}

// zeroRegister is one that Go keeps so.
var zeroRegister = machine.Cell{Kind: machine.Register, At: regnum.AMD64_XMM0 + 15}
