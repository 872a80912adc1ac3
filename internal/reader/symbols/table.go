// Package symbols is what one build and its plugins say of themselves: functions, lines,
// inlined calls, types and globals. Frame sizes and lines come from the runtime's own table,
// as they do in a traceback, and the rest from the DWARF.
//
// Loading only inflates the DWARF. Each compile unit is indexed when it is first needed, and
// what has been filled in never changes. So a [Table] and all that it returns are safe for
// concurrent use, and must not be modified.
//
// Addresses are the file's, plus the bias that its [Image] was given.
package symbols

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/base/memo"
)

// A Table has the symbols of one build.
type Table struct {
	// Modules are the executable, and then its plugins.
	Modules []*Module

	units     []*Unit
	byPackage map[string][]*Unit
	packages  map[string]string

	funcs   func() funcIndex
	globals func() map[string]*Global
	types   func() map[string]typeRef // Go's
	cTypes  func() map[string]typeRef
	files   func() []string

	funcsByName   memo.Map[string, *Func]
	globalsByName memo.Map[string, *Global]
	calls         memo.Map[uint64, []Call]
	frames        memo.Map[uint64, *GoFrame]
}

// ErrNoRuntime says that a file lacks the symbols of Go's runtime.
var ErrNoRuntime = errors.New("there are no symbols for the runtime")

// Load reads the executable, and then each plugin.
func Load(images ...Image) (*Table, error) {
	t := &Table{byPackage: map[string][]*Unit{}, packages: map[string]string{}}
	t.calls.Limit, t.frames.Limit = 1<<16, 1<<16
	t.funcs, t.globals = sync.OnceValue(t.indexFuncs), sync.OnceValue(t.indexGlobals)
	t.types = sync.OnceValue(func() map[string]typeRef { return indexTypes(t.byPackage["runtime"]) })
	t.cTypes = sync.OnceValue(func() map[string]typeRef { return indexTypes(t.byPackage[""]) })
	t.files = sync.OnceValue(t.listFiles)
	for i, image := range images {
		module, err := loadModule(t, i, image)
		if err != nil {
			return nil, err
		}
		t.Modules, t.units = append(t.Modules, module), append(t.units, module.units...)
		for _, unit := range module.units {
			t.byPackage[unit.Path] = append(t.byPackage[unit.Path], unit)
			if unit.Name != "" {
				t.packages[unit.Path] = unit.Name
			}
		}
	}
	return t, nil
}

// Fresh returns another table of the same DWARF, with nothing decoded. What is decoded through it goes with it.
func (t *Table) Fresh() (*Table, error) {
	var images []Image
	for _, m := range t.Modules {
		images = append(images, Image{m.image.Data, m.image.Owner, m.image.Bias, m.sections})
	}
	return Load(images...)
}

// Units returns the compile units of all modules.
func (t *Table) Units() []*Unit { return t.units }

// UnitsOf returns those of one package.
func (t *Table) UnitsOf(importPath string) []*Unit { return t.byPackage[importPath] }

// Packages returns the name of each package that has a compile unit, by its import path.
func (t *Table) Packages() map[string]string { return t.packages }

// DebugBytes is the size of the DWARF, uncompressed.
func (t *Table) DebugBytes() (total int64) {
	for _, m := range t.Modules {
		total += m.debugBytes
	}
	return total
}

// Sections returns the uncompressed DWARF, which is in the heap. Each section is an allocation of its own.
func (t *Table) Sections() (all [][]byte) {
	for _, m := range t.Modules {
		all = slices.AppendSeq(all, maps.Values(m.sections))
	}
	return all
}

// inParallel fills something in for each unit, on all cores. If that panics, it does so again for whoever uses it.
func inParallel(units []*Unit, work func(*Unit)) {
	largestFirst := slices.SortedFunc(slices.Values(units), func(a, b *Unit) int { return cmp.Compare(b.size(), a.size()) })
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(units)) {
		workers.Go(func() {
			defer func() { _ = recover() }()
			for i := next.Add(1); i <= int64(len(units)); i = next.Add(1) {
				work(largestFirst[i-1])
			}
		})
	}
	workers.Wait()
}

// indexed returns some units, having indexed them.
func indexed(units []*Unit) []*Unit {
	inParallel(slices.DeleteFunc(slices.Clone(units), func(u *Unit) bool { return u.isIndexed.Load() }), func(u *Unit) { u.index() })
	return units
}

// once fills a field at its first use. Calls that overlap each do the work, and all get the first result.
func once[T any](field *atomic.Pointer[T], compute func() T) T {
	if field.Load() == nil {
		field.CompareAndSwap(nil, new(compute()))
	}
	return *field.Load()
}
