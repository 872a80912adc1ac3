package values

import (
	"encoding/binary"
	"errors"
	"fmt"
	"go/types"

	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/target"
)

// No code runs in the process, so nothing can be put in its heap. New data goes outside it, where the collector never looks,
// and where the runtime refuses finalizers, cleanups and weak pointers by ending the program. So only data whose address
// a program has no use for may be new: a string's bytes, a value in an interface, and the error of errors.New.

// A Region is the kind of memory that an address is in.
type Region int

// The regions.
const (
	Elsewhere Region = iota // globals, constants, and what is not Go's
	Heap
	Stack // of any goroutine
	Freed
)

// A Space knows the memory of the process that is changed.
type Space interface {
	Region(addr uint64) (Region, error)
	// Outlives reports whether one variable on a stack is sure to last as long as another.
	Outlives(variable, other uint64) bool
	// IsInBinary reports whether an address is that of a global or a constant.
	IsInBinary(addr uint64) bool
	// MayBeString reports whether some bytes of a slice may also be those of a string.
	MayBeString(addr, size uint64) bool
}

// MaxNew bounds the bytes that one assignment writes, and those that it adds to a process.
const MaxNew = 64 << 10

// An Assignment is a value in the form in which a process can hold it.
type Assignment struct {
	Value, Kept target.Bytes
	// Shaded has the pointers into the heap that the collector must be told of.
	Shaded []uint64

	space   Space
	to      expr.Value
	onStack bool
	// unscanned says that the collector never looks at the variable, as at one that an earlier assignment has made.
	unscanned bool
	copies    []keptCopy
}

// A keptCopy says at which offset of Kept a value has been put.
type keptCopy struct {
	of    expr.Value
	start uint64
}

// ErrMayBeString refuses an assignment that might change a string, or let the program do so.
var ErrMayBeString = errors.New("the compiler may have let those bytes be a string's too: assign a slice that is in the heap or in a global")

var (
	errAllocates = errors.New("that needs a new object in the service's heap, and lull runs no code there: use one that the service has")
	errEscapes   = errors.New("the value points into a goroutine's stack, which the variable may outlive")
	errFreed     = errors.New("the value points to memory that has been freed")
	errTooLarge  = fmt.Errorf("a new value may have at most %d bytes", MaxNew)
)

// Assign works out to = from, where both have one type. A temporary stands for a variable of a frame.
func Assign(space Space, to, from expr.Value) (*Assignment, error) {
	if to.Size() > MaxNew {
		return nil, errTooLarge
	}
	a := &Assignment{Value: target.Bytes{Data: make([]byte, to.Size())}, space: space, to: to, onStack: expr.IsTemporary(to.Addr)}
	if !a.onStack {
		region, err := space.Region(to.Addr)
		if err != nil {
			return nil, err
		}
		if region == Freed {
			return nil, errors.New("the variable is in memory that has been freed")
		}
		a.onStack, a.unscanned = region == Stack, region == Elsewhere && !space.IsInBinary(to.Addr)
	}
	if err := a.fill(&a.Value, 0, from); err != nil {
		return nil, err
	}
	if a.onStack {
		return a, nil
	}
	// A request may have read the old pointer after its own stack was scanned.
	var r reading
	for _, offset := range PointerWords(to.Image.Program, to.Type, MaxNew) {
		old := r.word(to.Image, to.Addr+offset)
		region, err := space.Region(old)
		if r.keep(err); region == Heap {
			a.Shaded = append(a.Shaded, old)
		}
	}
	return a, r.err
}

func hasPointers(v expr.Value) bool { return len(PointerWords(v.Image.Program, v.Type, v.Size())) > 0 }

// fill copies a value, and all the new data that it leads to.
func (a *Assignment) fill(out *target.Bytes, at uint64, v expr.Value) error {
	switch typ := v.Type.Underlying().(type) {
	case *types.Struct: // by its fields, since its padding may be missing
		for i := range typ.NumFields() {
			if err := a.fill(out, at+v.Field(i).Addr-v.Addr, v.Field(i)); err != nil {
				return err
			}
		}
		return nil
	case *types.Array:
		for i, first := int64(0), v.As(typ.Elem()); i < typ.Len() && first.Size() > 0; i++ {
			if err := a.fill(out, at+uint64(i)*first.Size(), first.Next(i)); err != nil {
				return err
			}
		}
		return nil
	}
	if has(v.Type, types.IsString) {
		if length, err := v.Len(); length == 0 || err != nil {
			return err
		}
	}
	if err := v.Image.Read(out.Data[at:at+v.Size()], v.Addr); err != nil || !hasPointers(v) {
		return err
	}
	if types.IsInterface(v.Type) {
		return a.box(out, at, v)
	}
	inner, fixed := referent(v)
	return a.pointer(out, at, inner, fixed)
}

