package inspect

import (
	"cmp"
	"debug/dwarf"
	"go/token"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/reader"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/token/abi"
)

// A frame is one function call.
type frame struct {
	*proc.EvalScope // for its place and its registers
	process         *Process
	symbols         *symbols
	compiled        *proc.Function // that the code is in, if this call is inlined
	inCall          bool           // so its registers are lost
}

// A binding is a local variable, and where it is.
type binding struct {
	name string
	// typ is nil if only the source has the variable. In generic code it is a shape.
	typ                godwarf.Type
	declared           godwarf.Type // which is a pointer if it has escaped
	line, depth        int
	argument, shadowed bool
	captured           bool // by a closure, from the function around it
	escaped            bool // then the pieces are those of a pointer to it
	unsure             bool // see function.locate
	resident           bool // in one slot, for all of its life
	pending            bool // its declaration may not be done
	onlyCopy           bool // its pieces are those of the copy that lull build made
	pieces             []piece
	source             *history // nil if that is not to be had
	frame              *frame
	// inClosure, if not zero, is its offset in the closure of a function that has only just been entered.
	inClosure int64
}

type boundKey struct {
	pc       uint64
	instance dwarf.Offset
	inCall   bool
}

const dictionaryName = ".dict"

// bindings returns the frame's variables that are wanted, outermost first.
func (f *frame) bindings(wanted func(*binding) bool) (list []*binding) {
	for _, b := range f.allBindings() {
		if b.frame = f; b.isInSource() && wanted(&b) {
			list = append(list, new(b))
		}
	}
	return list
}

func (b *binding) isInSource() bool {
	return token.IsIdentifier(b.name) && b.name != "_" && !abi.IsAdded(b.name)
}

// added returns the innermost variable of a name that is not in the source, and is declared by a line.
func (f *frame) added(name string, line int) *binding {
	for _, b := range slices.Backward(f.allBindings()) {
		if b.name == name && b.line <= line {
			b.frame = f
			return &b
		}
	}
	return nil
}

func (f *frame) allBindings() []binding {
	key := boundKey{f.PC, instanceOf(f.Fn), f.inCall}
	all, known := f.symbols.bound[key]
	if !known {
		if len(f.symbols.bound) >= maxCallSites {
			clear(f.symbols.bound)
		}
		all = f.bind()
		f.symbols.bound[key] = all
	}
	return all
}

// A binder lists the variables of one frame.
type binder struct {
	*frame
	fn       *function
	instance *godwarf.Tree
	sources  histories
	slots    keptSlots
	list     []binding
}

func (f *frame) bind() []binding {
	fn, err := f.symbols.analyse(f.compiled)
	if err != nil || fn.instances[instanceOf(f.Fn)] == nil {
		return nil
	}
	x := binder{frame: f, fn: fn, instance: fn.instances[instanceOf(f.Fn)], sources: f.process.digest(f.symbols, f.File).Variables}
	x.slots = keptSlotsOf(x.instance)
	for _, entry := range reader.Variables(x.instance, f.PC, f.Line, reader.VariablesOnlyVisible|reader.VariablesSkipInlinedSubroutines) {
		// A result whose address is taken has two equal entries.
		if b, ok := x.bindingOf(entry.Tree); ok && (entry.Tag != dwarf.TagFormalParameter || !x.has(b.name, b.line)) {
			b.depth = entry.Depth
			x.list = append(x.list, b)
		}
	}
	slices.SortStableFunc(x.list, func(a, b binding) int { return cmp.Or(a.depth-b.depth, a.line-b.line) })
	if isOptimised(f.compiled) {
		x.addOverlooked()
		x.addDropped()
	}
	x.hideOuter()
	x.dropTwins()
	x.useCopies()
	return x.list
}

// bindingOf reports false for what is of no use, and for a variable that has no value yet.
func (x *binder) bindingOf(entry *godwarf.Tree) (b binding, ok bool) {
	name, line := declaredAs(entry)
	b = binding{line: line}
	b.name, b.escaped = strings.CutPrefix(name, "&")
	if !token.IsIdentifier(b.name) && b.name != dictionaryName || b.name == "_" || abi.IsMark(b.name) {
		return b, false
	}
	offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
	typ, err := x.BinInfo.PCToImage(x.compiled.Entry).Type(offset)
	if err != nil {
		return b, false
	}
	b.typ, b.declared = typ, typ
	if pointer, ok := godwarf.ResolveTypedef(typ).(*godwarf.PtrType); ok && b.escaped {
		b.typ = pointer.Type
	}
	isResult, _ := entry.Val(dwarf.AttrVarParam).(bool)
	b.argument = entry.Tag == dwarf.TagFormalParameter && !isResult
	inClosure, captured := entry.Val(godwarf.AttrGoClosureOffset).(int64)
	if b.captured = captured; captured && b.line == x.Line && x.isEntering() {
		b.inClosure = inClosure
		return b, true
	}
	if _, first := declaredAs(x.instance); line == 0 { // a parameter of an inlined call
		b.source = x.sources.firstFrom(b.name, first)
	} else if !captured {
		b.source = x.sources.find(b.name, line)
	}
	// An inlined call can leave its parameters, and the compiler its temporaries, among the caller's variables.
	if x.sources != nil && b.source == nil && line != 0 && !captured && b.isInSource() && isOptimised(x.compiled) {
		return b, false
	}
	if b.source != nil && !b.argument && x.Line <= b.source.Ends {
		return b, false
	}
	if b.pieces = x.slots.piecesOf(entry, typ); b.pieces != nil && x.hasMovedIn(&b) {
		b.resident, b.pieces = true, x.settled(b.pieces[0])
		return b, true
	}
	_, b.resident = entry.Val(dwarf.AttrLocation).([]byte)
	b.pieces, b.unsure = x.fn.locate(x.query(&b, entry))
	if b.pieces = x.usable(b.pieces); b.resident && len(b.pieces) == 1 && !b.argument && !captured && !x.isStored(&b) {
		b.pieces = nil
	}
	return b, true
}

