package variables

import (
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
)

// A function is one compiled function, with all that is inlined into it. It never changes.
type function struct {
	*symbols.Func
	table     *symbols.Table
	code      machine.Code    // nil if it could not be decoded
	blocks    *machine.Blocks // likewise
	instances map[dwarf.Offset]*godwarf.Tree
	// loopBodies has the first line of each range-over-func body that is inlined in it.
	loopBodies []int
	// allLoopBodies has those that are not inlined too.
	allLoopBodies []int
	// exposedHomes has the offsets of the arguments' slots that a pointer may reach.
	exposedHomes []Span
}

// function returns nil if the DWARF cannot be read.
func (f *Finder) function(compiled *symbols.Func) *function {
	return f.functions.Get(compiled, func() *function {
		tree, err := compiled.Tree()
		if err != nil {
			return nil
		}
		fn := &function{Func: compiled, table: f.table, code: f.program.Code(compiled), instances: map[dwarf.Offset]*godwarf.Tree{}}
		if fn.code != nil {
			fn.blocks = fn.code.Blocks()
		}
		fn.index(tree)
		fn.exposedHomes = fn.findExposedHomes()
		for _, inlined := range compiled.Inlines() {
			if places.IsLoopBody(inlined) {
				fn.loopBodies = append(fn.loopBodies, inlined.DeclLine())
			}
		}
		for _, made := range slices.Concat(compiled.Inlines(), f.program.Outline(compiled).Closures) {
			if places.IsLoopBody(made) {
				fn.allLoopBodies = append(fn.allLoopBodies, made.DeclLine())
			}
		}
		return fn
	})
}

func (f *function) index(node *godwarf.Tree) {
	if node.Tag == dwarf.TagSubprogram || node.Tag == dwarf.TagInlinedSubroutine {
		f.instances[node.Offset] = node
	}
	for _, child := range node.Children {
		f.index(child)
	}
}

func (f *function) isOptimised() bool { return f.Unit.Optimised }

// LoopOwner returns the name of the function that a loop's body was written in. It leaves any other name alone.
func LoopOwner(name string) string {
	if !strings.Contains(name, "-range") {
		return name
	}
	return loopSuffix().ReplaceAllString(name, "")
}

var loopSuffix = lazy.Regexp(`(-range\d+)+$`)

// declarations returns the variables of one instance, without those inlined into it.
func declarations(node *godwarf.Tree) (entries []*godwarf.Tree) {
	for _, child := range node.Children {
		switch child.Tag {
		case dwarf.TagVariable, dwarf.TagFormalParameter:
			entries = append(entries, child)
		case dwarf.TagLexDwarfBlock:
			entries = append(entries, declarations(child)...)
		}
	}
	return entries
}

func declaredAs(entry *godwarf.Tree) (name string, line int) {
	name, _ = entry.Val(dwarf.AttrName).(string)
	number, _ := entry.Val(dwarf.AttrDeclLine).(int64)
	return name, int(number)
}

// Declares reports whether a compiled function has a variable of a name, anywhere in it.
func (f *Finder) Declares(compiled *symbols.Func, name string) bool {
	tree, err := compiled.Tree()
	return err == nil && slices.ContainsFunc(declarations(tree), func(entry *godwarf.Tree) bool {
		declared, _ := declaredAs(entry)
		return strings.TrimPrefix(declared, "&") == name
	})
}

// typeOf returns nil if an entry's type cannot be read.
func typeOf(fn *symbols.Func, entry *godwarf.Tree) godwarf.Type {
	offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
	typ, err := fn.Unit.Module.TypeAt(offset)
	if err != nil {
		return nil
	}
	return typ
}

// underlying also sees through the name that generic code gives a shape, at which godwarf.ResolveTypedef stops.
func underlying(typ godwarf.Type) godwarf.Type {
	typ = godwarf.ResolveTypedef(typ)
	if parameter, ok := typ.(*godwarf.ParametricType); ok {
		return underlying(parameter.Type)
	}
	return typ
}

// lineAt returns the line of an instruction as one instance sees it: that of the
// call, for what is inlined into it, and zero for what is outside it.
func (f *function) lineAt(instance *godwarf.Tree, i int) int {
	for _, call := range f.table.CallsAt(f.code[i].PC) {
		if call.Func != nil && call.Func.Offset == instance.Offset {
			return call.Line
		}
	}
	return 0
}
