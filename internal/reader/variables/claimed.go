package variables

import (
	"debug/dwarf"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token/abi"
)

// These take the DWARF's word for where a variable is, so what they give is no proof.

// A Claimed variable is in some pieces at some time.
type Claimed struct {
	Name   string
	Type   godwarf.Type
	Pieces []Piece
}

// AllClaimed lists the places of a compiled function's variables, with those that are inlined in it.
func (f *Finder) AllClaimed(compiled *symbols.Func) (all []Claimed) {
	tree, err := compiled.Tree()
	if err != nil {
		return nil
	}
	fn := &function{Func: compiled, instances: map[dwarf.Offset]*godwarf.Tree{}}
	var visit func(*godwarf.Tree)
	visit = func(node *godwarf.Tree) {
		if node.Tag == dwarf.TagSubprogram || node.Tag == dwarf.TagInlinedSubroutine {
			all = append(all, fn.claimedIn(node)...)
		}
		for _, child := range node.Children {
			visit(child)
		}
	}
	if visit(tree); fn.isOptimised() {
		fn.instances[fn.Offset] = tree
		for _, p := range fn.homes() { // which the DWARF often misses
			all = append(all, Claimed{Type: p.typ, Pieces: p.pieces})
		}
	}
	return all
}

func (f *function) claimedIn(instance *godwarf.Tree) (all []Claimed) {
	keepers := keepersIn(instance)
	for _, entry := range declarations(instance) {
		name, line := declaredAs(entry)
		typ := typeOf(f.Func, entry)
		if typ == nil {
			continue
		}
		k, form := keepers[abi.Variable{Name: name, Line: line}], shapeOf(f.Func, typ)
		if own, ok := oldSlot(k, typ); ok {
			all = append(all, Claimed{name, typ, wholeIn(own, typ.Size())})
		}
		if k.how == abi.Mark || k.how == abi.Address || abi.IsAdded(name) {
			form.words = nil
		}
		for _, c := range claimsOn(f.Func, entry, form) {
			all = append(all, Claimed{name, typ, c.pieces})
		}
	}
	return all
}

// ClaimedWords returns the cells of a frame's one-word variables whose names have a prefix, such as the compiler's own.
func (f *Finder) ClaimedWords(frame stack.Frame, prefix string) (cells []machine.Cell) {
	fn := f.function(frame.Compiled)
	if fn == nil || fn.instances[frame.Func.Offset] == nil {
		return nil
	}
	for _, entry := range declarations(fn.instances[frame.Func.Offset]) {
		if name, _ := declaredAs(entry); strings.HasPrefix(name, prefix) {
			if pieces := claimedAt(claimsOn(fn.Func, entry, shape{size: wordSize}), frame.At); len(pieces) == 1 {
				cells = append(cells, pieces[0].Cells[0])
			}
		}
	}
	return cells
}
