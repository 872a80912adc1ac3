package inspect

import (
	"encoding/binary"
	"fmt"
	"go/constant"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"
	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/internal/api"
)

// Limits on the one-line form of a value that is not a string.
const (
	maxLine      = 1000
	maxLocalLine = 240
	maxChildLine = 160
)

// A renderer turns Delve's variables into the API's.
type renderer struct {
	mem   *memory
	width int // of the outermost value
	// budget is how many more grandchildren may be listed.
	budget int
}

// variable describes a loaded variable, with children down to depth. Those of an
// array, slice or map are numbered from first.
func (r *renderer) variable(v *proc.Variable, expr string, depth, first int) api.Variable {
	r.correct(v)
	described := r.describe(delve.ConvertVar(v), v.Name, expr, depth, first, r.width)
	described.Type = v.TypeString()
	return described
}

// protobufFields are in every generated message, and say nothing about it.
var protobufFields = []string{"state", "sizeCache", "unknownFields"}

// correct drops what is of no use, and undoes the relocation of a
// position-independent program's addresses.
func (r *renderer) correct(v *proc.Variable) {
	renameArray(v.DwarfType)
	if v.Unreadable != nil {
		v.Children = nil
		return
	}
	if v.Kind == reflect.Struct && len(v.Children) > 0 && strings.HasSuffix(v.Children[0].TypeString(), ".MessageState") {
		v.Len -= int64(len(v.Children))
		v.Children = slices.DeleteFunc(v.Children, func(field proc.Variable) bool { return slices.Contains(protobufFields, field.Name) })
		v.Len += int64(len(v.Children))
	}
	for i := range v.Children {
		r.correct(&v.Children[i])
	}
	if r.mem.shift == 0 {
		return
	}
	v.Addr = r.mem.toProcess(v.Addr)
	if v.Value == nil || v.Flags&proc.VariableConstant != 0 {
		return
	}
	switch v.Kind {
	case reflect.String:
		if text := make([]byte, len(constant.StringVal(v.Value))); v.Base != 0 && r.mem.readExact(text, v.Base) == nil {
			v.Value = constant.MakeString(string(text))
		}
	case reflect.Int, reflect.Uint:
		var word [wordSize]byte
		size := v.RealType.Size()
		if n, exact := constant.Uint64Val(v.Value); size == wordSize && exact {
			v.Value = constant.MakeUint64(r.mem.toProcess(n))
		} else if v.Kind == reflect.Uint && r.mem.readExact(word[:size], v.Addr) == nil {
			v.Value = constant.MakeUint64(binary.LittleEndian.Uint64(word[:]))
		}
	}
}

// renameArray mends the name of an array type that Delve has made up for a conversion,
// which is "[2]struct main.T" for [2]main.T.
func renameArray(typ godwarf.Type) {
	if array, ok := typ.(*godwarf.ArrayType); ok && array.Offset == 0 {
		array.Name = fmt.Sprintf("[%d]%s", array.Count, typeName(array.Type))
	}
}

func (r *renderer) describe(v *delve.Variable, name, expr string, depth, first, width int) api.Variable {
	out := api.Variable{Name: name, Type: v.Type, Expr: expr}
	if v.Unreadable != "" {
		out.Value, out.Unavailable = unavailable(v.Unreadable), true
		return out
	}
	out.Value = oneLine(v, width)
	if inner, innerExpr := structInside(v, expr); inner != nil {
		v, expr = inner, innerExpr
	}
	switch v.Kind {
	case reflect.String:
		out.Len = v.Len
	case reflect.Array, reflect.Slice, reflect.Map:
		out.Len, out.Indexed, out.Nested = v.Len, true, v.Len > 0
	case reflect.Struct, reflect.Func, reflect.Chan:
		out.Len, out.Nested = v.Len, v.Len > 0
	case reflect.Pointer, reflect.Interface:
		out.Nested = len(v.Children) == 1 && v.Children[0].Addr != 0
	}
	if top := width == r.width; out.Nested && depth > 0 && (top || r.budget > 0) {
		out.Children = r.children(v, expr, depth-1, first)
		r.budget -= len(out.Children)
	}
	return out
}

var unknownCapText = fmt.Sprintf("cap: %d", int64(unknownCap))

func oneLine(v *delve.Variable, width int) string {
	text := v.StringWithOptions("", "", delve.PrettyShortenType)
	if v.Kind == reflect.String {
		return text
	}
	text = strings.ReplaceAll(text, unknownCapText, "cap: ?")
	if len(text) > width {
		text = strings.ToValidUTF8(text[:width], "") + "..."
	}
	return text
}

// structInside looks through an interface and a pointer for a struct, whose fields
// are then shown directly.
func structInside(v *delve.Variable, expr string) (*delve.Variable, string) {
	if v.Kind == reflect.Interface && len(v.Children) == 1 {
		v, expr = &v.Children[0], extend(expr, "%s.(data)")
	}
	if v.Kind == reflect.Pointer && len(v.Children) == 1 {
		v = &v.Children[0]
	}
	if v.Kind != reflect.Struct || v.Addr == 0 || v.Unreadable != "" || v.OnlyAddr {
		return nil, ""
	}
	return v, expr
}

// extend builds on an expression, unless there is none.
func extend(expr, format string, args ...any) string {
	if expr == "" {
		return ""
	}
	return fmt.Sprintf(format, append([]any{expr}, args...)...)
}

func (r *renderer) children(v *delve.Variable, expr string, depth, first int) (list []api.Variable) {
	for i := 0; i < len(v.Children); i++ {
		child := &v.Children[i]
		name, childExpr := child.Name, extend(expr, "%s.%s", child.Name)
		switch v.Kind {
		case reflect.Array, reflect.Slice:
			name, childExpr = "["+strconv.Itoa(first+i)+"]", extend(expr, "%s[%d]", first+i)
		case reflect.Map:
			key := child
			i++
			child = &v.Children[i]
			name, childExpr = "["+oneLine(key, maxChildLine)+"]", entryExpr(v, key, child, expr)
		case reflect.Pointer:
			name, childExpr = "*", extend(expr, "(*%s)")
		case reflect.Interface:
			name, childExpr = "data", extend(expr, "%s.(data)")
		}
		if child.OnlyAddr {
			list = append(list, api.Variable{Name: name, Type: child.Type, Value: "...", Expr: childExpr, Nested: true})
			continue
		}
		list = append(list, r.describe(child, name, childExpr, depth, 0, maxChildLine))
	}
	return list
}

// entryExpr names a map's entry by its key if it can, but by its address in a
// large map, which Delve would search from end to end.
func entryExpr(m, key, value *delve.Variable, expr string) string {
	const maxSearched = 1000
	switch {
	case m.Len > maxSearched:
	case key.Kind == reflect.String && int(key.Len) == len(key.Value):
		return extend(expr, "%s[%q]", key.Value)
	case key.Kind == reflect.Int, key.Kind == reflect.Uint:
		return extend(expr, "%s[%s]", delve.ExtractIntValue(key.Value))
	}
	return exprAt(value.Type, value.Addr)
}

// exprAt is an expression for the value of a named type at an address.
func exprAt(typ string, addr uint64) string { return fmt.Sprintf("(*(*%q)(%#x))", typ, addr) }

func unavailable(why string) string { return "(unavailable: " + why + ")" }
