package expr

import (
	"errors"
	"fmt"
	"go/types"
	"slices"

	"lull.example/lull/internal/base/goruntime"
)

// directFlag is in a type's flags or, in Go 1.25, its kind. See IsDirect.
const directFlag = 1<<5 | 1<<29

// A module is the executable or a plugin, and where its runtime types and its code are.
type module struct{ types, end, text uint64 }

func (im *Image) module(wanted func(int, module) bool) (int, module, error) {
	if im.modules == nil {
		first, err := im.Global("runtime.firstmoduledata")
		const maxModules, record = 1000, "runtime.moduledata"
		var found []module
		for at := first.Addr; err == nil && at != 0 && len(found) < maxModules; {
			start, errStart := im.member(at, record, "types")
			end, errEnd := im.member(at, record, "etypes")
			next, errNext := im.member(at, record, "next")
			text, errText := im.member(at, record, "text")
			found, at, err = append(found, module{start, end, text}), next, firstError(errStart, errEnd, errText, errNext)
		}
		if err != nil {
			return 0, module{}, err
		}
		im.modules = found
	}
	for i, m := range im.modules {
		if wanted(i, m) {
			return i, m, nil
		}
	}
	return 0, module{}, errUnknownType
}

// knowsModules reports false if no runtime type can be found, as in a copy that lacks the table.
func (im *Image) knowsModules() bool {
	_, _, err := im.module(func(int, module) bool { return true })
	return err == nil
}

func (im *Image) moduleOf(addr uint64) (int, module, error) {
	return im.module(func(_ int, m module) bool { return m.types <= addr && addr < m.end })
}

func firstError(list ...error) error {
	for _, err := range list {
		if err != nil {
			return err
		}
	}
	return nil
}

var errUnknownType = errors.New("the value's type is not in the debug information")

func (p *Program) descriptor(typ types.Type) (Descriptor, bool) {
	if entry := p.Entry(typ); entry != nil {
		return p.build.Descriptor(entry)
	}
	return Descriptor{}, false
}

// TypeAddr returns the address of a runtime type. If the build lacks it, that is a
// temporary one, which only TypeAt understands.
func (im *Image) TypeAddr(typ types.Type) (uint64, error) {
	if at, ok := im.descriptor(typ); ok {
		_, m, err := im.module(func(i int, _ module) bool { return i == at.Module })
		return m.types + at.Offset, err
	}
	for addr, other := range im.invented {
		if other == typ {
			return addr, nil
		}
	}
	addr := im.Temporary(typ, nil).Addr
	im.invented[addr] = typ
	return addr, nil
}

// typeWord returns the runtime type of what an interface holds, or zero.
func (v Value) typeWord() (uint64, error) {
	word, err := v.Word(0)
	if err != nil || word == 0 || !HasMethods(v.Type) {
		return word, err
	}
	return v.Image.Word(word + goruntime.ItabType)
}

// Dynamic returns what an interface holds. Its Type is nil if the interface is.
func (v Value) Dynamic() (Value, error) {
	addr, err := v.typeWord()
	if err != nil || addr == 0 {
		return Value{Image: v.Image}, err
	}
	typ, err := v.Image.TypeAt(addr)
	if err != nil {
		return Value{Image: v.Image}, err
	}
	direct := v.Image.IsDirect(typ)
	if direct && !IsTemporary(addr) { // but for a pointer to what is never in the heap, such as C's incomplete types
		flags, err := v.Image.number(addr+goruntime.TypeFlags, 4)
		if err != nil || flags&directFlag != 0 {
			return v.part(typ, wordSize), err
		}
	} else if direct {
		return v.part(typ, wordSize), nil
	}
	data, err := v.Word(1)
	return v.Image.At(typ, data), err
}

// IsDirect reports whether an interface holds a type's values in its own second word.
func (p *Program) IsDirect(typ types.Type) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Pointer, *types.Map, *types.Chan, *types.Signature:
		return true
	case *types.Array:
		return typ.Len() == 1 && p.IsDirect(typ.Elem())
	case *types.Struct:
		if p.Size(typ) != wordSize || typ.NumFields() > 1 && !p.isAtLeast("go1.26") {
			return false
		}
		return slices.ContainsFunc(slices.Collect(typ.Fields()), func(f *types.Var) bool { return p.IsDirect(f.Type()) })
	}
	return isPointer(typ)
}

