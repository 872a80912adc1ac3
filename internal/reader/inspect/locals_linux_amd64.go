package inspect

import (
	"cmp"
	"reflect"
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
func (s *scope) locals(children int) []api.Variable { return s.localsAfter(sightings{}, children) }

// localsAfter is locals for one of several frames that are read from one memory.
func (s *scope) localsAfter(seen sightings, children int) []api.Variable {
	r := renderer{mem: s.mem, budget: maxGrandchildren, width: maxLocalLine}
	bindings := s.bindings("")
	list := make([]api.Variable, 0, len(bindings))
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(bindings, func(a, b *binding) int { return rank[a.argument] - rank[b.argument] })
	for _, b := range bindings {
		at, expr := s.locate(b), b.name
		if b.shadowed {
			expr = ""
		}
		described := seen.describe(&r, at, expr, b.extent(children))
		if b.unsure {
			doubt(&described)
		}
		described.Name, described.Argument = cmp.Or(expr, "("+b.name+")"), b.argument
		list = append(list, described)
	}
	return list
}

// An extent says how much of a variable to read, and how deep to list its children.
type extent struct {
	load  proc.LoadConfig
	depth int
	brief bool // as a caller's variables are in a stack or a recording, which has many callers
}

func (b *binding) extent(children int) extent {
	e := extent{load: localLoad, depth: children, brief: children != localsChildren && b.frame.inCall}
	facts := b.frame.symbols.factsOf(b.typ)
	machinery := e.brief && facts.machinery
	switch kind := godwarf.ResolveTypedef(b.typ); {
	case isContext(b), e.brief && is[*godwarf.FuncType](kind),
		e.brief && children == stackChildren && !facts.own && (machinery || is[*godwarf.InterfaceType](kind)):
		e.load, e.depth = shallowLoad, 0
	case !facts.own || machinery: // the insides of a library are large, and seldom of interest
		e.load.MaxVariableRecurse, e.depth = 0, min(children, localsChildren)
	}
	return e
}

func is[Kind godwarf.Type](typ godwarf.Type) bool {
	_, ok := typ.(Kind)
	return ok
}

// read loads a variable. It gives it no name, which Delve would extend for each field.
func (at located) read(mem *memory, e extent) *proc.Variable {
	s, typ := at.frame.symbols, at.typ
	facts := s.factsOf(typ)
	pruned := e.brief && facts.plain != nil && at.holes == nil
	if pruned {
		typ = facts.plain
	}
	v := newVariable("", at.addr, typ, s.info, mem)
	loadValue(v, e.load)
	at.holes.mask(v)
	if inner := behindPointers(v); !pruned && e.brief {
		dropMachinery(inner)
	} else if pruned && inner.Kind == reflect.Struct && inner.Addr != 0 && !inner.OnlyAddr {
		inner.Len = facts.fields
	}
	return v
}

// typeFacts is what every variable of a type would have to work out.
type typeFacts struct {
	own, machinery bool
	size           int64
	plain          godwarf.Type // see withoutMachinery
	fields         int64        // that it had before
}

func (s *symbols) factsOf(typ godwarf.Type) *typeFacts {
	facts := s.typeFacts[typ]
	if facts == nil {
		facts = &typeFacts{size: typ.Size(), own: s.libraries.ownsType(typ), machinery: isMachinery(typ, machineryLevels)}
		if facts.machinery {
			facts.plain, facts.fields = withoutMachinery(typ)
		}
		if s.typeFacts == nil || len(s.typeFacts) >= maxCallSites {
			s.typeFacts = map[godwarf.Type]*typeFacts{}
		}
		s.typeFacts[typ] = facts
	}
	return facts
}

// ownsType reports whether a type is made of basic types and the program's own.
func (l *libraries) ownsType(typ godwarf.Type) bool {
	name, _, _ := strings.Cut(strings.TrimLeft(typeName(typ), "*[]0123456789"), "[")
	dot := strings.LastIndex(name, ".")
	return dot < 0 || l.ownsPackage(name[:dot])
}
