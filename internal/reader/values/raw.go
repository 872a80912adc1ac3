package values

import (
	"go/types"
	"reflect"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
)

// Limits on a raw value, whatever its client asks for. A string counts as a part for each rawPartBytes.
const (
	maxRawParts  = 32 << 10
	rawPartBytes = 128
	maxRawHops   = 4 // pointers, interfaces or slices in a row, since one may lead to itself
)

var basicKinds = [...]reflect.Kind{
	types.Bool: reflect.Bool, types.String: reflect.String, types.UnsafePointer: reflect.UnsafePointer, types.Uintptr: reflect.Uintptr,
	types.Int: reflect.Int, types.Int8: reflect.Int8, types.Int16: reflect.Int16, types.Int32: reflect.Int32, types.Int64: reflect.Int64,
	types.Uint: reflect.Uint, types.Uint8: reflect.Uint8, types.Uint16: reflect.Uint16, types.Uint32: reflect.Uint32, types.Uint64: reflect.Uint64,
	types.Float32: reflect.Float32, types.Float64: reflect.Float64, types.Complex64: reflect.Complex64, types.Complex128: reflect.Complex128,
	types.UntypedNil: reflect.Invalid,
}

type rawReader struct {
	*Renderer
	api.RawLimits
	left  int   // parts
	first int64 // of the outermost value's elements
}

// Raw reads a value as its type lays it out. If it is a collection, its elements are listed from first on.
func (r *Renderer) Raw(v expr.Value, limits api.RawLimits, first int) api.RawValue {
	return (&rawReader{r, limits, maxRawParts, int64(first)}).read(v, min(limits.Levels, api.MaxDepth), 0)
}

// read lists the parts of a struct or a collection unless levels is negative.
func (r *rawReader) read(v expr.Value, levels, hops int) api.RawValue {
	first := r.first
	r.left, r.first = r.left-1, 0
	out := r.outline(v)
	var err error
	switch out.Kind {
	case reflect.Invalid:
	case reflect.Struct:
		r.fields(&out, v, levels)
	case reflect.Pointer, reflect.UnsafePointer:
		err = r.target(&out, v, levels, hops)
	case reflect.Interface:
		var inner expr.Value
		inner, err = v.Dynamic()
		out.Parts = []api.RawValue{r.read(inner, levels, hops+1)}
		out.Parts[0].Name = "data"
	case reflect.String, reflect.Array, reflect.Slice, reflect.Map, reflect.Chan:
		err = r.contents(&out, v, levels, first)
	case reflect.Complex64, reflect.Complex128:
		half := v.As(types.Typ[map[uint64]types.BasicKind{8: types.Float32, 16: types.Float64}[v.Size()]])
		out.Parts = []api.RawValue{r.read(half, 0, 0), r.read(half.Next(1), 0, 0)}
		fallthrough
	default:
		l := &line{Renderer: r.Renderer, Limits: Limits{Width: maxReadable}}
		l.value(v, 0, false)
		out.Text, err = l.text, l.failure
	}
	if err != nil {
		out.Problem = err.Error()
	}
	return out
}

// outline gives what is known of a value without reading it.
func (r *rawReader) outline(v expr.Value) api.RawValue {
	if v.Type == nil {
		return api.RawValue{}
	}
	out := api.RawValue{Type: r.facts(v).name, Addr: v.Addr, Computed: expr.IsTemporary(v.Addr)}
	switch typ := v.Type.Underlying().(type) {
	case *types.Basic:
		out.Kind = basicKinds[types.Default(typ).(*types.Basic).Kind()]
	case *types.Struct:
		out.Kind, out.Len = reflect.Struct, int64(typ.NumFields())
	case *types.Pointer:
		out.Kind = reflect.Pointer
	case *types.Interface:
		out.Kind = reflect.Interface
	case *types.Array:
		out.Kind = reflect.Array
	case *types.Slice:
		out.Kind = reflect.Slice
	case *types.Map:
		out.Kind = reflect.Map
	case *types.Chan:
		out.Kind = reflect.Chan
	case *types.Signature:
		out.Kind = reflect.Func
	}
	return out
}

func (r *rawReader) fields(out *api.RawValue, v expr.Value, levels int) {
	name := definedName(v.Type)
	if name == "time.Time" || spellings[name] != nil {
		l := &line{Renderer: r.Renderer, Limits: Limits{Width: maxReadable}}
		l.explain(v, 0, false)
		out.Text = l.text
	}
	for i := 0; levels >= 0 && r.left > 0 && int64(i) < out.Len && i != r.Fields; i++ {
		field := r.read(v.Field(i), levels-1, 0)
		getter := lazyGetter(v, i)
		if getter != "" {
			field.Problem = "it is not decoded yet; call " + getter + "()"
		}
		field.Name = v.Type.Underlying().(*types.Struct).Field(i).Name()
		out.Parts = append(out.Parts, field)
	}
}

func (r *rawReader) target(out *api.RawValue, v expr.Value, levels, hops int) error {
	addr, err := v.Word(0)
	if err != nil {
		return err
	}
	inner := expr.Value{Image: v.Image, Type: types.Typ[types.Byte], Addr: addr}
	if out.Kind == reflect.Pointer {
		inner.Type = v.Type.Underlying().(*types.Pointer).Elem()
	}
	part := r.outline(inner)
	part.Unread = addr != 0
	if part.Unread && out.Kind == reflect.Pointer && r.Pointers && hops < maxRawHops {
		part = r.read(inner, levels, hops+1)
	}
	out.Parts, out.Len = []api.RawValue{part}, 1
	return nil
}

func (r *rawReader) contents(out *api.RawValue, v expr.Value, levels int, first int64) (err error) {
	out.Len, err = v.Len()
	if err == nil && out.Kind != reflect.Map {
		out.Cap, err = v.Cap()
	}
	out.Base = v.Addr
	if err == nil && out.Kind != reflect.Array {
		out.Base, err = v.Word(0)
	}
	isSequence := out.Kind == reflect.Array || out.Kind == reflect.Slice
	isListed := levels >= 0 || isSequence && levels >= -maxRawHops // Delve lists a sequence at any level
	switch {
	case err != nil:
	case out.Kind == reflect.String:
		out.Text, _, err = start(v, int64(max(0, min(r.Bytes, r.left*rawPartBytes))))
		r.left -= len(out.Text) / rawPartBytes
	case isListed && out.Len > 0 && r.Elements > 0 && r.left > 0:
		c, _ := collectionOf(v)
		wanted := r.Elements
		err = c.each(first, func(key, elem expr.Value) bool {
			if key.Type != nil {
				out.Parts = append(out.Parts, r.read(key, levels-1, 0))
			}
			out.Parts = append(out.Parts, r.read(elem, levels-1, 0))
			wanted--
			return wanted > 0 && r.left > 0
		})
	}
	return err
}
