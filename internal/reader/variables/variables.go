// Package variables says which variables a frame has, and where each one is. It reads no process:
// the answer depends only on the build and the address.
//
// A place is known if it is a slot which lull build has kept (kept.go), is given by the DWARF of unoptimised code, or is where
// an argument has just come in. Any other is inferred: a value of the machine code is tied to the assignment which
// the line sees (locate.go). Such inference has no last bug, so add no rule to it. Have lull build keep the variable.
package variables

import (
	"debug/dwarf"
	"go/token"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token/abi"
)

const wordSize = 8

// DictionaryName is that of the variable which has the types of a call of generic code.
const DictionaryName = ".dict"

// A Variable is a local one, and where it is.
type Variable struct {
	Name string
	// Type is nil if only the source has the variable. In generic code it is a shape.
	Type godwarf.Type
	// Declared is the type of what the Pieces hold.
	Declared godwarf.Type
	Line     int
	// Depth counts the blocks around it. It is 1 for those of the function's own.
	Depth    int
	Argument bool
	// Captured says that it is of a function around this one.
	Captured bool
	// Escaped says that the Pieces are those of a pointer to it.
	Escaped bool
	// Pending says that its declaration may not be done.
	Pending bool
	Pieces  []Piece
	// Inferred says that the Pieces rest on assumptions about the optimiser, and may be wrong.
	Inferred bool
	// PointerType, if it is not zero, is a slot that has the runtime's type of a pointer to it. Only generic code has one.
	PointerType machine.Cell
	// InClosure, if not zero, is its offset in the closure of a function that has only just been entered.
	InClosure int64
	// Source is nil if that is not to be had.
	Source *history.Variable

	home  home
	entry *godwarf.Tree // nil if the DWARF does not have it
}

// A home is how the code holds a variable.
type home int

const (
	inValues home = iota // wherever the optimiser has put each of its values
	inSlot               // in one slot, for all of its life
	pinned               // likewise, and lull build has made the compiler load it afresh after each assignment
	copied               // as for inValues, and lull build's copy says which is its value now
)

// IsInSource reports false for what the compiler or lull build has added.
func (v *Variable) IsInSource() bool {
	return token.IsIdentifier(v.Name) && v.Name != "_" && !abi.IsAdded(v.Name)
}

// Found reports whether any of it can be read.
func (v *Variable) Found() bool {
	return v.Type != nil && (v.InClosure != 0 || len(v.Pieces) > 0 || v.Type.Size() == 0)
}

// A Frame is one call, and what is known of its file.
type Frame struct {
	stack.Frame
	// InCall says that it has lost its registers.
	InCall bool
	// Sources is nil if that is not to be had.
	Sources history.File
}

// A Finder serves one build. It is safe for concurrent use, and what it returns must not be changed.
type Finder struct {
	table     *symbols.Table
	program   *machine.Program
	functions memo.Map[*symbols.Func, *function]
	lists     memo.Map[listKey, []Variable]
	captured  memo.Map[capturedKey, *godwarf.ParametricType]
}

type listKey struct {
	pc                uint64
	line              int
	instance          dwarf.Offset
	inCall, hasSource bool
}

// NewFinder does no work yet.
func NewFinder(table *symbols.Table, program *machine.Program) *Finder {
	f := &Finder{table: table, program: program}
	f.functions.Limit, f.lists.Limit, f.captured.Limit = 512, 4096, 4096
	return f
}

// In returns a frame's variables, outermost first. They include the dictionary and lull build's notes.
func (f *Finder) In(frame Frame) []Variable {
	return f.lists.Share(listKey{frame.At, frame.Line, frame.Func.Offset, frame.InCall, frame.Sources != nil}, func() []Variable {
		if x := f.listerOf(frame); x != nil {
			return x.list()
		}
		return nil
	})
}
