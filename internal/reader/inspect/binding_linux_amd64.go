package inspect

import (
	"debug/dwarf"
	"errors"
	"go/token"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
)

// A frame is one function call, whose variables Delve lists and lull locates.
type frame struct {
	*proc.EvalScope // with no goroutine, so that it lists the frame's own alone
	process         *Process
	symbols         *symbols
	compiled        *proc.Function // that the code is in, if this call is inlined
	inCall          bool           // so its registers are lost
}

// A binding is a local variable, and where it is.
type binding struct {
	name               string
	typ                godwarf.Type
	line               int
	argument, shadowed bool
	entering           bool // captured, and on the closure's first line, where it may not be in the frame yet
	captured           bool // by a closure, from the function around it
	escaped            bool // then the pieces are those of a pointer to it
	unsure             bool // see function.locate
	pieces             []piece
	frame              *frame
	// addr, if not zero, is where it is in the closure of a function that has
	// only just been entered.
	addr uint64
}

type boundKey struct {
	pc       uint64
	instance dwarf.Offset
	inCall   bool
}

// bindings returns the frame's variables that are wanted, outermost first.
func (f *frame) bindings(wanted func(*binding) bool) (list []*binding) {
	key := boundKey{f.PC, instanceOf(f.Fn), f.inCall}
	all, known := f.symbols.bound[key]
	if !known {
		vars, _ := f.Locals(visibleLocals, "")
		all = f.bind(vars)
		// The types in generic code, and a closure's address, differ from call to call.
		dictionary, _ := f.Locals(allLocals, ".dict")
		if len(dictionary) == 0 && !slices.ContainsFunc(all, func(b binding) bool { return b.addr != 0 || b.entering }) {
			if len(f.symbols.bound) >= maxCallSites {
				clear(f.symbols.bound)
			}
			f.symbols.bound[key] = all
		}
	}
	for _, b := range all {
		if wanted(&b) {
			b.frame = f
			list = append(list, new(b))
		}
	}
	return list
}

func (f *frame) bind(vars []*proc.Variable) (list []binding) {
	vars = slices.DeleteFunc(vars, func(v *proc.Variable) bool { return !token.IsIdentifier(v.Name) || v.Name == "_" }) // the compiler's own
	if len(vars) == 0 {
		return nil
	}
	fn, err := f.symbols.analyse(f.compiled)
	if err != nil {
		return nil
	}
	instance := fn.instances[instanceOf(f.Fn)]
	entries := declarations(instance)
	for _, v := range vars {
		b := &binding{name: v.Name, typ: v.DwarfType, line: int(v.DeclLine), argument: v.Flags&proc.VariableArgument != 0}
		b.escaped = v.Flags&proc.VariableEscaped != 0
		if pointer, ok := v.RealType.(*godwarf.PtrType); ok && b.escaped && v.Unreadable != nil && !strings.Contains(v.Unreadable.Error(), "escaped") {
			b.typ = pointer.Type // Delve did not get as far as following it
		}
		i := slices.IndexFunc(entries, func(entry *godwarf.Tree) bool {
			name, line := declaredAs(entry)
			return strings.TrimPrefix(name, "&") == b.name && (line == b.line || v.DeclLine == 0)
		})
		b.captured = i >= 0 && entries[i].Val(godwarf.AttrGoClosureOffset) != nil
		b.entering = b.captured && b.line == f.Line
		if v.LocationExpr == nil && v.Unreadable == nil {
			b.addr = v.Addr
		} else if i >= 0 {
			b.pieces, b.unsure = fn.locate(f.query(b, instance, entries[i]))
			b.pieces = f.usable(b.pieces)
		}
		list = append(list, *b)
	}
	if isOptimised(f.compiled) {
		list = f.withOverlooked(list, fn, instance)
	}
	return list
}

