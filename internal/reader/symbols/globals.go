package symbols

import (
	"debug/dwarf"
	"iter"
	"maps"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// A Global is a variable of a package.
type Global struct {
	Name   string
	Addr   uint64
	Module *Module
	typ    dwarf.Offset
}

// Type returns nil if that cannot be read.
func (g *Global) Type() godwarf.Type {
	typ, _ := g.Module.TypeAt(g.typ)
	return typ
}

// Global returns nil if there is none of a name. The executable's comes before a plugin's.
func (t *Table) Global(name string) *Global {
	return t.globalsByName.Get(name, func() *Global {
		for _, unit := range t.byPackage[PackageOf(name)] {
			globals := unit.index().globals
			if i := slices.IndexFunc(globals, func(g Global) bool { return g.Name == name }); i >= 0 {
				return &globals[i]
			}
		}
		return t.globals()[name] // a linkname can define one in another package
	})
}

// Globals yields them all, in no order. It indexes every unit.
func (t *Table) Globals() iter.Seq[*Global] { return maps.Values(t.globals()) }

func (t *Table) indexGlobals() map[string]*Global {
	byName := map[string]*Global{}
	for _, unit := range slices.Backward(indexed(t.units)) {
		for i := range unit.index().globals {
			global := &unit.index().globals[i]
			byName[global.Name] = global
		}
	}
	return byName
}

// A Constant is an integer. The DWARF has no others, and calls untyped ones int.
type Constant struct {
	Name   string
	Value  int64
	Module *Module
	typ    dwarf.Offset
}

// Type returns nil if that cannot be read.
func (c *Constant) Type() godwarf.Type {
	typ, _ := c.Module.TypeAt(c.typ)
	return typ
}

// Is reports whether the constant is of a type.
func (c *Constant) Is(typ godwarf.Type) bool {
	return c.typ == typ.Common().Offset && c.Module.Index == typ.Common().Index
}

// Constants yields those that a package declares.
func (t *Table) Constants(importPath string) iter.Seq[*Constant] {
	return func(yield func(*Constant) bool) {
		for _, unit := range t.byPackage[importPath] {
			for i := range unit.index().constants {
				if !yield(&unit.index().constants[i]) {
					return
				}
			}
		}
	}
}

// Constant returns nil if a package has none of a name. Unlike other symbols, a constant has its path unescaped.
func (t *Table) Constant(importPath, name string) *Constant {
	whole := importPath + "." + name
	for constant := range t.Constants(importPath) {
		if constant.Name == whole {
			return constant
		}
	}
	return nil
}
