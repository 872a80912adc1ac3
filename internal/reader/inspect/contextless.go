package inspect

import (
	"cmp"
	"errors"
	"go/types"
	"slices"
	"unsafe"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/token/abi"
)

// A requestTest is a condition on the address of a request.
type requestTest = func(request *cond.Expr) *cond.Expr

// contextless returns a condition under which contexts finds no request's, or only some other's, in a goroutine that runs no
// handler, and is at the same trap as the still's. It is nil if none can be written that the still's meets.
//
// The same return addresses mean the same variables. Each that is looked into must then
// hold the same type as now, as must a context's parents, up to the root or to the one that carries a request.
func (st *still) contextless(isOther requestTest) *cond.Expr {
	same, sp := cond.Const(1), st.frames[0].SP
	for depth, f := range st.frames[:min(len(st.frames), maxContextFrames)] {
		if f.Func == nil || f.System || f.Missing {
			return nil
		}
		if f.SP != st.frames[max(depth-1, 0)].SP {
			returnsTo := cond.Load(cond.Frame(int64(f.SP-sp)-wordSize), wordSize)
			same = cond.And(same, cond.Equal(returnsTo, cond.Const(st.process.ToProcess(f.PC))))
		}
		s := st.scope(depth)
		for _, b := range s.frames[0].bindings(func(b *binding) bool { return mayProve(b, false) }) {
			if !b.Found() {
				continue
			}
			plain := st.plainVariable(s, b, f.CFA-sp, isOther)
			if plain == nil {
				return nil
			}
			same = cond.And(same, plain)
		}
	}
	return same
}

// plainVariable returns a condition that a variable has no context but one like that which it has now,
// or else nil. The CFA of its frame lies some bytes above the stack pointer.
func (st *still) plainVariable(s *scope, b *binding, above uint64, isOther requestTest) *cond.Expr {
	if _, isGeneric := b.Declared.(*godwarf.ParametricType); isGeneric {
		return nil
	}
	imagined := binding{Variable: b.Variable, frame: &frame{Frame: stack.Frame{CFA: stack.ImaginedSP + above}}}
	word := func(offset int64) (*cond.Expr, error) { return imagined.code(offset, wordSize) }
	table, err := word(0)
	if err != nil {
		return nil
	}
	if pointer := table; b.Escaped {
		word = func(offset int64) (*cond.Expr, error) { return cond.Load(cond.Offset(pointer, offset), wordSize), nil }
		table = cond.Load(pointer, wordSize)
	}
	search := plainSearch{st, isOther}
	if !isInterfaceType(b.Type) {
		return search.pointer(s.valueOf(b), table, maxPlainParents)
	}
	sameType, inner := st.sameDynamicType(s.valueOf(b), table)
	if inner.Type == nil || !isContext(b) && !mayHoldRequest(inner.Type, maxPlainDepth) {
		return sameType
	}
	data, err := word(wordSize)
	if err != nil {
		return nil
	}
	if !isContext(b) {
		return allOf(sameType, search.pointer(inner, data, maxPlainParents))
	}
	return search.context(s.valueOf(b), table, data, maxPlainParents)
}

const maxPlainDepth, maxPlainParents = 8, 16

// sameDynamicType returns a condition that a word is an interface's first, or nil if that
// cannot be read. It also returns what the interface holds, which has no type if it is nil.
func (st *still) sameDynamicType(v expr.Value, table *cond.Expr) (*cond.Expr, expr.Value) {
	word, err := v.Word(0)
	if err != nil {
		return nil, expr.Value{}
	}
	if word == 0 {
		return cond.Not(table), expr.Value{}
	}
	if v, err = v.Dynamic(); err != nil || v.Type == nil {
		return nil, expr.Value{}
	}
	return cond.Equal(table, cond.Const(st.process.ToProcess(word))), v
}

