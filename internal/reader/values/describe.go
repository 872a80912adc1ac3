// Package values shows the values of a program, and plans changes to them.
//
// A value is read as it is written out, so the work and the memory follow the size of
// the answer and never that of the value. What could not be read says so in its place.
//
//	showing   describe, unfold, line, collections; explain, errors, contexts, messages
//	setting   assign, barrier
//	for the trap stub to read   notes
package values

import (
	"fmt"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/target"
)

// Limits say how much of a value to show.
type Limits struct {
	Width int   // of its line, unless it is a string
	Text  int64 // bytes, if it is a string
	// Nest is how many levels of structs and collections its line opens.
	Nest int
	// Depth is how many levels of children are listed, and Page picks the first level's.
	Depth int
	Page  api.Page
	// Plain leaves out the locks, channels, functions and interfaces of a struct that has locks,
	// channels or functions. Those are servers and pools, and the same in every request.
	Plain bool
	// Verb, if set, is one of fmt's for integers. One for hexadecimal serves strings and bytes too.
	Verb string

	// pointers is how many more in a row may be followed, if the value is being unfolded.
	pointers int
}

// Limits on what is inside a value.
const (
	ChildWidth = 160
	ShortText  = 200
	ShortPage  = logformat.ShortList
	// MessageWidth is that of each value in a logpoint's message.
	MessageWidth = 1000
	maxFields    = 500
)

// A Renderer describes the values of one process.
type Renderer struct {
	Types *Types
	// Function names the function at an address, or returns "".
	Function func(pc uint64) string
	// Prefetch is told of memory that is about to be read.
	Prefetch func([]target.Range)
	// Budget is how many more children of children may be listed.
	Budget int

	steps int // that methods have run: see ask
	// unfolding is nil but in Unfold.
	unfolding *unfolding
}

// Types remembers what is worked out about one build's types. It is safe for concurrent use, and the zero value is ready.
type Types struct {
	known  memo.Map[types.Type, *facts]
	errors memo.Map[types.Type, bool] // whether each has an Error method
}

type facts struct {
	name, short string
	machinery   bool
	fields      []int // of a struct: those worth showing
}

func (r *Renderer) facts(v expr.Value) *facts {
	return r.Types.known.Get(v.Type, func() *facts {
		f := &facts{name: expr.TypeName(v.Type), short: v.Image.ShortName(v.Type), machinery: IsMachinery(v.Type)}
		if s, ok := v.Type.Underlying().(*types.Struct); ok {
			f.fields = fieldsWorthShowing(s)
		}
		return f
	})
}

// fieldsWorthShowing returns the numbers of a struct's fields, but for blank ones and a generated message's own.
func fieldsWorthShowing(s *types.Struct) (fields []int) {
	for i := range s.NumFields() {
		if name := s.Field(i).Name(); name != "_" && (!isMessage(s) || !slices.Contains(protobufFields, name)) {
			fields = append(fields, i)
		}
	}
	return fields
}

// IsMachinery reports whether Limits.Plain leaves anything out of a type.
func IsMachinery(typ types.Type) bool { return isMachinery(typ, machineryLevels) }

// definedName is the name of a defined type without its arguments, and empty for any other.
func definedName(typ types.Type) string {
	if named, ok := typ.(*types.Named); ok {
		name, _, _ := strings.Cut(named.Obj().Name(), "[")
		return name
	}
	return ""
}

const machineryLevels = 2

// isMachinery reports whether a type is a function, a channel or a lock, or a
// struct that has one at most the given number of structs down.
func isMachinery(typ types.Type, levels int) bool {
	if name := definedName(typ); strings.HasPrefix(name, "sync.") || strings.HasPrefix(name, "sync/atomic.") {
		return true
	}
	switch typ := typ.Underlying().(type) {
	case *types.Signature, *types.Chan:
		return true
	case *types.Pointer:
		return is[*types.Struct](typ.Elem()) && isMachinery(typ.Elem(), levels)
	case *types.Struct:
		return levels > 0 && !isMessage(typ) && slices.ContainsFunc(slices.Collect(typ.Fields()), func(field *types.Var) bool { return isMachinery(field.Type(), levels-1) })
	}
	return false
}

func is[Kind types.Type](typ types.Type) bool {
	_, ok := typ.Underlying().(Kind)
	return ok
}

func has(typ types.Type, info types.BasicInfo) bool {
	basic, ok := typ.Underlying().(*types.Basic)
	return ok && basic.Info()&info != 0
}

