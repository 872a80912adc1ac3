package inspect

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
)

// How deep the children of a frame's variables go.
const (
	stackChildren    = 0 // a client asks for those that it wants
	localsChildren   = 1
	recordedChildren = 2 // a recording cannot be asked for more later
)

func childrenFor(detail api.Detail) int {
	if detail.Fields {
		return recordedChildren
	}
	return stackChildren
}

// maxGrandchildren is how many are listed in one frame.
const maxGrandchildren = 128

// localLoad is how much of each of a frame's variables is read.
var localLoad = proc.LoadConfig{FollowPointers: true, MaxVariableRecurse: 1, MaxStringLen: 200, MaxArrayValues: 16, MaxStructFields: 64}

// locals returns the frame's arguments, then its other variables.
func (s *scope) locals(children int) []api.Variable {
	r := renderer{mem: s.mem, budget: maxGrandchildren, width: maxLocalLine}
	list := []api.Variable{}
	bindings := s.bindings("")
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(bindings, func(a, b *binding) int { return rank[a.argument] - rank[b.argument] })
	for _, b := range bindings {
		brief := children != localsChildren && b.frame.inCall
		load, depth := b.extent(children, brief)
		at, expr := s.locate(b), b.name
		if b.shadowed {
			expr = ""
		}
		v := newVariable(b.name, at.addr, b.typ, s.globals.BinInfo, s.mem)
		loadValue(v, load)
		at.holes.mask(v)
		if brief {
			dropMachinery(v)
		}
		described := r.variable(v, expr, depth, 0)
		if b.unsure {
			doubt(&described)
		}
		described.Name, described.Argument = cmp.Or(expr, "("+b.name+")"), b.argument
		list = append(list, described)
	}
	return list
}

// extent says how much of a variable to read, and how deep to list its children. A
// caller's variables are brief in a stack or a recording, which has many callers.
func (b *binding) extent(children int, brief bool) (proc.LoadConfig, int) {
	load, own := localLoad, b.frame.symbols.libraries.ownsType(b.typ)
	_, isInterface := godwarf.ResolveTypedef(b.typ).(*godwarf.InterfaceType)
	machinery := brief && isMachinery(b.typ, machineryLevels)
	switch {
	case isContext(b), brief && children == stackChildren && !own && (machinery || isInterface):
		return shallowLoad, 0
	case !own || machinery: // the insides of a library are large, and seldom of interest
		load.MaxVariableRecurse = 0
		return load, min(children, localsChildren)
	}
	return load, children
}

// ownsType reports whether a type is made of basic types and the program's own.
func (l *libraries) ownsType(typ godwarf.Type) bool {
	name, _, _ := strings.Cut(strings.TrimLeft(typeName(typ), "*[]0123456789"), "[")
	dot := strings.LastIndex(name, ".")
	return dot < 0 || l.ownsPackage(name[:dot])
}