// isEntering reports whether the closure's address is still in its register.
func (x *binder) isEntering() bool {
	body, _, _, _ := lineTableOf(x.compiled).PrologueEndPC(x.compiled.Entry, x.compiled.End)
	return !x.inCall && x.instance.Tag == dwarf.TagSubprogram && x.PC <= max(body, x.compiled.Entry)
}

var wordType = godwarf.FakeBasicType("uint", 64)

func (x *binder) query(b *binding, entry *godwarf.Tree) query {
	q := query{instance: x.instance, entry: entry, typ: b.typ, pc: x.PC, line: x.Line, inCall: x.inCall, escaped: b.escaped, history: b.source}
	if b.escaped {
		q.typ = wordType
	}
	if b.escaped || b.captured || !b.isInSource() { // what the frame has of it is never assigned
		q.history = &history{}
	}
	return q
}

// hideOuter deals with a call on a line such as if v := f(); g(v). It is not known
// which of the two it is, nor so whether v means the new variable or an outer one.
func (x *binder) hideOuter() {
	for _, outer := range slices.Clone(x.list) {
		for i, source := range x.sources[outer.name] {
			if x.inCall && source.Tested && source.Ends == x.Line && !x.has(outer.name, source.Declared) {
				x.insert(binding{name: outer.name, line: source.Declared, source: &x.sources[outer.name][i], pending: true})
			}
		}
	}
}

// why says why a variable that is not found has no value.
func (b *binding) why() error {
	if b.pending {
		return errNotAssigned
	}
	return errOptimised
}

// dropTwins leaves one of the two entries that an escaped parameter has: the one for
// where it came in while the function is being entered, and then the one for the heap.
func (x *binder) dropTwins() {
	for i := 0; i < len(x.list); i++ {
		heap := x.list[i]
		j := slices.IndexFunc(x.list, func(b binding) bool { return b.name == heap.name && b.line == heap.line && !b.escaped })
		if !heap.escaped || j < 0 {
			continue
		}
		if x.list[j].argument && x.Line <= heap.line {
			heap = x.list[j]
		}
		heap.argument = heap.argument || x.list[j].argument
		x.list[j] = heap
		x.list, i = slices.Delete(x.list, i, i+1), i-1
	}
}

func (x *binder) has(name string, line int) bool {
	return slices.ContainsFunc(x.list, func(b binding) bool { return b.name == name && b.line == line })
}

func (x *binder) insert(b binding) {
	place := len(x.list)
	for place > 0 && x.list[place-1].line > b.line {
		place--
	}
	x.list = slices.Insert(x.list, place, b)
}

// addOverlooked adds the variables that are in scope by the source, and not by the DWARF. A block's
// addresses can leave out some of its code, where a name would then mean an outer variable.
func (x *binder) addOverlooked() {
	for _, entry := range declarations(x.instance) {
		name, line := declaredAs(entry)
		name = strings.TrimPrefix(name, "&")
		if source := x.sources.find(name, line); source != nil && source.isInScope(x.Line) && !x.has(name, line) && entry.Val(godwarf.AttrGoClosureOffset) == nil {
			if b, ok := x.bindingOf(entry); ok {
				x.insert(b)
			}
		}
	}
}

// addDropped adds the variables that the DWARF does not have at all.
func (x *binder) addDropped() {
	_, owner := declaredAs(x.instance)
	var dropped []binding
	for name, namesakes := range x.sources {
		for i, source := range namesakes {
			if source.Owner == owner && source.isInScope(x.Line) && !slices.ContainsFunc(x.list, func(b binding) bool {
				return b.name == name && (b.source == &namesakes[i] || b.source == nil && !b.captured)
			}) {
				dropped = append(dropped, binding{name: name, line: source.Declared, source: &namesakes[i]})
			}
		}
	}
	slices.SortFunc(dropped, func(a, b binding) int { return strings.Compare(a.name, b.name) })
	for _, b := range dropped {
		x.insert(b)
	}
}

func is[Kind godwarf.Type](typ godwarf.Type) bool {
	_, ok := typ.(Kind)
	return ok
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

func (b *binding) found() bool {
	return b.typ != nil && (b.inClosure != 0 || len(b.pieces) > 0 || b.typ.Size() == 0)
}

func (f *frame) address(c cell) uint64 { return uint64(f.Regs.CFA + c.at) }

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
