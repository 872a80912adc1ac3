package trap

// Most contexts begin with their parent, and requestIn follows those with no need of types. A context of the
// program's own may have its parent anywhere, or have several. This file finds those by the context's type.

import (
	"debug/elf"
	"reflect"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/inject/trap/cond"
)

// requestsAt returns forms of the request that a place's Context is of, the most thorough first. Each may fail.
func requestsAt(exe *elf.File, place Place) []*cond.Expr {
	untyped := requestIn(place.Context)
	if place.ContextMethods == nil {
		return []*cond.Expr{untyped}
	}
	either := cond.Let(cond.Try(untyped, cond.Const(0)), func(request *cond.Expr) *cond.Expr {
		return cond.If(request, request, requestByTypes(exe, place))
	})
	return []*cond.Expr{either, untyped}
}

// requestByTypes follows each context's first parent, and if that leads to no request, each one's last. The stub has no room for a full search.
func requestByTypes(exe *elf.File, place Place) *cond.Expr {
	// A walk is at the place's own context, at the address of an interface that has a parent, or at a request's address plus found.
	const start, found = 2, 1
	isFound := func(at *cond.Expr) *cond.Expr { return cond.BitAnd(at, cond.Const(found)) }
	return cond.Find(cond.Const(2), func(takesLast *cond.Expr) *cond.Expr {
		end := cond.Follow(cond.Const(start), func(at *cond.Expr) *cond.Expr {
			isStart := cond.Equal(at, cond.Const(start))
			table := cond.If(isStart, place.ContextMethods, wordAt(at, 0))
			next := cond.Let(cond.If(isStart, place.Context, wordAt(at, wordBytes)), func(data *cond.Expr) *cond.Expr {
				parent := parentIn(exe, data, pointerBytesBehind(wordAt(table, goruntime.ItabType)), takesLast)
				return cond.If(data, cond.If(isCarrier(data), cond.Offset(wordAt(data, 3*wordBytes), found), parent), data)
			})
			return cond.If(isFound(at), cond.Const(0), next)
		})
		return cond.Let(end, func(end *cond.Expr) *cond.Expr { return cond.Mul(isFound(end), cond.Offset(end, -found)) })
	})
}

// parentIn is the address of the first or last context.Context among some bytes, or zero.
func parentIn(exe *elf.File, start, size, takesLast *cond.Expr) *cond.Expr {
	return cond.Let(size, func(size *cond.Expr) *cond.Expr {
		return cond.Find(cond.Quo(size, cond.Const(wordBytes), false), func(i *cond.Expr) *cond.Expr {
			offset := cond.Let(cond.Mul(i, cond.Const(wordBytes)), func(offset *cond.Expr) *cond.Expr {
				return cond.If(takesLast, cond.Offset(cond.Sub(size, offset), -wordBytes), offset)
			})
			return cond.Let(cond.Add(start, offset), func(at *cond.Expr) *cond.Expr {
				isContext := cond.Let(wordAt(at, 0), func(table *cond.Expr) *cond.Expr {
					return cond.And(mayBeAddress(table), cond.Try(mayBeContexts(exe, table), cond.Const(0)))
				})
				return cond.Mul(isContext, at)
			})
		})
	})
}

// pointerBytesBehind takes the type in an interface. It says up to where there are pointers in what the interface's data word points to.
func pointerBytesBehind(typ *cond.Expr) *cond.Expr {
	byteAt := func(typ *cond.Expr, offset int64) *cond.Expr { return cond.Load(cond.Offset(typ, offset), 1) }
	isKind := func(typ *cond.Expr, kind reflect.Kind) *cond.Expr {
		return cond.Equal(cond.BitAnd(byteAt(typ, goruntime.TypeKind), cond.Const(goruntime.KindMask)), cond.Const(uint64(kind)))
	}
	isDirect := func(typ *cond.Expr) *cond.Expr {
		return cond.BitAnd(cond.BitOr(byteAt(typ, goruntime.TypeKind), byteAt(typ, goruntime.TypeFlags)), cond.Const(goruntime.DirectBit))
	}
	unwrapped := cond.Follow(typ, func(typ *cond.Expr) *cond.Expr { // a struct of one pointer is that pointer
		return cond.If(cond.And(isKind(typ, reflect.Struct), isDirect(typ)), wordAt(wordAt(typ, goruntime.StructFields), goruntime.FieldType), cond.Const(0))
	})
	return cond.Let(unwrapped, func(typ *cond.Expr) *cond.Expr {
		ofValue := cond.If(isKind(typ, reflect.Struct), wordAt(typ, goruntime.TypePointerBytes), cond.Const(0))
		return cond.If(isKind(typ, reflect.Pointer), wordAt(wordAt(typ, goruntime.ElemType), goruntime.TypePointerBytes), ofValue)
	})
}