// withOverlooked adds the variables that are in scope by the source, and not by the DWARF. A block's
// addresses can leave out some of its code, where a name would then mean an outer variable.
func (f *frame) withOverlooked(list []binding, fn *function, instance *godwarf.Tree) []binding {
	for _, entry := range declarations(instance) {
		name, line := declaredAs(entry)
		b := &binding{line: line}
		b.name, b.escaped = strings.CutPrefix(name, "&")
		if line >= f.Line || entry.Val(godwarf.AttrGoClosureOffset) != nil ||
			slices.ContainsFunc(list, func(other binding) bool { return other.name == b.name && other.line == line }) {
			continue
		}
		source := f.process.digest(f.symbols, f.File).Variables.find(b.name, line)
		if source == nil || f.Line <= source.Ends || f.Line > source.Until {
			continue
		}
		offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
		typ, err := f.BinInfo.Images[0].Type(offset)
		if err != nil {
			continue
		}
		if pointer, ok := typ.(*godwarf.PtrType); ok && b.escaped {
			typ = pointer.Type
		}
		b.typ = typ
		b.pieces, b.unsure = fn.locate(f.query(b, instance, entry))
		b.pieces = f.usable(b.pieces)
		place := len(list)
		for place > 0 && list[place-1].line > line {
			place--
		}
		list = slices.Insert(list, place, *b)
	}
	return list
}

var wordType = godwarf.FakeBasicType("uint", 64)

func (f *frame) query(b *binding, instance, entry *godwarf.Tree) query {
	q := query{instance: instance, entry: entry, typ: b.typ, pc: f.PC, line: f.Line, inCall: f.inCall, escaped: b.escaped}
	if b.escaped {
		q.typ = wordType
	}
	q.history = func() *history {
		if b.escaped || b.captured { // what the frame has of it is never assigned
			return &history{}
		}
		all := f.process.digest(f.symbols, f.File).Variables
		if _, line := declaredAs(instance); b.line == 0 { // a parameter of an inlined call
			return all.firstFrom(b.name, line)
		}
		return all.find(b.name, b.line)
	}
	return q
}

// usable leaves out the registers of a frame that has lost them.
func (f *frame) usable(pieces []piece) (kept []piece) {
	if !f.inCall {
		return pieces
	}
	for _, p := range pieces {
		if p.cells = slices.DeleteFunc(slices.Clone(p.cells), func(c cell) bool { return c.kind == register }); len(p.cells) > 0 {
			kept = append(kept, p)
		}
	}
	return kept
}

func (b *binding) found() bool { return b.addr != 0 || len(b.pieces) > 0 || b.typ.Size() == 0 }

func (f *frame) address(c cell) uint64 { return uint64(f.Regs.CFA + c.at) }

func (f *frame) read(c cell, into []byte) error {
	if c.kind == slot {
		_, err := f.Mem.ReadMemory(into, f.address(c))
		return err
	}
	if copy(into, f.Regs.Bytes(uint64(c.at))) < len(into) {
		return errOptimised
	}
	return nil
}

func (f *frame) write(mem *memory, c cell, value []byte) error {
	if c.kind == slot {
		_, err := mem.WriteMemory(f.address(c), value)
		return err
	}
	whole := slices.Clone(f.Regs.Bytes(uint64(c.at)))
	if copy(whole, value) < len(value) || f.Regs.ChangeFunc == nil {
		return errOptimised
	}
	return f.Regs.ChangeFunc(uint64(c.at), op.DwarfRegisterFromBytes(whole))
}

// code returns the stub's code for size bytes of the variable, or of the pointer to it.
func (b *binding) code(offset, size int64) (*cond.Expr, error) {
	for _, p := range b.pieces {
		switch c, inside := p.cells[0], offset-int64(p.start); {
		case inside < 0 || inside+size > p.size():
		case c.kind == slot:
			return cond.Load(cond.Frame(int64(b.frame.address(c)-imaginedSP)+inside), int(size)), nil
		case (c.at < cond.Registers || c.at >= int64(cond.X0) && c.at < int64(cond.G)) && inside == 0:
			return cond.Reg(cond.Register(c.at)), nil
		default:
			return nil, expr.ErrNotInStub
		}
	}
	return nil, missingValue(b.name, errOptimised)
}

