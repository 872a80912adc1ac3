package mask

import (
	"reflect"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// A masker masks one reply. It changes nothing in place, since other users' calls may share the reply's parts.
type masker struct {
	Words
	user string
}

// Reply returns a reply with its credentials masked. It finds the types that hold services' text wherever they are, so a new route needs nothing.
func (w Words) Reply(user string, request, reply any) any {
	m := masker{Words: w, user: user}
	if request, isOfGroup := request.(api.EvalGroupRequest); isOfGroup { // its values are named after their processes
		values := reply.(api.GroupValues)
		values.Values = each(values.Values, func(v api.Variable) api.Variable { return m.value(v, w.mark(request.Expr)) })
		return values
	}
	return m.walk(reflect.ValueOf(reply)).Interface()
}

// known masks a value of a type that holds services' text. It returns nil for any other.
func (m masker) known(value any) any {
	switch v := value.(type) {
	case api.Variable:
		return m.variable(v)
	case api.Hit:
		return m.hit(v)
	case []api.Hit:
		return each(v, m.hit)
	case api.Breakpoint:
		return m.breakpoint(v)
	case api.LoggedCall:
		v.Operation, v.Status, v.Request, v.Reply = m.text(v.Operation), m.text(v.Status), m.text(v.Request), m.text(v.Reply)
		return v
	case api.Request:
		v.Operation = m.text(v.Operation)
		return v
	case api.Goroutine:
		v.Operation = m.text(v.Operation)
		return v
	case api.Outside:
		v.Query = m.text(v.Query)
		return v
	case api.Output:
		v.Text = m.text(v.Text)
		return v
	}
	return nil
}

// walk returns a copy of a value, in which each known type is masked.
func (m masker) walk(value reflect.Value) reflect.Value {
	if masked := m.known(value.Interface()); masked != nil {
		return reflect.ValueOf(masked)
	}
	typ := value.Type()
	out := reflect.New(typ).Elem()
	switch out.Set(value); {
	case value.IsZero():
	case typ.Kind() == reflect.Pointer:
		out.Set(reflect.New(typ.Elem()))
		out.Elem().Set(m.walk(value.Elem()))
	case typ.Kind() == reflect.Slice && mayHold(typ.Elem()):
		out.Set(reflect.MakeSlice(typ, value.Len(), value.Len()))
		for i := range value.Len() {
			out.Index(i).Set(m.walk(value.Index(i)))
		}
	case typ.Kind() == reflect.Struct:
		for i := range typ.NumField() {
			if field := out.Field(i); field.CanSet() && mayHold(field.Type()) {
				field.Set(m.walk(field))
			}
		}
	}
	return out
}

// mayHold reports whether a type is one that walk looks into.
func mayHold(typ reflect.Type) bool {
	return typ.Kind() == reflect.Struct || typ.Kind() == reflect.Pointer || typ.Kind() == reflect.Slice
}

func each[Item any](items []Item, mask func(Item) Item) []Item {
	items = slices.Clone(items)
	for i, item := range items {
		items[i] = mask(item)
	}
	return items
}

func (m masker) variable(v api.Variable) api.Variable {
	return m.value(v, m.mark(v.Name) || m.mark(v.Result))
}

// value masks a variable, and all of its text if its own name is marked, or one above it.
func (m masker) value(v api.Variable, isMarked bool) api.Variable {
	if v.Unavailable {
		return v
	}
	before := v.Value
	if v.Value = m.line(v.Value, isMarked); isMarked && v.Type == "uint8" && strings.HasPrefix(v.Name, "[") {
		v.Value = api.Masked
	}
	for _, child := range v.Children {
		const shortest = len(`"1234"`)                                                                 // a shorter text may be any word's part
		if v.Readable && m.mark(child.Name) && len(child.Value) >= shortest && child.Value[0] == '"' { // an error's message may repeat its field
			v.Value = strings.ReplaceAll(v.Value, child.Value[1:len(child.Value)-1], api.Masked)
		}
	}
	v.Masked = v.Value != before
	hasMarkedKey := slices.ContainsFunc(v.Children, func(child api.Variable) bool { return isPairsKey(child.Name) && m.mark(child.Dynamic+" "+child.Value) })
	v.Children = each(v.Children, func(child api.Variable) api.Variable {
		child = m.value(child, isMarked || m.mark(child.Name) || hasMarkedKey && isPairsValue(child.Name))
		if name := m.line(child.Name, isMarked); name != child.Name { // a map's key, which is in the expressions too
			child = withoutExprs(child)
			child.Name, child.Masked = name, true
		}
		v.Masked = v.Masked || child.Masked
		return child
	})
	if isMarked && !m.mark(v.Expr) { // it is an address, by which an editor would read the rest with no mask
		v.Expr = ""
	}
	if v.Raw != nil {
		v.Raw = new(m.raw(*v.Raw, isMarked))
	}
	return v
}

func withoutExprs(v api.Variable) api.Variable {
	v.Expr, v.Children = "", each(v.Children, withoutExprs)
	return v
}

func (m masker) raw(v api.RawValue, isMarked bool) api.RawValue {
	isMarked = isMarked || m.mark(v.Name)
	text := string(v.Text)
	switch {
	case isMarked && len(v.Parts) > 0 && v.Parts[0].Kind == reflect.Uint8 && (v.Kind == reflect.Slice || v.Kind == reflect.Array):
		return api.RawValue{Name: v.Name, Kind: v.Kind, Type: v.Type, Problem: "masked"}
	case v.Kind == reflect.String && isMarked && text != "":
		text = api.Masked
	case v.Kind == reflect.String:
		text = m.text(text)
	case v.Kind == reflect.Struct:
		text = m.line(text, isMarked)
	}
	if text != string(v.Text) {
		if v.Text = []byte(text); v.Kind == reflect.String { // so that no client asks for the rest by its address
			v.Len, v.Base = int64(len(text)), 0
		}
	}
	parts := slices.Clone(v.Parts)
	isMarkedPair := slices.ContainsFunc(v.Parts, func(part api.RawValue) bool { return isPairsKey(part.Name) && m.marksKey(part) })
	for i, part := range v.Parts {
		hasMarkedKey := v.Kind == reflect.Map && i%2 == 1 && m.marksKey(v.Parts[i-1]) || isMarkedPair && isPairsValue(part.Name)
		parts[i] = m.raw(part, isMarked || hasMarkedKey)
	}
	v.Parts = parts
	return v
}

func (m masker) marksKey(key api.RawValue) bool {
	if key.Kind == reflect.Interface && len(key.Parts) > 0 {
		return m.mark(key.Parts[0].Type + " " + string(key.Parts[0].Text))
	}
	return m.mark(string(key.Text))
}

func (m masker) hit(hit api.Hit) api.Hit {
	hit.Message, hit.Fills = m.message(hit.Message, hit.Fills), nil
	hit.Error, hit.Returned = m.text(hit.Error), each(hit.Returned, m.variable)
	if hit.Kind == api.HitUndecided {
		hit.Note = m.text(hit.Note)
	}
	if hit.Owner != m.user {
		hit.Condition = m.text(hit.Condition)
	}
	return hit
}

// message masks a logpoint's message, in which only the fills say what each value is named.
func (m masker) message(message string, fills []api.Fill) string {
	var out strings.Builder
	written := 0
	for _, fill := range fills {
		if fill.Start < written || fill.End <= fill.Start || fill.End > len(message) || !m.mayBeIn(fill.Expr) || !m.mark(fill.Expr) { // a full disk drops a message
			continue
		}
		value := api.Masked
		if !fill.Unquoted {
			value = m.line(message[fill.Start:fill.End], true)
		}
		out.WriteString(message[written:fill.Start] + value)
		written = fill.End
	}
	return m.text(out.String() + message[written:])
}

// breakpoint masks the reasons of its faults, and what a colleague has typed to pick a request.
func (m masker) breakpoint(b api.Breakpoint) api.Breakpoint {
	b.RuledOut = each(b.RuledOut, m.hit)
	b.Faults = each(b.Faults, func(fault api.Fault) api.Fault { fault.Reason = m.text(fault.Reason); return fault })
	if b.Owner == m.user {
		return b
	}
	b.Condition = m.text(b.Condition)
	for _, pairs := range []*api.Pairs{&b.Header, &b.Query, &b.Baggage} {
		*pairs = api.Pairs(strings.Join(each(pairs.List(), func(pair string) string {
			if name, _, _ := strings.Cut(pair, "="); m.mark(name) {
				return name + "=" + api.Masked
			}
			return m.text(pair)
		}), "\n"))
	}
	return b
}
