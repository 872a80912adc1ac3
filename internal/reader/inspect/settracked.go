package inspect

import (
	"crypto/ed25519"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/symbols"
)

// The runtime ends a program that gives a finalizer, a cleanup or a weak pointer to data outside the heap, which is where set puts
// new data. A build's calls show for which types it can do that: AddCleanup and weak.Make have a copy for each, and SetFinalizer is passed one.
// The standard library tracks only its own objects, and the Ed25519 keys that it signs with.

const setFinalizer = "runtime.SetFinalizer"

var (
	trackerCopy = lazy.Regexp(`^(?:runtime\.AddCleanup|weak\.Make)\[go\.shape\.(?:\[\d+\])*(struct \{ [^ ;]+|[^],]+)`)
	signer      = lazy.Regexp(`^crypto/ed25519\.(.*\.)?[sS]ign$`)
)

// trackers says what the code outside the standard library tracks.
type trackers struct {
	shapes []string
	// finalized has the descriptors of the pointers' types, and zero for one that is known only when the call is made.
	finalized []uint64
	signs     bool
}

func (s *tables) findTrackers() (found trackers) {
	isTracker := func(fn *symbols.Func) bool {
		return fn.Name == setFinalizer || strings.HasPrefix(fn.Name, "weak.") || trackerCopy().MatchString(fn.Name) || signer().MatchString(fn.Name)
	}
	if slices.ContainsFunc(s.table.FuncsNamed(setFinalizer), func(fn *symbols.Func) bool { return fn.Entry != 0 && fn.MayBeValue() }) {
		found.finalized = append(found.finalized, 0) // a call through a value can be anywhere
	}
	for caller, call := range s.places.Machine.CallsOf(isTracker) {
		if !caller.Wrapper && s.libraries.IsStandard(caller.File()) {
			continue
		}
		names := []string{s.places.Machine.Callee(call).Name}
		if names[0] == setFinalizer {
			found.finalized = append(found.finalized, s.places.Machine.Code(caller).FixedFirstArgument(call.PC))
		}
		found.signs = found.signs || !caller.Wrapper && signer().MatchString(names[0])
		for _, inlined := range s.table.CallsAt(call.PC) {
			names = append(names, inlined.Func.Name)
		}
		for _, name := range names {
			if match := trackerCopy().FindStringSubmatch(name); match != nil {
				found.shapes = append(found.shapes, match[1])
			}
		}
	}
	return found
}

// MayBeTracked implements values.Space. It takes a type with no pointers.
func (x *setter) MayBeTracked(typ types.Type) bool {
	found := x.tables.trackers()
	// Every program with TLS can sign. Only one that does so by itself is likely to cut a key from a longer slice.
	size := x.image().Size(typ)
	mayHaveKey := size == ed25519.PrivateKeySize && len(x.tables.table.UnitsOf("crypto/ed25519")) > 0 || size >= ed25519.PrivateKeySize && found.signs
	return hasPart(typ, func(part types.Type) bool {
		return mayHaveKey && mayHaveShape(part, "uint8") ||
			slices.ContainsFunc(found.shapes, func(shape string) bool { return mayHaveShape(part, shape) }) ||
			slices.ContainsFunc(found.finalized, func(descriptor uint64) bool { return x.mayPointTo(descriptor, part) })
	})
}

// mayPointTo reports whether a pointer, whose type has a descriptor, may lead to a value of some type or to an array of those.
func (x *setter) mayPointTo(descriptor uint64, typ types.Type) bool {
	if descriptor == 0 {
		return true
	}
	described, err := x.image().TypeAt(x.mem.ToProcess(descriptor))
	if err != nil {
		return true
	}
	pointer, isPointer := described.Underlying().(*types.Pointer)
	if !isPointer {
		return false
	}
	element := pointer.Elem().Underlying()
	for array, ok := element.(*types.Array); ok; array, ok = element.(*types.Array) {
		element = array.Elem().Underlying()
	}
	return types.Identical(element, typ.Underlying())
}

// mayHaveShape takes the name of a basic type or of an array's elements, or that of a struct up to the name of its first field.
func mayHaveShape(typ types.Type, shape string) bool {
	if shape == types.TypeString(typ, nil) {
		return true
	}
	switch typ := typ.Underlying().(type) {
	case *types.Basic:
		return shape == types.Typ[typ.Kind()].Name()
	case *types.Struct:
		const hashedLength = 64 // the compiler puts a hash in the place of a long name
		return len(shape) == hashedLength || typ.NumFields() > 0 && strings.HasPrefix(shape, "struct") && strings.HasSuffix(shape, typ.Field(0).Name())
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
