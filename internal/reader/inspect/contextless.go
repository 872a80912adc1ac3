package inspect

import (
	"cmp"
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
	if _, isGeneric := b.Declared.(*godwarf.ParametricType); isGeneric || !isInterfaceType(b.Type) {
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
	if !isContext(b) {
		sameType, inner := st.sameDynamicType(s.valueOf(b), table)
		if inner.Type != nil && mayHoldRequest(inner.Type, maxPlainDepth) {
			return nil
		}
		return sameType
	}
	data, err := word(wordSize)
	if err != nil {
		return nil
	}
	return st.plainContext(s.valueOf(b), table, data, maxPlainParents, isOther)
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

// plainContext returns a condition that two words are a context of the same types as one, and of no request but some other.
// It is nil unless each of those types begins with its parent and holds no further context, as the standard library's do.
func (st *still) plainContext(v expr.Value, table, data *cond.Expr, parents int, isOther requestTest) *cond.Expr {
	sameType, v := st.sameDynamicType(v, table)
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
	}
	if hasCarrier(v.Type) {
		const requestAt = 2*wordSize + int64(unsafe.Offsetof(abi.LullCarrier{}.Request))
		return cond.And(sameType, isOther(cond.Load(cond.Offset(data, requestAt), wordSize)))
	}
	parent, ok := onlyParent(v)
	if !ok || parents == 0 {
		return nil
	}
	var plain *cond.Expr
	inParent := cond.Let(data, func(data *cond.Expr) *cond.Expr {
		plain = st.plainContext(parent, cond.Load(data, wordSize), cond.Load(cond.Offset(data, wordSize), wordSize), parents-1, isOther)
		return cmp.Or(plain, cond.Const(0))
	})
	if plain == nil {
		return nil
	}
	return cond.And(sameType, inParent)
}

// hasCarrier reports whether a context is the one that the hooks give a request.
func hasCarrier(typ types.Type) bool {
	holder, ok := typ.Underlying().(*types.Struct)
	return ok && holder.NumFields() == 2 && types.TypeString(holder.Field(1).Type(), nil) == "runtime.LullCarrier"
}

// onlyParent returns the context with which a struct begins, if a contextSearch could find no other in it.
func onlyParent(v expr.Value) (expr.Value, bool) {
	holder, ok := v.Type.Underlying().(*types.Struct)
	if !ok || holder.NumFields() == 0 || slices.ContainsFunc(slices.Collect(holder.Fields())[1:], mayLeadToContext) {
		return expr.Value{}, false
	}
	if types.TypeString(holder.Field(0).Type(), nil) == contextType {
		return v.Field(0), true
	}
	return onlyParent(v.Field(0))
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
