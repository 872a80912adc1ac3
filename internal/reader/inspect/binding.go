package inspect

import (
	"go/types"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/variables"
)

// A frame is one function call.
type frame struct {
	stack.Frame
	process *Process
	tables  *tables
	inCall  bool                 // so its registers are lost
	found   []variables.Variable // nil until they are needed
}

// A binding is a variable of one frame.
type binding struct {
	*variables.Variable
	frame    *frame
	shadowed bool
}

func (f *frame) withSource() variables.Frame {
	return variables.Frame{Frame: f.Frame, InCall: f.inCall, Sources: f.process.finder(f.tables).Digest(f.File).Variables}
}

func (f *frame) variables() []variables.Variable {
	if f.found == nil {
		f.found = f.tables.variables.In(f.withSource())
	}
	return f.found
}

// bindings returns the frame's variables that are wanted, outermost first.
func (f *frame) bindings(wanted func(*binding) bool) (list []*binding) {
	all := f.variables()
	for i := range all {
		if b := (binding{Variable: &all[i], frame: f}); b.IsInSource() && wanted(&b) {
			list = append(list, new(b))
		}
	}
	return list
}

// added returns the last variable of a name that is not in the source, and is declared by a line. It may return nil.
func (f *frame) added(name string, line int) (last *binding) {
	all := f.variables()
	for i, v := range all {
		if v.Name == name && v.Line <= line && v.Found() && (last == nil || v.Line >= last.Line) {
			last = &binding{Variable: &all[i], frame: f}
		}
	}
	return last
}

// why says why a variable that is not found has no value.
func (b *binding) why() error {
	if b.Pending {
		return errNotAssigned
	}
	return errOptimised
}

// isIsolated reports whether a variable, which has a type, is a plain number or string to which nothing points.
func (b *binding) isIsolated(typ types.Type) bool {
	_, isBasic := typ.(*types.Basic)
	return isBasic && !b.Escaped && !b.Captured && b.Source != nil && !b.Source.Opaque && len(b.Source.Paths) == 0
}

func (f *frame) address(c machine.Cell) uint64 { return f.CFA + uint64(c.At) }

// code returns the stub's code for size bytes of the variable, or of the pointer to it.
func (b *binding) code(offset, size int64) (*cond.Expr, error) {
	for _, p := range b.Pieces {
		switch c, inside := p.Cells[0], offset-int64(p.Start); {
		case inside < 0 || inside+size > p.Size():
		case c.Kind == machine.Slot:
			return cond.Load(cond.Frame(int64(b.frame.address(c)-stack.ImaginedSP)+inside), int(size)), nil
		case (c.At < cond.Registers || c.At >= int64(cond.X0) && c.At < int64(cond.G)) && inside == 0:
			return cond.Reg(cond.Register(c.At)), nil
		default:
			return nil, expr.ErrNotInStub
		}
	}
	return nil, b.frame.missingValue(b.Name, errOptimised)
}

// inOneSlot returns the address of a variable that is whole in the frame, and nowhere else.
func (b *binding) inOneSlot() (addr uint64, ok bool) {
	if len(b.Pieces) == 0 || b.Pieces[0].Start != 0 || b.Pieces[len(b.Pieces)-1].End != uint64(b.Type.Size()) {
		return 0, false
	}
	first := b.Pieces[0].Cells[0]
	for i, p := range b.Pieces {
		inPlace := machine.Cell{Kind: machine.Slot, At: first.At + int64(p.Start)}
		if len(p.Cells) > 1 || p.Cells[0] != inPlace || i > 0 && p.Start != b.Pieces[i-1].End {
			return 0, false
		}
	}
	return b.frame.address(first), true
}
