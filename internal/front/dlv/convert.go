package dlv

import (
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/render"
)

// A variable is Delve's. Clients format it themselves, by its kind.
type variable struct {
	Name             string       `json:"name"`
	Addr             uint64       `json:"addr"`
	OnlyAddr         bool         `json:"onlyAddr"`
	Type             string       `json:"type"`
	RealType         string       `json:"realType"`
	Flags            int          `json:"flags"`
	Kind             reflect.Kind `json:"kind"`
	Value            string       `json:"value"`
	StringValueBytes []byte       `json:",omitempty"`
	Len              int64        `json:"len"`
	Cap              int64        `json:"cap"`
	Children         []variable   `json:"children"`
	Base             uint64       `json:"base"`
	Unreadable       string       `json:"unreadable"`
}

// Delve's flags.
const (
	isShadowed     = 1 << 1
	isArgument     = 1 << 3
	hasFakeAddress = 1 << 5
)

func convert(v api.Variable) variable {
	view := asLine(v)
	if v.Raw != nil {
		view = fromRaw(*v.Raw)
		view.Name = render.Escape(v.Name)
	}
	if strings.HasPrefix(view.Name, "(") && strings.IndexByte(view.Name, ')') == len(view.Name)-1 { // clients add the brackets
		view.Name, view.Flags = strings.Trim(view.Name, "()"), view.Flags|isShadowed
	}
	if v.Argument {
		view.Flags |= isArgument
	}
	switch {
	case !v.Inferred || v.Raw == nil:
	case view.Kind <= reflect.Float64:
		view.Value += render.InferredMark
	default:
		view.Name += render.InferredMark
	}
	return view
}

// asLine passes on a value that lull has only as text. Clients print an integer's as it is.
func asLine(v api.Variable) variable {
	view := variable{Name: render.Escape(v.Name), Type: render.Escape(v.Type), Kind: reflect.Int, Value: render.Escape(render.Marked(v)), Children: []variable{}}
	if v.Unavailable {
		view.Value, view.Unreadable = "", view.Value
	}
	return view
}

func fromRaw(raw api.RawValue) variable {
	view := variable{
		Name: render.Escape(raw.Name), Type: render.Escape(raw.Type), RealType: render.Escape(raw.Type), Kind: raw.Kind,
		Addr: raw.Addr, OnlyAddr: raw.Unread, Len: raw.Len, Cap: raw.Cap, Base: raw.Base,
		Value: render.Escape(string(raw.Text)), Unreadable: render.Escape(raw.Problem), Children: []variable{},
	}
	if raw.Computed {
		view.Flags = hasFakeAddress
	}
	for _, part := range raw.Parts {
		view.Children = append(view.Children, fromRaw(part))
	}
	switch {
	case raw.Kind == reflect.Invalid && raw.Type == "": // what a nil interface holds
		view.Type = "void"
	case raw.Kind == reflect.Invalid: // the literal nil
		view.Kind = reflect.Pointer
	case raw.Kind == reflect.String: // clients quote it
		view.Value = string(raw.Text)
		if !utf8.Valid(raw.Text) {
			view.StringValueBytes = raw.Text
		}
	case raw.Kind == reflect.Chan && raw.Base != 0: // clients expect the first fields of the runtime's struct
		count := func(name string, n int64) variable {
			return asLine(api.Variable{Name: name, Type: "uint", Value: fmt.Sprint(n)})
		}
		queued := variable{Name: "buf", Kind: reflect.Array, Addr: raw.Base, Base: raw.Base, Len: raw.Len, Children: view.Children}
		view.Children, view.Len = []variable{count("qcount", raw.Len), count("dataqsiz", raw.Cap), queued}, 3
	}
	return view
}
