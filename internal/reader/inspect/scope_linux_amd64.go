package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"go/types"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/values"
)

// Why a variable has no value.
var (
	errOptimised   = errors.New("optimised away")
	errNotAssigned = errors.New("declared here, and has no value until its statement is done")
	errNotInFrame  = errors.New("not used by this function literal, so its frame does not have it")
)

const debugMain = "build with `lull build --debug-main`"

const unoptimiseHint = debugMain + " to keep every variable"

func missingValue(name string, why error) error {
	if errors.Is(why, errOptimised) {
		return fmt.Errorf("%s is %w here: %s", name, why, unoptimiseHint)
	}
	return fmt.Errorf("%s is %w", name, why)
}

// A scope is the variables of one frame, and the globals. It is good only while its symbols are held.
type scope struct {
	process *Process
	symbols *symbols
	// frames has the frame itself, then those around it if it is a range-over-func body.
	frames []*frame
	mem    *memory // nil if there is no process
	still  *still  // nil if there is no goroutine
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
		s.im = expr.NewImage(s.symbols.programFor(s.process), s.mem, s.mem.toProcess)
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
			i := slices.IndexFunc(s.all, func(other *binding) bool { return other.name == b.name && !other.shadowed })
			switch {
			case i < 0:
			case b.captured && s.all[i].frame != f: // the same variable, as the loop's body sees it
				if !s.all[i].found() {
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
	if len(s.frames) == 1 || isRangeBody(own.Fn) {
		return true
	}
	return b.frame == own || b.source != nil && b.source.isInScope(own.Line)
}

// local returns the variable that a name means in the frame, or nil.
func (s *scope) local(name string) *binding {
	if i := slices.IndexFunc(s.bindings(), func(b *binding) bool { return b.name == name && !b.shadowed }); i >= 0 {
		return s.all[i]
	}
	return nil
}

// absence says why the frame lacks a variable that the source has at its line, or returns nil.
func (s *scope) absence(name string) (why error) {
	f := s.frames[0]
	for _, source := range f.process.digest(s.symbols, f.File).Variables[name] {
		if source.isInScope(f.Line) && isRangeBody(f.Fn) {
			return errOptimised
		} else if source.isInScope(f.Line) {
			return errNotInFrame
		} else if source.Declared <= f.Line && f.Line <= source.Ends {
			why = errNotAssigned
		}
	}
	return why
}

// contexts returns the data words of the frame's context.Context variables,
// innermost first.
func (s *scope) contexts() (words []uint64) {
	for _, b := range slices.Backward(s.frames[0].bindings(isContext)) {
		if word, err := s.valueOf(b).Word(1); err == nil {
			words = append(words, word)
		}
	}
	return words
}

func isContext(b *binding) bool { return b.typ != nil && b.typ.Common().Name == "context.Context" }

// typeOf looks the type of a variable of generic code up in the call's dictionary. If
// that is not to be had, it is only known what shape the type has.
func (s *scope) typeOf(b *binding) types.Type {
	shape := s.symbols.programFor(s.process).TypeOf(b.typ)
	parameter, isWhole := b.declared.(*godwarf.ParametricType)
	if !isWhole {
		parameter, _ = b.typ.(*godwarf.ParametricType)
	}
	if parameter == nil || s.mem == nil {
		return shape
	}
	dictionary := s.dictionaryOf(b.frame)
	if dictionary == 0 {
		return shape
	}
	addr, err := s.image().Word(dictionary + uint64(parameter.DictIndex)*wordSize)
	if err != nil {
		return shape
	}
	typ, err := s.image().TypeAt(addr)
	if pointer, ok := typ.(*types.Pointer); ok && isWhole && b.escaped {
		typ = pointer.Elem()
	}
	if err != nil || s.image().Size(typ) != s.image().Size(shape) {
		return shape
	}
	return typ
}

// valueOf takes a variable that has a type. Reads fail in what is missing from it, and in
// each pointer that may no longer lead to its object.
func (s *scope) valueOf(b *binding) expr.Value {
	if v, ok := s.located[b]; ok {
		return v
	}
	im, typ := s.image(), s.typeOf(b)
	var v expr.Value
	if b.escaped {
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
	if b.inClosure != 0 {
		return im.At(typ, s.mem.toProcess(b.frame.Regs.Uint64Val(regnum.AMD64_Rdx))+uint64(b.inClosure))
	}
	if addr, ok := b.inOneSlot(); ok && !b.escaped {
		return im.At(typ, addr)
	}
	const maxInPieces = 1 << 10 // far more than the registers hold
	data := make([]byte, min(im.Size(typ), maxInPieces))
	v := im.Temporary(typ, data)
	var known uint64
	for _, p := range b.pieces {
		if p.start < known || p.end > uint64(len(data)) {
			continue
		}
		if p.start > known {
			im.Hide(v.Addr+known, p.start-known, errOptimised)
		}
		if err := s.read(b.frame, p.cells[0], data[p.start:p.end]); err != nil {
			im.Hide(v.Addr+p.start, p.end-p.start, err)
		}
		known = p.end
	}
	if known < v.Size() {
		im.Hide(v.Addr+known, v.Size()-known, errOptimised)
	}
	return v
}

func (s *scope) read(f *frame, c cell, into []byte) error {
	if c.kind == slot {
		return s.mem.readExact(into, f.address(c))
	}
	data := f.Regs.Bytes(uint64(c.at))
	if len(data) == wordSize {
		data = binary.LittleEndian.AppendUint64(nil, s.mem.toProcess(binary.LittleEndian.Uint64(data)))
	}
	if copy(into, data) < len(into) {
		return errOptimised
	}
	return nil
}

// maxJudged is how far into a variable its pointers are judged one by one. The first beyond stands for the rest.
const maxJudged = 4096

func (s *scope) hideStale(b *binding, v expr.Value) {
	if s.lifetimes == nil || b.inClosure != 0 {
		return
	}
	for _, offset := range values.PointerWords(v.Image.Program, v.Type, v.Size()) {
		i := slices.IndexFunc(b.pieces, func(p piece) bool { return p.contains(offset) })
		pointer, err := v.Image.Word(v.Addr + offset)
		if i < 0 || err != nil || offset >= maxJudged && !s.lifetimes.mayMove(pointer) {
			continue
		}
		cells := slices.Clone(b.pieces[i].cells)
		for j := range cells {
			if cells[j].kind == slot {
				cells[j].at += int64(offset - b.pieces[i].start)
			}
		}
		size := uint64(wordSize)
		if offset >= maxJudged {
			size = v.Size() - offset
		}
		if err := s.lifetimes.vouch(s, b, cells, pointer); err != nil {
			v.Image.Hide(v.Addr+offset, size, err)
		}
		if offset >= maxJudged {
			return
		}
	}
}
