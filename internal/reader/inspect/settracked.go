package inspect

import (
	"crypto/ed25519"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/expr"
)

// The runtime ends a program that gives a finalizer, a cleanup or a weak pointer to data outside the heap, which is where set puts
// new data. A build's names show for which types it can do that: AddCleanup and weak.Make have a copy for each, and a finalizer is a func(*T).

var (
	trackerFunction = lazy.Regexp(`^(?:runtime\.AddCleanup|weak\.Make)\[go\.shape\.(?:\[\d+\])*(struct \{ [^ ]+|\w+)`)
	finalizerType   = lazy.Regexp(`^func\(\*(?:\[\d+\])*([^ ,()]+)\)$`)
)

// MayBeTracked implements values.Space. It takes a type with no pointers.
func (x *setter) MayBeTracked(typ types.Type) bool {
	var shapes []string
	// Every HTTP server has the copies for bytes, since crypto/ed25519 tracks the keys that it signs with.
	isReached := x.image().Size(typ) == ed25519.PrivateKeySize || x.tables.callsTrackers()
	for _, fn := range x.tables.table.Funcs() {
		if match := trackerFunction().FindStringSubmatch(fn.Name); match != nil && isReached {
			shapes = append(shapes, match[1])
		}
	}
	var finalized []types.Type
	if x.tables.table.Func("runtime.SetFinalizer") != nil {
		finalized = typesWithFinalizers(x.image().Program, x.tables.table.TypeNames())
	}
	return hasPart(typ, func(part types.Type) bool {
		return slices.ContainsFunc(finalized, func(other types.Type) bool { return types.Identical(part, other) }) ||
			slices.ContainsFunc(shapes, func(shape string) bool { return mayHaveShape(part, shape) })
	})
}

// callsTrackers reports whether the program's own code calls AddCleanup, or weak.Make, which may be inlined.
func (s *tables) callsTrackers() bool {
	for _, fn := range s.table.Funcs() {
		if fn.Entry == 0 || !s.libraries.OwnsPackage(fn.Package()) {
			continue
		}
		for _, call := range s.places.Machine.Outline(fn).Calls {
			if callee := s.places.Machine.Callee(call); callee != nil && (callee.Package() == "weak" || strings.HasPrefix(callee.Name, "runtime.AddCleanup[")) {
				return true
			}
		}
	}
	return false
}

func typesWithFinalizers(program *expr.Program, names []string) (list []types.Type) {
	for _, name := range names {
		if match := finalizerType().FindStringSubmatch(name); match != nil {
			list = append(list, program.Lookup(match[1]))
		}
	}
	return list
}

// mayHaveShape takes the name of a basic type, or that of a struct up to the name of its first field.
func mayHaveShape(typ types.Type, shape string) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Basic:
		return shape == types.Typ[typ.Kind()].Name()
	case *types.Struct:
		return typ.NumFields() > 0 && strings.HasPrefix(shape, "struct") && strings.HasSuffix(shape, typ.Field(0).Name())
	}
	return false
}

func hasPart(typ types.Type, isWanted func(types.Type) bool) bool {
	switch under := typ.Underlying().(type) {
	case *types.Array:
		return isWanted(typ) || hasPart(under.Elem(), isWanted)
	case *types.Struct:
		for field := range under.Fields() {
			if hasPart(field.Type(), isWanted) {
				return true
			}
		}
	}
	return isWanted(typ)
}