// referent returns what a value other than an interface points to, and whether that
// can never change. It has no type if only the runtime knows that.
func referent(v expr.Value) (inner expr.Value, fixed bool) {
	addr, _ := v.Word(0) // it has just been read
	inner = v.Image.At(nil, addr)
	switch typ := v.Type.Underlying().(type) {
	case *types.Pointer:
		inner.Type = typ.Elem()
		return inner, expr.IsTemporary(addr) && definedName(typ.Elem()) == "errors.errorString"
	case *types.Slice:
		capacity, _ := v.Cap()
		inner.Type = types.NewArray(typ.Elem(), capacity)
	case *types.Signature:
		if expr.IsTemporary(addr) && !interp.IsOwn(addr) { // a function with no variables of its own
			return v.Image.At(types.Typ[types.Uintptr], addr), true
		}
	case *types.Basic:
		if has(typ, types.IsString) {
			length, _ := v.Len()
			return v.Image.At(types.NewArray(types.Typ[types.Uint8], length), addr), true
		}
	}
	return inner, false
}

func (a *Assignment) box(out *target.Bytes, at uint64, v expr.Value) error {
	switch table := binary.LittleEndian.Uint64(out.Data[at:]); {
	case table == 0:
		clear(out.Data[at:][:v.Size()])
		return nil
	case expr.IsTemporary(table):
		return fmt.Errorf("the service never makes a %s from that type, so it has no record of how to", v.Image.ShortName(v.Type))
	}
	inner, err := v.Dynamic()
	if err != nil { // a type that reflect made
		return a.pointer(out, at+wordSize, v.Image.At(nil, binary.LittleEndian.Uint64(out.Data[at+wordSize:])), false)
	}
	if v.Image.IsDirect(inner.Type) {
		return a.fill(out, at+wordSize, inner)
	}
	return a.pointer(out, at+wordSize, inner, true)
}

// pointer leaves the word that is in out as it is, points it at a copy, or refuses it.
func (a *Assignment) pointer(out *target.Bytes, at uint64, inner expr.Value, fixed bool) error {
	if expr.IsTemporary(inner.Addr) {
		switch {
		case fixed:
			return a.keep(out, at, inner)
		case inner.Type != nil && inner.Size() == 0: // Go gives all such objects one address
			base, err := inner.Image.Global("runtime.zerobase")
			binary.LittleEndian.PutUint64(out.Data[at:], base.Addr)
			return err
		}
		return errAllocates
	}
	if !fixed && inner.Type != nil && a.space.MayBeString(inner.Addr, inner.Size()) && !a.isResliced(inner) {
		return ErrMayBeString
	}
	switch region, err := a.space.Region(inner.Addr); {
	case err != nil || region == Elsewhere:
		return err
	case region == Freed:
		return errFreed
	case region == Heap && out == &a.Value && !a.unscanned:
		a.Shaded = append(a.Shaded, inner.Addr)
		return nil
	case fixed:
		return a.keep(out, at, inner)
	case region == Heap:
		return errAllocates
	case out == &a.Value && a.staysOnStack(at, inner):
		return nil
	}
	return errEscapes
}

// staysOnStack reports whether a word may point into the stack. If it does already, the
// compiler has proved that the program will not store it anywhere that lasts longer.
func (a *Assignment) staysOnStack(at uint64, inner expr.Value) bool {
	old, err := a.to.Image.Word(a.to.Addr + at)
	if region, _ := a.space.Region(old); !a.onStack || err != nil || region != Stack {
		return false
	}
	if inner.Addr == old {
		return true
	}
	if inner.Type == nil {
		return false
	}
	return a.isResliced(inner) || !hasPointers(inner) && a.space.Outlives(inner.Addr, old)
}

// isResliced reports whether the variable is a slice that has some elements already.
func (a *Assignment) isResliced(elements expr.Value) bool {
	if !is[*types.Slice](a.to.Type) {
		return false
	}
	whole, _ := referent(a.to)
	return encloses(whole, elements)
}

func encloses(whole, part expr.Value) bool {
	return whole.Addr <= part.Addr && part.Addr+part.Size() <= whole.Addr+whole.Size()
}

// keep points a word at a copy of a value that never changes. Pointers into one object lead to one copy.
func (a *Assignment) keep(out *target.Bytes, at uint64, v expr.Value) error {
	link := func(offset uint64) {
		binary.LittleEndian.PutUint64(out.Data[at:], offset)
		out.Links = append(out.Links, at)
	}
	for _, c := range a.copies {
		if encloses(c.of, v) {
			link(c.start + v.Addr - c.of.Addr)
			return nil
		}
	}
	start := uint64(len(a.Kept.Data))
	a.copies = append(a.copies, keptCopy{v, start})
	if v.Size() > MaxNew-start {
		return errTooLarge
	}
	a.Kept.Data = append(a.Kept.Data, make([]byte, max((v.Size()+wordSize-1)&^(wordSize-1), wordSize))...)
	link(start)
	if uint64(len(a.Kept.Data)) > MaxNew {
		return errTooLarge
	}
	return a.fill(&a.Kept, start, v)
}
