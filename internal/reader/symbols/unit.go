package symbols

import (
	"cmp"
	"debug/dwarf"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/debuginfo"
)

// A Unit is what one run of a compiler or assembler made. A package may have several.
type Unit struct {
	Module *Module
	// Path is the package's import path, and Name the name that its source gives it.
	// Both are empty for C, and Name is for assembly.
	Path, Name string
	IsGo       bool
	// Optimised says that it is Go that was compiled without -N.
	Optimised bool

	raw       *debuginfo.Unit
	index     func() *unitIndex
	isIndexed atomic.Bool
	files     func() []string
	rows      func() []packedRow
}

// A unitIndex lists what a unit defines.
type unitIndex struct {
	compiled  []*Func // by address
	inlining  []*Func // those of them that have inlined calls, by offset
	abstract  []*Func
	calls     []inlinedCall // by offset
	globals   []Global
	constants []Constant
	types     []typeEntry
}

// An inlinedCall is enough of one to choose it by. Its entry has the rest.
type inlinedCall struct {
	entry, callee dwarf.Offset
	line          int32
	caller        int32 // the number of the call that it is inlined in, or -1
}

type typeEntry struct {
	name       string
	offset     dwarf.Offset
	descriptor uint32
}

func newUnit(m *Module, raw *debuginfo.Unit) *Unit {
	const languageGo = 0x16
	u := &Unit{Module: m, raw: raw}
	u.index, u.files, u.rows = sync.OnceValue(u.readIndex), sync.OnceValue(u.readFiles), sync.OnceValue(u.readRows)
	if language, _ := raw.Entry.Val(dwarf.AttrLanguage).(int64); language == languageGo {
		producer, _ := raw.Entry.Val(dwarf.AttrProducer).(string)
		_, flags, _ := strings.Cut(producer, ";")
		u.IsGo, u.Optimised = true, !slices.Contains(strings.Fields(flags), "-N")
		u.Path, _ = raw.Entry.Val(dwarf.AttrName).(string)
		u.Name, _ = raw.Entry.Val(godwarf.AttrGoPackageName).(string)
	}
	return u
}

// Funcs returns the functions that the unit has code for, in the order of their addresses.
// Those of generic code and the compiler's wrappers may be named after other packages.
func (u *Unit) Funcs() []*Func { return u.index().compiled }

// LocationLists returns the section that its variables' locations refer to, and whether that has the form of DWARF 5.
func (u *Unit) LocationLists() (section []byte, isVersion5 bool) {
	if u.raw.Version >= 5 {
		return u.Module.sections["loclists"], true
	}
	return u.Module.sections["loc"], false
}

func (u *Unit) size() dwarf.Offset { return u.raw.End - u.raw.Entry.Offset }

// qualify spells a name of C's as cgo does.
func (u *Unit) qualify(name string) string {
	if u.IsGo || name == "" {
		return name
	}
	return "C." + name
}

// readIndex lists what comes before any damage.
func (u *Unit) readIndex() *unitIndex {
	defer u.isIndexed.Store(true)
	x := &unitIndex{}
	var current *Func // the compiled function that the scan is in
	_ = u.raw.Scan(func(s *debuginfo.Summary) {
		switch s.Tag {
		case dwarf.TagSubprogram:
			current = x.addFunc(u, s)
		case dwarf.TagInlinedSubroutine:
			if current != nil {
				x.addCall(current, s)
			}
		case dwarf.TagVariable:
			if s.Start != 0 && s.Name != "" {
				x.globals = append(x.globals, Global{u.qualify(s.Name), s.Start + u.Module.Bias, u.Module, s.Type})
			}
		case dwarf.TagConstant:
			x.constants = append(x.constants, Constant{u.qualify(s.Name), s.Value, u.Module, s.Type})
		case dwarf.TagArrayType, dwarf.TagBaseType, dwarf.TagClassType, dwarf.TagStructType, dwarf.TagUnionType, dwarf.TagEnumerationType,
			dwarf.TagPointerType, dwarf.TagSubroutineType, dwarf.TagTypedef, dwarf.TagUnspecifiedType:
			if s.Name != "" {
				x.types = append(x.types, typeEntry{u.qualify(s.Name), s.Offset, uint32(s.Value)})
			}
		}
	})
	slices.SortFunc(x.compiled, func(a, b *Func) int { return cmp.Compare(a.Entry, b.Entry) })
	x.calls, x.types, x.globals = slices.Clone(x.calls), slices.Clone(x.types), slices.Clone(x.globals) // without the room that append left
	return x
}

// addFunc returns nil unless the function has code.
func (x *unitIndex) addFunc(u *Unit, s *debuginfo.Summary) *Func {
	fn := &Func{Name: u.qualify(s.Name), Wrapper: s.Wrapper, Offset: s.Offset, Origin: cmp.Or(s.Origin, s.Offset), Unit: u}
	if s.Abstract {
		x.abstract = append(x.abstract, fn)
	}
	if s.Start == 0 {
		return nil
	}
	if fn.Name == "" && s.Origin != 0 {
		fn.Name = u.Module.nameAt(s.Origin)
	}
	fn.Entry, fn.End = s.Start+u.Module.Bias, s.End+u.Module.Bias
	fn.firstCall, fn.endCall = int32(len(x.calls)), int32(len(x.calls))
	x.compiled = append(x.compiled, fn)
	return fn
}

func (x *unitIndex) addCall(in *Func, s *debuginfo.Summary) {
	caller := int32(len(x.calls)) - 1
	for caller >= in.firstCall && x.calls[caller].entry != s.Caller {
		caller = x.calls[caller].caller
	}
	if caller < in.firstCall {
		caller = -1
	}
	if in.firstCall == in.endCall {
		x.inlining = append(x.inlining, in)
	}
	x.calls = append(x.calls, inlinedCall{s.Offset, s.Origin, int32(s.Value), caller})
	in.endCall = int32(len(x.calls))
}