// shownFields returns the numbers of a struct's fields that are listed, and how many it has.
func (r *Renderer) shownFields(v expr.Value, plain bool) (shown []int, all int) {
	f := r.facts(v)
	if shown = f.fields[:min(len(f.fields), maxFields)]; plain && f.machinery {
		shown = slices.DeleteFunc(slices.Clone(shown), func(i int) bool {
			field := v.Field(i)
			return types.IsInterface(field.Type) && definedName(field.Type) != "error" || r.facts(field).machinery
		})
	}
	return shown, len(f.fields)
}

// Unavailable is the text of a value that cannot be shown.
func Unavailable(why error) string { return "(unavailable: " + why.Error() + ")" }

// Describe shows a value. Source is an expression for it that a selector can follow, or empty.
func (r *Renderer) Describe(v expr.Value, source string, limits Limits) api.Variable {
	return r.describe(v, source, limits, true)
}

func (r *Renderer) describe(v expr.Value, source string, limits Limits, top bool) api.Variable {
	out := api.Variable{Type: r.facts(v).name, Expr: source}
	l := r.write(v, limits)
	if l.readable && l.cut && r.unfolding != nil && limits.Width < maxReadable {
		wide := limits
		wide.Width = maxReadable
		l = r.write(v, wide)
	}
	text, err := l.result()
	if err != nil {
		out.Value, out.Unavailable = Unavailable(err), true
		return out
	}
	out.Value, out.Readable = text, l.readable
	if !top {
		r.Budget -= len(text) / (2 * ChildWidth) // a long string counts as several children
	}
	label := r.facts(v).short
	if types.IsInterface(v.Type) {
		if inner, err := v.Dynamic(); err == nil && inner.Type != nil {
			out.Dynamic, label = r.facts(inner).name, label+"("+r.facts(inner).short+")"
		}
	}
	if r.unfolding != nil && !r.unfolding.opens(v, l, &limits, top) {
		limits.Depth = 0
	}
	if inner, innerSource, ok := contentsOf(v, source); ok {
		v, source = inner, innerSource
	}
	listing := limits.Depth > 0 && (top || r.Budget > 0)
	var parts []part
	if c, ok := collectionOf(v); ok {
		out.Len, out.Indexed, out.Nested = c.count, true, c.count > 0
		if listing && out.Nested {
			parts = r.entries(c, source, limits.Page)
		}
	} else {
		parts, out.Len = r.parts(v, source, limits.Plain)
		out.Nested = len(parts) > 0
	}
	switch {
	case listing && r.unfolding != nil:
		if r.postpone(&out, parts, limits); !top && len(parts) > 0 {
			out.Value = label // its children have the rest
		}
	case listing:
		out.Children = r.children(parts, limits)
		r.Budget -= len(out.Children)
	}
	return out
}

// A part is a child that has yet to be read.
type part struct {
	name, source string
	value        expr.Value
	err          error
	// getter, if it is set, is the method of value that gives the part.
	getter string
}

// contentsOf looks through an interface and a pointer for a struct or a collection,
// whose parts are then listed directly.
func contentsOf(v expr.Value, source string) (_ expr.Value, _ string, ok bool) {
	var err error
	if types.IsInterface(v.Type) {
		if v, err = v.Dynamic(); err != nil || v.Type == nil {
			return v, "", false
		}
		source = extend(source, "%s.(data)")
	}
	if is[*types.Pointer](v.Type) {
		v, err = v.Deref()
	}
	return v, source, err == nil && is[*types.Struct](v.Type)
}

// parts returns those of a value that is not a collection, and its length.
func (r *Renderer) parts(v expr.Value, source string, plain bool) (parts []part, length int64) {
	switch typ := v.Type.Underlying().(type) {
	case *types.Struct:
		shown, all := r.shownFields(v, plain)
		for _, i := range shown {
			name := typ.Field(i).Name()
			p := part{name: name, source: extend(source, "%s.%s", name), value: v.Field(i), getter: lazyGetter(v, i)}
			if p.getter != "" {
				p.source, p.value = extend(source, "%s.%s()", p.getter), v
			} else if expr.IsResults(v.Type) {
				p.source = extend(source, "%s.r%d", i)
			}
			parts = append(parts, p)
		}
		return parts, int64(all)
	case *types.Pointer:
		if inner, err := v.Deref(); err == nil {
			parts = []part{{name: "*", source: extend(source, "(*%s)"), value: inner}}
		}
	case *types.Interface:
		if inner, err := v.Dynamic(); err == nil && inner.Type != nil {
			parts = []part{{name: "data", source: extend(source, "%s.(data)"), value: inner}}
		}
	case *types.Signature:
		for _, c := range v.Captured() {
			parts = append(parts, part{name: c.Name, source: extend(source, "%s.%s", c.Name), value: c.Value, err: c.Err})
		}
	case *types.Basic:
		if has(typ, types.IsString) {
			length, _ = v.Len()
		}
	}
	return parts, length
}

