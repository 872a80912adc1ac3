//go:build ignore

package runtime

// A framework's context may hold its request, and yet not pass on that request's values.

import (
	"internal/abi"
	"internal/goarch"
	"internal/runtime/atomic"
	"unsafe"
)

// lullHTTPRequest has the types *http.Request and context.Context, and where a request has its context.
var lullHTTPRequest struct {
	typ, contextType *abi.Type
	context          uintptr
}

// LullKnowRequests takes a nil *http.Request, and the offset of a request's context.
func LullKnowRequests(request any, context uintptr) {
	lullHTTPRequest.typ, lullHTTPRequest.context = efaceOf(&request)._type, context
	for _, field := range lullHTTPRequest.typ.Elem().StructType().Fields {
		if field.Offset == context {
			lullHTTPRequest.contextType = field.Typ
		}
	}
}

// LullHeldBy returns the one request that a context or its parents have in a field, or nil.
func LullHeldBy(context LullContext) *LullInbound { return lullSearch{left: 64}.run(context) }

// lullRequestIn also finds the request that a context's Value would return. It does not
// call that method, which may be the program's own and take a lock that its caller holds.
func lullRequestIn(context LullContext) *LullInbound {
	return lullSearch{left: 4 * LullMaxContextDepth, findsValues: true}.run(context)
}

func (s lullSearch) run(context LullContext) *LullInbound {
	s.inInterface((*iface)(noescape(unsafe.Pointer(&context))))
	if s.several {
		return nil
	}
	return s.found
}

type lullSearch struct {
	left        int // structs to look into
	findsValues bool
	found       *LullInbound
	several     bool
}

func (s *lullSearch) add(in *LullInbound) {
	s.found, s.several = in, s.several || s.found != nil && s.found != in
}

// mayBeParent is also true of an interface of the program's own, which may extend context.Context.
func (s *lullSearch) mayBeParent(of *abi.Type, field *abi.StructField) bool {
	if field.Typ.Kind() != abi.Interface || s.findsValues && !field.Embedded() && lullInheritsValue(of) {
		return false
	}
	if field.Typ == lullHTTPRequest.contextType {
		return true
	}
	if s.findsValues {
		for _, method := range field.Typ.InterfaceType().Methods {
			if field.Embedded() || toRType(field.Typ).nameOff(method.Name).Name() == "Deadline" {
				return true
			}
		}
	}
	return false
}

// lullInheritsValue reports whether a struct is known to have its Value from an embedded field, so that it asks no other.
// The compiler makes a wrapper for such a method, but also for each method of a generic type.
func lullInheritsValue(t *abi.Type) bool {
	typ := toRType(t)
	if name := typ.string(); t.Uncommon() == nil || name[len(name)-1] == ']' {
		return false
	}
	for _, method := range t.Uncommon().ExportedMethods() {
		if typ.nameOff(method.Name).Name() == "Value" {
			code := findfunc(uintptr(typ.textOff(method.Tfn)))
			return code.valid() && code.funcID == abi.FuncIDWrapper
		}
	}
	return false
}

// inServers reports whether a struct is the context that a server gave its handler, and takes the request from it.
func (s *lullSearch) inServers(t *abi.Type, at unsafe.Pointer) bool {
	for _, field := range t.StructType().Fields {
		switch value := add(at, field.Offset); field.Typ {
		case abi.TypeFor[LullCarrier]():
			s.add((*LullCarrier)(value).Request)
			return true
		case abi.TypeFor[*LullInbound](): // fasthttp uses a context again, so it counts only on its request's goroutines
			if in := *(**LullInbound)(value); in != nil && in == getg().lull.Serving {
				s.add(in)
			}
			return true
		}
	}
	return false
}

func (s *lullSearch) inInterface(i *iface) {
	if i.tab == nil {
		return
	}
	if t := i.tab.Type; t.IsDirectIface() {
		s.inValue(t, unsafe.Pointer(&i.data), true)
	} else {
		s.inValue(t, i.data, true)
	}
}