// mayHoldRequest reports whether a contextSearch could find one in an argument that is no context.
func mayHoldRequest(typ types.Type, depth int) bool {
	if types.TypeString(typ, nil) == requestType || depth < 0 {
		return true
	}
	if pointer, ok := typ.Underlying().(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	holder, ok := typ.Underlying().(*types.Struct)
	for i := 0; ok && i < holder.NumFields(); i++ {
		field := holder.Field(i)
		if types.TypeString(field.Type(), nil) == requestType || field.Embedded() && mayHoldRequest(field.Type(), depth-1) {
			return true
		}
	}
	return false
}

// A plainSearch goes where a contextSearch may. It writes a condition that a value is made of the same types as
// the one that it is given, and leads to no request but some other. That is nil if it cannot be written.
type plainSearch struct {
	*still
	isOther requestTest
}

// context takes the two words of one.
func (s plainSearch) context(v expr.Value, table, data *cond.Expr, parents int) *cond.Expr {
	sameType, v := s.sameDynamicType(v, table)
	if v.Type == nil {
		return sameType
	}
	if name := types.TypeString(v.Type, nil); name == "context.backgroundCtx" || name == "context.todoCtx" {
		return sameType
	}
	if _, isPointer := v.Type.Underlying().(*types.Pointer); isPointer {
		var err error
		if v, err = v.Deref(); err != nil {
			return nil
		}
	} else if v.Size() == wordSize { // the data word may be the value itself
		return nil
	}
	if hasCarrier(v.Type) {
		return cond.And(sameType, s.isOther(wordAt(data, requestAt)))
	}
	return allOf(sameType, let(data, func(data *cond.Expr) *cond.Expr {
		if beginsWithContext(v.Type) {
			return s.fields(v, data, parents)
		}
		return allOf(s.untyped(data, maxUntyped), s.fields(v, data, parents))
	}))
}

const requestAt = 2*wordSize + int64(unsafe.Offsetof(abi.LullCarrier{}.Request))

// maxUntyped is enough to go by an http.ResponseWriter and its request, to a word that is no address.
const maxUntyped = 4

// untyped is the walk of token.RequestIn, which takes the second word of any context for its parent.
func (s plainSearch) untyped(node *cond.Expr, left int) *cond.Expr {
	if left == 0 {
		return cond.Not(node)
	}
	return cond.Let(node, func(node *cond.Expr) *cond.Expr {
		request := wordAt(node, requestAt)
		isCarrier := cond.Equal(cond.BitXor(wordAt(node, 2*wordSize), request), cond.Const(abi.LullSeal))
		onward := cond.If(isCarrier, s.isOther(request), s.untyped(wordAt(node, wordSize), left-1))
		return cond.Or(cond.Not(node), cond.Try(onward, cond.Const(1)))
	})
}

// fields takes the address of a value, which need not be a struct.
func (s plainSearch) fields(v expr.Value, addr *cond.Expr, parents int) *cond.Expr {
	holder, isStruct := v.Type.Underlying().(*types.Struct)
	if parents == 0 {
		return nil
	}
	var each []*cond.Expr
	for i := 0; isStruct && i < holder.NumFields(); i++ {
		if !mayLeadToContext(holder.Field(i)) {
			continue
		}
		field := v.Field(i)
		offset := int64(field.Addr - v.Addr)
		switch field.Type.Underlying().(type) {
		case *types.Interface:
			each = append(each, s.context(field, wordAt(addr, offset), wordAt(addr, offset+wordSize), parents-1))
		case *types.Pointer:
			each = append(each, s.pointer(field, wordAt(addr, offset), parents-1))
		default:
			each = append(each, s.fields(field, cond.Offset(addr, offset), parents))
		}
		if each[len(each)-1] == nil {
			return nil
		}
	}
	return allOf(each...)
}

// pointer takes one to an HTTP request, or to what may hold one or a context.
func (s plainSearch) pointer(v expr.Value, word *cond.Expr, parents int) *cond.Expr {
	if _, isPointer := v.Type.Underlying().(*types.Pointer); !isPointer {
		return nil
	}
	target, err := v.Deref()
	if errors.Is(err, expr.ErrNilPointer) {
		return cond.Not(word)
	} else if err != nil {
		return nil
	}
	return let(word, func(addr *cond.Expr) *cond.Expr { return s.fields(target, addr, parents) })
}

func wordAt(addr *cond.Expr, offset int64) *cond.Expr {
	return cond.Load(cond.Offset(addr, offset), wordSize)
}

// let is cond.Let, and is nil if its body is.
func let(x *cond.Expr, body func(*cond.Expr) *cond.Expr) *cond.Expr {
	var inner *cond.Expr
	bound := cond.Let(x, func(x *cond.Expr) *cond.Expr {
		inner = body(x)
		return cmp.Or(inner, cond.Const(0))
	})
	if inner == nil {
		return nil
	}
	return bound
}

// allOf is nil if any of them is.
func allOf(conditions ...*cond.Expr) *cond.Expr {
	if slices.Contains(conditions, nil) {
		return nil
	} else if len(conditions) == 0 {
		return cond.Const(1)
	}
	all := conditions[0]
	for _, next := range conditions[1:] {
		all = cond.And(all, next)
	}
	return all
}

// hasCarrier reports whether a context is the one that the hooks give a request.
func hasCarrier(typ types.Type) bool {
	holder, ok := typ.Underlying().(*types.Struct)
	return ok && holder.NumFields() == 2 && types.TypeString(holder.Field(1).Type(), nil) == "runtime.LullCarrier"
}

// beginsWithContext reports whether the second word of a struct is that of a context which fields looks into.
func beginsWithContext(typ types.Type) bool {
	holder, ok := typ.Underlying().(*types.Struct)
	if !ok || holder.NumFields() == 0 {
		return false
	}
	first := holder.Field(0)
	return types.TypeString(first.Type(), nil) == contextType || first.Embedded() && beginsWithContext(first.Type())
}

// mayLeadToContext reports whether a contextSearch could find one through a field of a context.
func mayLeadToContext(field *types.Var) bool {
	if name := types.TypeString(field.Type(), nil); name == contextType || name == requestType {
		return true
	}
	if !field.Embedded() {
		return false
	}
	holder, isStruct := field.Type().Underlying().(*types.Struct)
	_, isPointer := field.Type().Underlying().(*types.Pointer)
	return isPointer || isStruct && slices.ContainsFunc(slices.Collect(holder.Fields()), mayLeadToContext)
}