// extend builds on an expression, unless there is none.
func extend(source, format string, args ...any) string {
	if source == "" {
		return ""
	}
	return fmt.Sprintf(format, append([]any{source}, args...)...)
}

func (r *Renderer) entries(c collection, source string, page api.Page) (parts []part) {
	i := int64(page.Start)
	err := c.each(i, func(key, elem expr.Value) bool {
		p := part{name: "[" + strconv.FormatInt(i, 10) + "]", value: elem}
		if key.Type != nil {
			text, err := r.Line(key, Limits{Width: ChildWidth, Text: ShortText, Nest: 2})
			if p.name = "[" + text + "]"; err != nil {
				p.name = "[" + Unavailable(err) + "]"
			}
		}
		if index := indexSource(key, i); c.indexable && index != "" {
			p.source = extend(source, "%s[%s]", index)
		} else if !expr.IsTemporary(elem.Addr) {
			p.source = fmt.Sprintf("(*(*%s)(%#x))", elem.Image.TypeSource(elem.Type), elem.Addr)
		}
		parts, i = append(parts, p), i+1
		return len(parts) < page.Count
	})
	if err != nil {
		parts = append(parts, part{name: "[" + strconv.FormatInt(i, 10) + ":]", err: err})
	}
	return parts
}

// indexSource spells a position or a key, if that is simple.
func indexSource(key expr.Value, position int64) string {
	switch {
	case key.Type == nil:
		return strconv.FormatInt(position, 10)
	case has(key.Type, types.IsString):
		if text, err := key.Bytes(ShortText); err == nil && len(text) < ShortText {
			return strconv.Quote(string(text))
		}
	case has(key.Type, types.IsInteger):
		if text, err := integer(key); err == nil {
			return text
		}
	}
	return ""
}

func (r *Renderer) children(parts []part, limits Limits) (list []api.Variable) {
	inner := make([]expr.Value, len(parts))
	for i, p := range parts {
		inner[i] = p.value
	}
	r.Warm(inner)
	if limits.Width = ChildWidth; r.unfolding == nil {
		limits.Text, limits.Nest, limits.Depth, limits.Page = ShortText, max(limits.Nest-1, 1), limits.Depth-1, api.Page{Count: ShortPage}
	} else {
		limits.Text, limits.Page = maxReadable, api.Page{Count: unfoldedPage}
	}
	for _, p := range parts {
		var child api.Variable
		describe := func(v expr.Value) { child = r.describe(v, p.source, limits, false) }
		if p.getter != "" {
			p.err = r.decoded(p.value, p.getter, func(v expr.Value) { r.now(func() { describe(v) }) })
		} else if p.err == nil {
			describe(p.value)
		}
		if p.err != nil {
			child = api.Variable{Value: Unavailable(p.err), Unavailable: true}
		}
		child.Name = p.name
		list = append(list, child)
	}
	return list
}

// Warm asks at once for the start of what some values point to.
func (r *Renderer) Warm(list []expr.Value) {
	const start = 256
	var ranges []target.Range
	for _, v := range list {
		if v.Type == nil || v.Size() > start {
			continue
		}
		for _, offset := range PointerWords(v.Image.Program, v.Type, start) {
			if addr, err := v.Image.Word(v.Addr + offset); err == nil && addr != 0 && !expr.IsTemporary(addr) {
				ranges = append(ranges, target.Range{Addr: addr, Size: start})
			}
		}
	}
	if len(ranges) > 1 {
		r.Prefetch(ranges)
	}
}

const wordSize = 8

// PointerWords returns the offsets of the words that the collector follows, up to a limit.
func PointerWords(p *expr.Program, typ types.Type, limit uint64) []uint64 {
	return appendPointerWords(nil, p, typ, 0, limit)
}

func appendPointerWords(offsets []uint64, p *expr.Program, typ types.Type, at, limit uint64) []uint64 {
	if at >= limit {
		return offsets
	}
	switch typ := typ.Underlying().(type) {
	case *types.Basic:
		if typ.Kind() != types.String && typ.Kind() != types.UnsafePointer {
			return offsets
		}
	case *types.Interface:
		at += wordSize
	case *types.Struct:
		for i, offset := range p.Offsets(typ) {
			offsets = appendPointerWords(offsets, p, typ.Field(i).Type(), at+offset, limit)
		}
		return offsets
	case *types.Array:
		inner, size := PointerWords(p, typ.Elem(), limit), p.Size(typ.Elem())
		for i := int64(0); i < typ.Len() && len(inner) > 0 && at < limit; i, at = i+1, at+size {
			for _, offset := range inner {
				offsets = append(offsets, at+offset)
			}
		}
		return offsets
	}
	return append(offsets, at)
}