// box makes an interface that holds a copy of v, whose type implements it.
func (im *Image) box(typ types.Type, v Value) (Value, error) {
	if types.IsInterface(v.Type) {
		descriptor, err := v.typeWord()
		if err != nil || descriptor == 0 {
			return im.Words(typ, 0, 0), err
		}
		data, err := v.Word(1)
		if err != nil {
			return Value{}, err
		}
		return im.iface(typ, descriptor, data)
	}
	descriptor, err := im.TypeAddr(v.Type)
	if err != nil {
		return Value{}, err
	}
	var data uint64
	if im.IsDirect(v.Type) {
		data, err = v.Word(0)
	} else {
		v, err = v.Copy()
		data = v.Addr
	}
	if err != nil {
		return Value{}, err
	}
	return im.iface(typ, descriptor, data)
}

func (im *Image) iface(typ types.Type, descriptor, data uint64) (Value, error) {
	if !HasMethods(typ) {
		return im.Words(typ, descriptor, data), nil
	}
	itab, err := im.itab(typ, descriptor)
	return im.Words(typ, itab, data), err
}

// itab returns the process's own if it has one, or else one that the copy makes. Failing that, it is a temporary one with no methods.
func (im *Image) itab(typ types.Type, descriptor uint64) (uint64, error) {
	inter, err := im.TypeAddr(typ)
	if err != nil {
		return 0, err
	}
	if IsTemporary(inter) || IsTemporary(descriptor) {
		return 0, fmt.Errorf("the build does not say whether the value implements %s", TypeName(typ))
	}
	if found, err := im.findItab(inter, descriptor); found != 0 && err == nil {
		return found, nil
	}
	missing, err := im.missingMethod(inter, descriptor)
	if err != nil {
		return 0, err
	}
	if missing != "" {
		return 0, panics("interface conversion: %s is not %s: missing method %s", im.nameAt(descriptor), TypeName(typ), missing)
	}
	code, err := im.build.Code()
	if err == nil {
		var made Value
		getitab := im.toProcess(code.Landmark(0, "runtime.getitab") + im.build.Bias(0))
		arguments := []Value{im.Words(uintptrType, inter), im.Words(uintptrType, descriptor), im.boolean(boolType, false)}
		if made, err = im.invoke(getitab, 0, arguments, uintptrType); err == nil {
			return made.Uint()
		}
	}
	im.makeshift = err
	return im.Words(uintptrType, inter, descriptor).Addr, nil
}

func (im *Image) nameAt(descriptor uint64) string {
	typ, err := im.TypeAt(descriptor)
	if err != nil {
		return "another type"
	}
	return TypeName(typ)
}

// findItab searches runtime.itabTable, and returns zero if there is none that can be used.
func (im *Image) findItab(inter, descriptor uint64) (uint64, error) {
	pointer, err := im.Global("runtime.itabTable")
	if err != nil {
		return 0, err
	}
	r := reading{im: im}
	table := r.word(pointer.Addr)
	size, entries := r.word(table), table+2*wordSize
	slot := r.number(inter+goruntime.TypeHash, 4) ^ r.number(descriptor+goruntime.TypeHash, 4)
	for i := uint64(1); i <= size && r.err == nil; slot, i = slot+i, i+1 {
		const firstMethod = 24 // which is zero in the record of a failed assertion
		switch itab := r.word(entries + slot&(size-1)*wordSize); {
		case itab == 0:
			return 0, r.err
		case r.word(itab) == inter && r.word(itab+goruntime.ItabType) == descriptor && r.word(itab+firstMethod) != 0:
			return itab, r.err
		}
	}
	return 0, r.err
}

// A reading is a series of reads that keeps its first failure.
type reading struct {
	im  *Image
	err error
}

func (r *reading) number(addr, size uint64) (n uint64) {
	if r.err == nil {
		n, r.err = r.im.number(addr, size)
	}
	return n
}

func (r *reading) word(addr uint64) uint64 { return r.number(addr, wordSize) }
