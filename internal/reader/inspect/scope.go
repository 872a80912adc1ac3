package inspect

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"go/types"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/reader/variables"
)

// Why a variable has no value.
var (
	errOptimised   = errors.New("optimised away")
	errNotAssigned = errors.New("declared here, and has no value until its statement is done")
	errNotInFrame  = errors.New("not used by this function literal, so its frame does not have it")
)

// missingValue adds advice to the reason why a variable of the frame has no value.
func (f *frame) missingValue(name string, why error) error {
	if errors.Is(why, errOptimised) {
		return fmt.Errorf("%s is %w here: %s to keep every variable", name, why, f.advice())
	}
	return fmt.Errorf("%s is %w", name, why)
}

// A scope is the variables of one frame, and the globals. It is for one reading.
type scope struct {
	process *Process
	tables  *tables
	// frames has the frame itself, then those around it if it is a range-over-func body.
	frames []*frame
	mem    *memory.View // nil if there is no process
	still  *still       // nil if there is no goroutine
	// lifetimes is nil if pointers are taken as they are.
	lifetimes *lifetimes

	// loopParent names the function around a range-over-func body, in a scope with no process.
	loopParent string

	all     []*binding
	located map[*binding]expr.Value
	im      *expr.Image
	checked *expr.Scope // see typed
}

// image is for a scope with a process.
func (s *scope) image() *expr.Image {
	if s.im == nil {
		s.im = expr.NewImage(s.tables.programFor(s.process), s.mem)
		s.im.OnString = s.witness().Vouch
		if s.still != nil {
			s.im.Goroutine = s.mem.ToProcess(s.still.at.G)
		}
		if s.still != nil && s.still.frames[0].Regs != nil {
			s.hideDoubted(s.still.frames[0])
		}
	}
	return s.im
}

// bindings returns the variables, outermost first.
func (s *scope) bindings() []*binding {
	if s.all != nil {
		return s.all
	}
	for _, f := range slices.Backward(s.frames) {
		for _, b := range f.bindings(s.isVisible) {
			i := slices.IndexFunc(s.all, func(other *binding) bool { return other.Name == b.Name && !other.shadowed })
			switch {
			case i < 0:
			case b.Captured && s.all[i].frame != f: // the same variable, as the loop's body sees it
				if !s.all[i].Found() {
					s.all[i] = b
				}
				continue
			default:
				s.all[i].shadowed = true
			}
			s.all = append(s.all, b)
		}
	}
	return s.all
}

// isVisible leaves out what the function around a literal has declared outside the literal's sight.
func (s *scope) isVisible(b *binding) bool {
	own := s.frames[0]
	if len(s.frames) == 1 || places.IsLoopBody(own.Func) {
		return true
	}
	return b.frame == own || b.Source != nil && b.Source.IsInScope(own.Line)
}

// local returns the variable that a name means in the frame, or nil.
func (s *scope) local(name string) *binding {
	if i := slices.IndexFunc(s.bindings(), func(b *binding) bool { return b.Name == name && !b.shadowed }); i >= 0 {
		return s.all[i]
	}
	for _, b := range s.bindings() {
		if b.shadowed && s.nameOf(b) == name {
			return b
		}
	}
	return nil
}

// prime is a letter to Go, so a name may end with it.
const prime = "ʹ"

// nameOf spells a variable in an expression: with a prime for each later one that shadows it.
func (s *scope) nameOf(b *binding) string {
	name := b.Name
	for _, later := range s.all[slices.Index(s.all, b)+1:] {
		if b.shadowed && later.Name == b.Name {
			name += prime
		}
	}
	return name
}

// isUsedHere reports whether a variable is one that a frame's literal captures, or a parameter of its function that is on the frame's line.
func isUsedHere(source history.Variable, f *frame) bool {
	first := f.Func.DeclLine()
	if source.IsInScope(f.Line) {
		return slices.Contains(source.Reads, history.Read{first, int(history.Captured)})
	}
	return f.Inlined() && source.Owner == first && source.Declared == first && f.Line == first && source.Until == first
}

