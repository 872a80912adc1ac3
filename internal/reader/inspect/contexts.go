package inspect

import (
	"go/types"
	"iter"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/token"
)

// The contexts in a goroutine's frames say which request it works for. An argument that is or
// holds an HTTP request counts too, since it lasts only as long as the call. A captured or local one does
// not: a worker may keep the request that started it. The hooks look into contexts by the same rules.

const contextType, requestType = "context.Context", "*net/http.Request"

// contexts yields the data words of the unwound frames' contexts, innermost first. In a handler they can only
// cast doubt, so there it looks at just the program's own frames, but also at the contexts that arguments hold.
func (st *still) contexts(ofHandler bool) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for depth, f := range st.frames[:min(len(st.frames), maxContextFrames)] {
			if f.Func == nil || ofHandler && st.libraries.Contains(f.File) {
				continue
			}
			s := st.scope(depth)
			for _, b := range slices.Backward(s.frames[0].bindings(func(b *binding) bool { return mayProve(b, ofHandler) })) {
				search := contextSearch{yield: yield, left: maxHolders, inContext: ofHandler}
				if !search.in(s.valueOf(b), true) {
					return
				}
			}
		}
	}
}

const maxContextFrames = 64

// contextCode returns the stub's code for the two words of a frame's innermost context. Either may be nil.
func (s *scope) contextCode() (methods, data *cond.Expr) {
	for _, b := range slices.Backward(s.frames[0].bindings(isContext)) {
		switch {
		case !b.Found():
		case b.Escaped || b.InClosure != 0:
			if addr, err := b.stubAddr(); err == nil {
				return wordAt(addr, 0), wordAt(addr, wordSize)
			}
		default:
			if data, err := b.code(wordSize, wordSize); err == nil {
				if methods, err := b.code(0, wordSize); err == nil {
					return methods, data
				}
				return nil, data
			}
		}
	}
	return nil, nil
}

// jobContextCode returns the code for the data word of a context in the struct that one of the frame's arguments points to.
func (s *scope) jobContextCode() *cond.Expr {
	isArgument := func(b *binding) bool { return b.Type != nil && b.Argument && !b.Captured && !b.Escaped }
	for _, b := range slices.Backward(s.frames[0].bindings(isArgument)) {
		_, isPointer := godwarf.ResolveTypedef(b.Type).(*godwarf.PtrType)
		field := fieldOfType(b.Type, contextType)
		if !isPointer || field == nil || !b.Found() {
			continue
		}
		if job, err := b.code(0, wordSize); err == nil {
			return cond.Load(cond.Offset(job, field.ByteOffset+wordSize), wordSize)
		}
	}
	return nil
}

// mayProve reports whether a variable is looked into for contexts.
func mayProve(b *binding, ofHandler bool) bool {
	return isContext(b) || b.Type != nil && b.Argument && !b.Captured && (nameOfType(b.Type) == requestType ||
		hasField(b.Type, requestType) || ofHandler && hasField(b.Type, contextType) || !ofHandler && isInterfaceType(b.Type))
}

func isContext(b *binding) bool { return b.Type != nil && nameOfType(b.Type) == contextType }

func nameOfType(typ godwarf.Type) string { return typ.Common().Name }

func isInterfaceType(typ godwarf.Type) bool {
	_, ok := godwarf.ResolveTypedef(typ).(*godwarf.InterfaceType)
	return ok
}

// hasField reports whether a struct, or the one that a pointer leads to, has a field of a type.
func hasField(typ godwarf.Type, fieldType string) bool { return fieldOfType(typ, fieldType) != nil }

// fieldOfType returns the first such field, or nil.
func fieldOfType(typ godwarf.Type, fieldType string) *godwarf.StructField {
	if pointer, ok := godwarf.ResolveTypedef(typ).(*godwarf.PtrType); ok {
		typ = pointer.Type
	}
	owner, ok := godwarf.ResolveTypedef(typ).(*godwarf.StructType)
	for i := 0; ok && i < len(owner.Field); i++ {
		if nameOfType(owner.Field[i].Type) == fieldType {
			return owner.Field[i]
		}
	}
	return nil
}

const maxHolders = 64

// A contextSearch looks into one variable.
type contextSearch struct {
	yield     func(uint64) bool
	left      int  // values to look into
	inContext bool // so the contexts in fields count, and not only the requests
}

// in reports whether to go on. Unless a value is opened, it counts only if it is a context or a request.
func (s *contextSearch) in(v expr.Value, opened bool) bool {
	var err error
	switch name := types.TypeString(v.Type, nil); {
	case name == requestType:
		if v, err = v.Member("ctx"); err != nil {
			return true
		}
		fallthrough
	case name == contextType && (opened || s.inContext):
		if word, err := v.Word(1); err != nil || word == 0 {
			return true
		} else if !s.yield(word) {
			return false
		}
		s.inContext = true
	case !opened || v.Type == nil:
		return true
	}
	if types.IsInterface(v.Type) {
		v, err = v.Dynamic()
	}
	if err != nil || v.Type == nil {
		return true
	}
	if _, ok := v.Type.Underlying().(*types.Pointer); ok {
		if types.TypeString(v.Type, nil) == requestType {
			return s.in(v, false)
		}
		v, err = v.Deref()
	}
	if s.left--; err != nil || s.left < 0 {
		return true
	}
	holder, ok := v.Type.Underlying().(*types.Struct)
	for i := 0; ok && i < holder.NumFields(); i++ {
		embedded := holder.Field(i).Embedded() && !types.IsInterface(holder.Field(i).Type())
		if !s.in(v.Field(i), embedded) {
			return false
		}
	}
	return true
}

// chainIn checks a copier's guesses at which words of the stack are contexts, and looks for those that it could not know.
func (st *still) chainIn(m *image.Image) token.Chain {
	if m.Unproven == nil && !m.Chain.LacksContext() {
		return m.Chain
	}
	disputed := m.Unproven != nil && m.Unproven.Disputed
	guessed, recorded := m.Chain, m.Chain
	if disputed {
		guessed = *m.Unproven
	} else if m.Unproven != nil {
		recorded = *m.Unproven
	}
	for context := range st.contexts(disputed && slices.Index(m.Chain.Goroutines, m.Chain.Request.Handler) == 0) {
		if slices.Contains(m.Proofs, context) {
			return guessed
		}
		if request := token.RequestIn(st.mem, context); request != 0 {
			if recorded.LacksContext() && request == recorded.Inbound {
				recorded.Unproven = false
			}
			break
		}
	}
	return recorded
}
