package values

import (
	"errors"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/expr"
)

// protobufFields are in generated messages, and say nothing about them.
var protobufFields = []string{"state", "sizeCache", "unknownFields", lazyField, "XXX_raceDetectHookData"}

// lazyField has the bytes of the fields that a message has not decoded yet. Those are nil until their getters are called.
const lazyField = "XXX_lazyUnmarshalInfo"

var errUndecoded = errors.New("it may be set but not decoded yet, and its getter cannot be run")

// isMessage goes by names that only generated code has.
func isMessage(s *types.Struct) bool {
	return s.NumFields() > 0 && definedName(s.Field(0).Type()) == "google.golang.org/protobuf/internal/impl.MessageState" || hasLazyField(s)
}

func hasLazyField(s *types.Struct) bool {
	return slices.ContainsFunc(slices.Collect(s.Fields()), func(field *types.Var) bool { return field.Name() == lazyField })
}

// lazyGetter returns the name of the method that has the true value of a struct's field, or "" if the field has.
func lazyGetter(v expr.Value, i int) string {
	structure := v.Type.Underlying().(*types.Struct)
	name, isHidden := strings.CutPrefix(structure.Field(i).Name(), "xxx_hidden_")
	if !isHidden || !is[*types.Pointer](structure.Field(i).Type()) || has(structure.Field(i).Type().Underlying().(*types.Pointer).Elem(), types.IsString) ||
		!hasLazyField(structure) {
		return ""
	}
	var r reading
	if r.number(v.Field(i)) != 0 || r.err != nil || r.number(v, lazyField) == 0 && r.err == nil {
		return ""
	}
	return "Get" + name
}

// decoded gives use what the getter of a message's lazy field returns.
func (r *Renderer) decoded(message expr.Value, getter string, use func(expr.Value)) error {
	pointer := message.Image.Words(types.NewPointer(message.Type), message.Addr)
	if err := r.ask(pointer, getter, func(v expr.Value) error { use(v); return nil }); err != nil {
		return errUndecoded
	}
	return nil
}