// absence says why the frame lacks a variable that the source has at its line, or returns nil.
func (s *scope) absence(name string) (why error) {
	f, outermost := s.frames[0], s.frames[len(s.frames)-1]
	for _, source := range f.process.finder(s.tables).Digest(f.File).Variables[name] {
		if source.IsInScope(f.Line) && places.IsLoopBody(f.Func) && (outermost == f || source.Owner >= outermost.Func.DeclLine()) {
			return errOptimised
		} else if isUsedHere(source, f) {
			return errOptimised
		} else if source.IsInScope(f.Line) {
			return errNotInFrame
		} else if source.Declared <= f.Line && f.Line <= source.Ends {
			why = errNotAssigned
		}
	}
	return why
}

// typeOf takes the type of a variable of generic code from where lull build has kept it, or else from the call's dictionary. If
// that is not to be had, it is only known what shape the type has.
func (s *scope) typeOf(b *binding) types.Type {
	shape := s.tables.programFor(s.process).TypeOf(b.Type)
	if kept := s.keptTypeOf(b); kept != nil && s.hasShape(kept, shape) {
		return kept
	}
	parameter, isWhole := b.Declared.(*godwarf.ParametricType)
	if !isWhole {
		parameter, _ = b.Type.(*godwarf.ParametricType)
	}
	if parameter == nil && b.Captured && s.mem != nil {
		parameter = s.tables.variables.CapturedType(b.frame.withSource(), b.Name)
	}
	if parameter == nil || s.mem == nil {
		return shape
	}
	typ, ok := s.typeIn(s.dictionaryOf(b.frame), parameter)
	if pointer, isPointer := typ.(*types.Pointer); isPointer && isWhole && b.Escaped {
		typ = pointer.Elem()
	}
	if !ok || !s.hasShape(typ, shape) {
		return shape
	}
	return typ
}

// keptTypeOf returns nil unless lull build has kept a variable's type.
func (s *scope) keptTypeOf(b *binding) types.Type {
	if b.PointerType == (machine.Cell{}) || s.mem == nil {
		return nil
	}
	addr, err := s.image().Word(b.frame.address(b.PointerType))
	if err != nil {
		return nil
	}
	typ, _ := s.image().TypeAt(addr)
	if pointer, isPointer := typ.(*types.Pointer); isPointer {
		return pointer.Elem()
	}
	return nil
}

// typeIn takes the address of a dictionary, which may be zero.
func (s *scope) typeIn(dictionary uint64, parameter *godwarf.ParametricType) (types.Type, bool) {
	if dictionary == 0 {
		return nil, false
	}
	addr, err := s.image().Word(dictionary + uint64(parameter.DictIndex)*wordSize)
	if err != nil {
		return nil, false
	}
	typ, err := s.image().TypeAt(addr)
	return typ, err == nil
}

func (s *scope) hasShape(typ, shape types.Type) bool {
	return s.image().Size(typ) == s.image().Size(shape) && types.IsInterface(typ) == types.IsInterface(shape)
}

// valueOf takes a variable that has a type. Reads fail in what is missing from it, and in
// each pointer that may no longer lead to its object.
func (s *scope) valueOf(b *binding) expr.Value {
	if v, ok := s.located[b]; ok {
		return v
	}
	im, typ := s.image(), s.typeOf(b)
	var v expr.Value
	if b.Escaped {
		pointer := s.place(b, types.NewPointer(typ))
		s.hideStale(b, pointer)
		var err error
		if v, err = pointer.Deref(); errors.Is(err, expr.ErrNilPointer) {
			v = s.hidden(typ, errOptimised)
		} else if err != nil {
			v = s.hidden(typ, err)
		}
	} else {
		v = s.place(b, typ)
		s.hideStale(b, v)
	}
	if s.located == nil {
		s.located = map[*binding]expr.Value{}
	}
	s.located[b] = im.At(typ, v.Addr)
	return s.located[b]
}

func (s *scope) hidden(typ types.Type, why error) expr.Value {
	v := s.image().Temporary(typ, nil)
	s.image().Hide(v.Addr, v.Size(), why)
	return v
}