// inValue looks into a struct or a pointer to one. What an interface holds by value is fixed.
func (s *lullSearch) inValue(t *abi.Type, at unsafe.Pointer, fixed bool) {
	if t.Kind() == abi.Pointer {
		t, at, fixed = t.Elem(), *(*unsafe.Pointer)(at), false
	}
	if s.left--; s.left < 0 || at == nil || t.Kind() != abi.Struct || !t.Pointers() || s.findsValues && s.inServers(t, at) {
		return
	}
	if own := &getg().stack; own.lo <= uintptr(at) && uintptr(at) < own.hi { // no other goroutine can reach it
		fixed = true
	}
	for _, field := range t.StructType().Fields {
		switch value := add(at, field.Offset); {
		case field.Typ == lullHTTPRequest.typ:
			if request := *(*unsafe.Pointer)(value); request != nil {
				s.inChanging(add(request, lullHTTPRequest.context))
			}
		case s.mayBeParent(t, &field) && (fixed || toRType(t).pkgpath() == "context"): // that package never replaces a parent
			s.inInterface((*iface)(value))
		case s.mayBeParent(t, &field):
			s.inChanging(value)
		case field.Embedded():
			s.inValue(field.Typ, value, fixed)
		}
	}
}

// inChanging takes a context that another goroutine may be replacing, so that its two words may not
// belong together. It trusts no type: most contexts begin with their parent, and a request's is sealed.
func (s *lullSearch) inChanging(context unsafe.Pointer) {
	type node struct {
		methods, parent uintptr
		seal, request   uintptr // a LullCarrier
	}
	at := *(*uintptr)(add(context, goarch.PtrSize))
	if left := s.left; s.findsValues {
		s.left = LullMaxContextDepth // a count of its own, since a context may be its own ancestor
		s.inUnsureInterface(*(*uintptr)(context), at)
		s.left = left
	}
	for range LullMaxContextDepth {
		span := spanOfHeap(at)
		if span == nil || at%goarch.PtrSize != 0 || at+unsafe.Sizeof(node{}) > span.base()+span.npages*pageSize {
			return
		}
		n := *(*node)(unsafe.Pointer(at))
		if n.request != 0 && n.seal == n.request^LullSeal {
			s.add((*LullInbound)(unsafe.Pointer(n.request)))
			return
		}
		at = n.parent
	}
}

// inUnsureInterface finds the parents that are not at a context's start. A type is only a hint of where to look,
// so it makes no pointer of what it reads, and takes only a sealed request.
func (s *lullSearch) inUnsureInterface(methods, data uintptr) {
	if !lullIsItab(methods) {
		return
	}
	t := (*itab)(unsafe.Pointer(methods)).Type
	for t.IsDirectIface() && t.Kind() == abi.Struct { // the data is the struct's one pointer
		field := &t.StructType().Fields[0]
		if t = field.Typ; !field.Embedded() && t != lullHTTPRequest.typ {
			return
		}
	}
	s.inUnsure(t, data)
}

// inUnsure takes the address of a struct, with its type or that of a pointer to it.
func (s *lullSearch) inUnsure(t *abi.Type, at uintptr) {
	if t.Kind() == abi.Pointer {
		t = t.Elem()
	}
	if s.left--; s.left < 0 || at == 0 || t.Kind() != abi.Struct || !t.Pointers() {
		return
	}
	for _, field := range t.StructType().Fields {
		if field.Typ == abi.TypeFor[LullCarrier]() {
			seal, request := lullPeek(at+field.Offset), lullPeek(at+field.Offset+goarch.PtrSize)
			if request != 0 && seal == request^LullSeal {
				s.add((*LullInbound)(unsafe.Pointer(request)))
			}
			return
		}
	}
	for _, field := range t.StructType().Fields {
		switch value := at + field.Offset; {
		case s.mayBeParent(t, &field):
			s.inUnsureInterface(lullPeek(value), lullPeek(value+goarch.PtrSize))
		case field.Typ == lullHTTPRequest.typ, field.Embedded() && field.Typ.Kind() == abi.Pointer:
			s.inUnsure(field.Typ, lullPeek(value))
		case field.Embedded():
			s.inUnsure(field.Typ, value)
		}
	}
}

// lullPeek returns a word of the heap, or zero for any other address.
func lullPeek(at uintptr) uintptr {
	if at%goarch.PtrSize != 0 || spanOfHeap(at) == nil {
		return 0
	}
	return *(*uintptr)(unsafe.Pointer(at))
}

// lullKnownItabs spares most searches of the runtime's table.
var lullKnownItabs [61]atomic.Uintptr

// lullIsItab reports whether a word can be the first of an interface. It reads nothing at that address.
func lullIsItab(word uintptr) bool {
	if word == 0 {
		return false
	}
	known := &lullKnownItabs[word%uintptr(len(lullKnownItabs))]
	if known.Load() == word {
		return true
	}
	table := (*itabTableType)(atomic.Loadp(unsafe.Pointer(&itabTable)))
	for _, entry := range unsafe.Slice(&table.entries[0], table.size) {
		if uintptr(unsafe.Pointer(entry)) == word {
			known.Store(word)
			return true
		}
	}
	return false
}