// inOneSlot returns the address of a variable that is whole in the frame.
func (b *binding) inOneSlot() (addr uint64, ok bool) {
	if len(b.pieces) == 0 || b.pieces[0].start != 0 || b.pieces[len(b.pieces)-1].end != uint64(b.typ.Size()) {
		return 0, false
	}
	first := b.pieces[0].cells[0]
	for i, p := range b.pieces {
		others := slices.ContainsFunc(p.cells[1:], func(c cell) bool { return c.kind == slot })
		if others || p.cells[0] != (cell{slot, first.at + int64(p.start)}) || i > 0 && p.start != b.pieces[i-1].end {
			return 0, false
		}
	}
	return b.frame.address(first), true
}

// A located variable is one that Delve can read at an address, apart from its holes.
type located struct {
	*binding
	addr  uint64
	holes holes
}

func (v located) expr() string { return exprAt(typeName(v.typ), v.addr) }

// locate gives a variable an address. If it is in registers or in pieces, that is
// the address of a copy, and what is written there goes to every cell that holds it.
func (s *scope) locate(b *binding) located {
	size := uint64(b.typ.Size())
	v := located{binding: b, addr: b.addr}
	if s.mem == nil || size == 0 { // there is nothing to read
		v.addr = imaginedSP
		return v
	}
	if b.escaped {
		size = wordSize
	}
	if addr, ok := b.inOneSlot(); ok && !b.escaped {
		v.addr = addr
	}
	if v.addr == 0 {
		const maxInPieces = 1 << 10 // far more than the registers hold
		data, present := b.gather(min(size, maxInPieces))
		v.addr = s.mem.imagine(data, func(changed span) error { return b.scatter(s.mem, data, changed) })
		v.holes = gaps(v.addr, size, present)
	}
	if b.escaped && b.addr == 0 {
		return s.followEscape(v)
	}
	for _, offset := range pointerWords(b.typ, 0) {
		if at := v.addr + offset; !v.holes.overlap(at, wordSize) && s.isStale(at) {
			v.holes = append(v.holes, hole{span{at, at + wordSize}, errStale})
		}
	}
	return v
}

// isStale reports whether the pointer at an address leads to freed memory.
func (s *scope) isStale(addr uint64) bool {
	return s.heap != nil && s.heap.isStale(s.heap.word(addr))
}

func (s *scope) followEscape(pointer located) located {
	addr, err := s.mem.word(pointer.addr)
	switch {
	case pointer.holes != nil:
		err = pointer.holes[0].why
	case err == nil && addr == 0:
		err = errOptimised
	case s.isStale(pointer.addr):
		err = errStale
	}
	if err != nil {
		return located{pointer.binding, imaginedSP, holes{{span{imaginedSP, imaginedSP + uint64(pointer.typ.Size())}, err}}}
	}
	return located{binding: pointer.binding, addr: addr}
}

func (b *binding) gather(size uint64) (data []byte, present []span) {
	data = make([]byte, size)
	for _, p := range b.pieces {
		if p.end <= size && b.frame.read(p.cells[0], data[p.start:p.end]) == nil {
			present = append(present, p.span)
		}
	}
	return data, present
}

func (b *binding) scatter(mem *memory, data []byte, changed span) (err error) {
	for _, p := range b.pieces {
		for _, c := range p.cells {
			if p.overlaps(changed) {
				err = errors.Join(err, b.frame.write(mem, c, data[p.start:p.end]))
			}
		}
	}
	return err
}

// word returns one word of a located variable.
func (s *scope) word(v located, offset uint64) (uint64, bool) {
	word, err := s.mem.word(v.addr + offset)
	return word, err == nil && !v.holes.overlap(v.addr+offset, wordSize)
}