// place returns what the frame holds of a variable. If that is in registers or in pieces, it is a copy.
func (s *scope) place(b *binding, typ types.Type) expr.Value {
	im := s.image()
	if b.InClosure != 0 {
		return im.At(typ, s.mem.ToProcess(b.frame.Closure())+uint64(b.InClosure))
	}
	if addr, ok := b.inOneSlot(); ok && !b.Escaped {
		if !b.Inferred && b.isIsolated(typ) { // only stores to the parts of one object are merged
			im.Reveal(addr, im.Size(typ), errMerged)
		}
		return im.At(typ, addr)
	}
	const maxInPieces = 1 << 10 // far more than the registers hold
	data := make([]byte, min(im.Size(typ), maxInPieces))
	v := im.Temporary(typ, data)
	var known uint64
	for _, p := range b.Pieces {
		if p.Start < known || p.End > uint64(len(data)) {
			continue
		}
		if p.Start > known {
			im.Hide(v.Addr+known, p.Start-known, errOptimised)
		}
		err := s.read(b.frame, s.freshest(b.frame, p.Cells), data[p.Start:p.End])
		if first := p.Cells[0]; first.Kind == machine.Slot && first.IsHome() { // where an argument may live in memory
			err = cmp.Or(im.Hidden(b.frame.address(first), uint64(p.Size())), err)
		}
		if err != nil {
			im.Hide(v.Addr+p.Start, p.End-p.Start, err)
		}
		known = p.End
	}
	if known < v.Size() {
		im.Hide(v.Addr+known, v.Size()-known, errOptimised)
	}
	return v
}

// freshest picks from cells that were given one value. If that points into a stack which has since
// moved, the runtime has adjusted only those that the code will use.
func (s *scope) freshest(f *frame, cells []machine.Cell) machine.Cell {
	if len(cells) == 1 || s.lifetimes == nil {
		return cells[0]
	}
	i := slices.IndexFunc(cells, func(c machine.Cell) bool { return c.Kind == machine.Register || f.keeps(c) })
	return cells[max(i, 0)]
}

func (s *scope) read(f *frame, c machine.Cell, into []byte) error {
	if c.Kind == machine.Slot {
		return s.mem.Read(into, f.address(c))
	}
	data := f.Register(uint64(c.At))
	if len(data) == wordSize {
		data = binary.LittleEndian.AppendUint64(nil, s.mem.ToProcess(binary.LittleEndian.Uint64(data)))
	}
	if copy(into, data) < len(into) {
		return errOptimised
	}
	return nil
}

// maxJudged is how far into a variable its pointers are judged one by one. The first beyond stands for the rest.
const maxJudged = 4096

func (s *scope) hideStale(b *binding, v expr.Value) {
	if s.lifetimes == nil || b.InClosure != 0 {
		return
	}
	defer s.witness().LookAway()() // the collector's records are no part of the value
	for _, offset := range values.PointerWords(v.Image.Program, v.Type, v.Size()) {
		i := slices.IndexFunc(b.Pieces, func(p variables.Piece) bool { return p.Contains(offset) })
		pointer, err := v.Image.Word(v.Addr + offset)
		if i < 0 || err != nil || offset >= maxJudged && !s.lifetimes.mayMove(pointer) {
			continue
		}
		cells := slices.Clone(b.Pieces[i].Cells)
		for j := range cells {
			if cells[j].Kind == machine.Slot {
				cells[j].At += int64(offset - b.Pieces[i].Start)
			}
		}
		size := uint64(wordSize)
		if offset >= maxJudged {
			size = v.Size() - offset
		}
		if err := s.lifetimes.vouch(s, b, cells, pointer); err != nil {
			if moved, ok := s.lifetimes.followStack(s, b, pointer); ok && offset < maxJudged {
				v.Image.Correct(v.Addr+offset, moved)
			} else {
				v.Image.Hide(v.Addr+offset, size, err)
			}
		}
		if offset >= maxJudged {
			return
		}
	}
}
