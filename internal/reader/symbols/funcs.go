package symbols

import (
	"debug/dwarf"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/debuginfo"
)

// A Func is a compiled function, one inlined copy of a function, or a function that
// has only such copies. Each has one *Func, so they can be compared.
type Func struct {
	// Name is as the linker spells it. Those of C begin with "C.".
	Name string
	// Entry and End are those of the compiled function, for a copy too. They are zero if there is none.
	Entry, End uint64
	// Offset is that of its entry in the DWARF. Origin is that of the entry which it is a copy of, or its own.
	Offset, Origin dwarf.Offset
	// Unit has its code.
	Unit *Unit
	// Inlined is nil unless it is a copy.
	Inlined *Inlining
	// Wrapper says that the compiler made it, only to call another.
	Wrapper bool

	firstCall, endCall int32 // in its unit's inlined calls
	inlines            atomic.Pointer[[]*Func]
	lines              atomic.Pointer[lineTable]
}

type funcIndex struct {
	all    []*Func
	byName []*Func // the same, sorted. A map would take seven times the memory.
}

func (x funcIndex) named(name string) []*Func {
	first := sort.Search(len(x.byName), func(i int) bool { return x.byName[i].Name >= name })
	end := first
	for end < len(x.byName) && x.byName[end].Name == name {
		end++
	}
	return x.byName[first:end:end]
}

func (t *Table) indexFuncs() funcIndex {
	type origin struct {
		module *Module
		offset dwarf.Offset
		name   string
	}
	var all []*Func
	isCompiled := map[origin]bool{} // of the abstract functions
	for _, unit := range indexed(t.units) {
		all = append(all, unit.index().compiled...)
		for _, fn := range unit.index().compiled {
			if fn.Origin != fn.Offset {
				isCompiled[origin{unit.Module, fn.Origin, fn.Name}] = true
			}
		}
	}
	for _, unit := range t.units {
		for _, abstract := range unit.index().abstract {
			if abstract.Entry == 0 && !isCompiled[origin{unit.Module, abstract.Offset, abstract.Name}] {
				all = append(all, abstract)
			}
		}
	}
	x := funcIndex{slices.Clone(all), all}
	slices.SortStableFunc(x.byName, func(a, b *Func) int { return strings.Compare(a.Name, b.Name) })
	return x
}

// Funcs returns the compiled functions, and then those that are only inlined. It indexes every unit.
func (t *Table) Funcs() []*Func { return t.funcs().all }

// FuncsNamed returns those of Funcs that have a name. A wrapper can share one, as can a plugin's copy.
func (t *Table) FuncsNamed(name string) []*Func { return t.funcs().named(name) }

// Func returns the first of FuncsNamed that is no wrapper, or nil. It indexes
// every unit only if the function has no code in its own package's.
func (t *Table) Func(name string) *Func {
	wanted := func(fn *Func) bool { return fn.Name == name && !fn.Wrapper }
	return t.funcsByName.Get(name, func() *Func {
		for _, unit := range t.byPackage[PackageOf(name)] {
			if i := slices.IndexFunc(unit.Funcs(), wanted); i >= 0 {
				return unit.Funcs()[i]
			}
		}
		if i := slices.IndexFunc(t.FuncsNamed(name), wanted); i >= 0 {
			return t.FuncsNamed(name)[i]
		}
		return nil
	})
}

// FuncAt returns the compiled function that has an address, or nil.
func (t *Table) FuncAt(pc uint64) *Func {
	for _, m := range t.Modules {
		if unit := m.unitAt(pc); unit != nil {
			funcs := unit.Funcs()
			if i := sort.Search(len(funcs), func(i int) bool { return funcs[i].Entry > pc }) - 1; i >= 0 && pc < funcs[i].End {
				return funcs[i]
			}
		}
	}
	return nil
}

// Compiled returns the function that a copy is inlined in, however deeply, and otherwise f.
func (f *Func) Compiled() *Func {
	for f.Inlined != nil {
		f = f.Inlined.Into
	}
	return f
}

// Tree decodes the function's entry, with its variables, blocks and inlined calls. The caller owns the result.
func (f *Func) Tree() (_ *godwarf.Tree, err error) {
	defer debuginfo.Catch(&err)
	return godwarf.LoadTree(f.Offset, f.Unit.Module.data, f.Unit.Module.Bias)
}

// DeclLine returns the line on which the function is declared, or zero.
func (f *Func) DeclLine() int {
	line, _ := f.Unit.Module.Entry(f.Origin).Val(dwarf.AttrDeclLine).(int64)
	return int(line)
}

// File returns the one in which the function's code begins, or "" if it has none.
func (f *Func) File() string {
	pc := f.Entry
	if f.Inlined != nil && len(f.Inlined.Ranges) == 0 {
		return ""
	} else if f.Inlined != nil {
		pc = f.Inlined.Ranges[0][0]
	}
	for _, call := range f.Unit.Module.table.CallsAt(pc) {
		if call.Func == f {
			return call.File
		}
	}
	return ""
}

// Package returns the import path in the function's name.
func (f *Func) Package() string { return PackageOf(f.Name) }
