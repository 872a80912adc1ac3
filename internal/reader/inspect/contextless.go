package inspect

import (
	"go/types"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/stack"
)

// contextless returns a condition under which contexts finds no request's in a goroutine that runs no
// handler, and is at the same trap as the still's. It is nil if none can be written that the still's meets.
//
// The same return addresses mean the same variables. Each that is looked into must then
// hold the same type as now, as must a context's parents, and none of those can carry a request.
func (st *still) contextless() *cond.Expr {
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
			plain := st.plainVariable(s, b, f.CFA-sp)
			if plain == nil {
				return nil
			}
			same = cond.And(same, plain)
		}
	}
	return same
}

// plainVariable returns a condition that a variable has no request's context, as it has none now,
// or else nil. The CFA of its frame lies some bytes above the stack pointer.
func (st *still) plainVariable(s *scope, b *binding, above uint64) *cond.Expr {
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
	return st.plainContext(s.valueOf(b), table, data, maxPlainDepth)
}

const maxPlainDepth = 8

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

// plainContext returns a condition that two words are a context of the same types as one that has only the standard library's, or else nil.
func (st *still) plainContext(v expr.Value, table, data *cond.Expr, parents int) *cond.Expr {
	sameType, v := st.sameDynamicType(v, table)
	if v.Type == nil {
		return sameType
	}
	switch types.TypeString(v.Type, nil) {
	case "context.backgroundCtx", "context.todoCtx":
		return sameType
	case "*context.cancelCtx", "*context.timerCtx", "*context.valueCtx", "*os/signal.signalCtx": // each begins with its parent
		parent, err := v.Member("Context")
		if err != nil || parents == 0 {
			return nil
		}
		if plain := st.plainContext(parent, cond.Load(data, wordSize), cond.Load(cond.Offset(data, wordSize), wordSize), parents-1); plain != nil {
			return cond.And(sameType, plain)
		}
	}
	return nil
}
