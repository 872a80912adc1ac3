package values

import (
	"cmp"
	"errors"
	"fmt"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/textcut"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/expr"
)

// A line is one value's text, while it is written. Nothing is read once it is full.
type line struct {
	*Renderer
	Limits
	text    []byte
	known   int   // how many things it has said that were read
	failure error // the first
	// readable says that the whole value has explained itself, and cut that some of it is left out for want of room.
	readable, cut bool
	// depth counts the structs and collections that are open, and path has the pointers that led into them.
	depth int
	path  []uint64
}

// Line returns a value as one line. It fails if none of the value can be read.
func (r *Renderer) Line(v expr.Value, limits Limits) (string, error) {
	return r.write(v, limits).result()
}

func (r *Renderer) write(v expr.Value, limits Limits) *line {
	l := &line{Renderer: r, Limits: limits, text: make([]byte, 0, 64)}
	if has(v.Type, types.IsString) {
		l.check(l.quoted(v, limits.Text))
	} else if l.value(v, limits.Nest, true); l.isFull() {
		l.text, l.cut = logformat.Cut(l.text, l.Width), true
	}
	return l
}

func (l *line) result() (string, error) {
	if l.known == 0 && l.failure != nil {
		return "", l.failure
	}
	return string(l.text), nil
}

func (l *line) isFull() bool { return len(l.text) > l.Width }

// longestText is how many bytes of a text inside the value are shown.
func (l *line) longestText() int64 {
	if l.Page.OneLine {
		return int64(max(l.Width-len(l.text), ShortText))
	}
	return ShortText
}

func (l *line) add(parts ...string) {
	for _, part := range parts {
		l.text = append(l.text, part...)
	}
}

// say adds what was read, unless that failed.
func (l *line) say(text string, err error) error {
	if err == nil {
		l.known++
		l.add(text)
	}
	return err
}

func (l *line) check(err error) {
	if err != nil {
		l.failure = cmp.Or(l.failure, err)
		l.add(Unavailable(err))
	}
}

func (l *line) short(v expr.Value) string { return l.facts(v).short }

func (l *line) label(v expr.Value, typed bool) {
	if typed {
		l.add(l.short(v), " ")
	}
}

// value opens nest more levels. It names the type of what is not basic if typed is set.
func (l *line) value(v expr.Value, nest int, typed bool) {
	if l.unfolding != nil && l.unfolding.sparing && l.depth > 0 && l.facts(v).machinery {
		nest = min(nest, machineryLevels-l.depth)
	}
	if l.isFull() {
		return
	}
	if l.explain(v, nest, typed) {
		l.readable = l.readable || l.depth == 0 && containers[definedName(v.Type)] == nil && wrappers[definedName(v.Type)] == ""
		return
	}
	switch typ := v.Type.Underlying().(type) {
	case *types.Basic:
		l.check(l.basic(v, typ))
	case *types.Pointer:
		l.check(l.pointer(v, nest, typed))
	case *types.Interface:
		l.check(l.dynamic(v, nest, typed))
	case *types.Signature:
		l.check(l.function(v))
	case *types.Struct:
		if expr.IsResults(v.Type) {
			l.results(v, typ.NumFields(), nest)
		} else {
			l.structure(v, nest, typed)
		}
	default:
		l.check(l.collection(v, nest, typed))
	}
}

func (l *line) basic(v expr.Value, typ *types.Basic) error {
	switch {
	case has(typ, types.IsString):
		return l.quoted(v, l.longestText())
	case has(typ, types.IsBoolean):
		b, err := v.Bool()
		return l.say(strconv.FormatBool(b), err)
	case has(typ, types.IsFloat):
		f, err := v.Float()
		return l.say(logformat.Float(f, v.Size()), err)
	case has(typ, types.IsComplex):
		c, err := v.Complex()
		return l.say("("+logformat.Float(real(c), v.Size()/2)+" + "+logformat.Float(imag(c), v.Size()/2)+"i)", err)
	case typ.Kind() == types.UntypedNil:
		return l.say("nil", nil)
	case typ.Kind() == types.UnsafePointer:
		addr, err := v.Uint()
		return l.say(fmt.Sprintf("unsafe.Pointer(%#x)", addr), err)
	}
	if n, err := v.Uint(); l.Verb != "" && has(typ, types.IsUnsigned) {
		return l.say(fmt.Sprintf(l.Verb, n), err)
	} else if l.Verb != "" {
		return l.say(fmt.Sprintf(l.Verb, int64(n)), err)
	}
	n, err := v.Uint()
	return l.say(string(logformat.AppendInteger(nil, n, !has(typ, types.IsUnsigned), v.Image.Constants(v.Type))), err)
}

func integer(v expr.Value) (string, error) {
	n, err := v.Uint()
	if has(v.Type, types.IsUnsigned) {
		return strconv.FormatUint(n, 10), err
	}
	return strconv.FormatInt(int64(n), 10), err
}

// start reads up to limit bytes of a string or of bytes, or as many as a partial copy has. Rest says what is left out.
// It cuts no character in two.
func start(v expr.Value, limit int64) (text []byte, rest string, err error) {
	return startCutBy(textcut.Mend, v, limit)
}

// startCutBy is start, with a function that may shorten what is not whole.
func startCutBy(cut func([]byte) []byte, v expr.Value, limit int64) (text []byte, rest string, err error) {
	length, err := v.Len()
	if err != nil {
		return nil, "", err
	}
	const shortest = 16
	for limit = min(limit, length); ; limit, rest = limit/2, ", "+expr.ErrNotCaptured.Error() {
		if text, err = v.Bytes(limit); limit <= shortest || !errors.Is(err, expr.ErrNotCaptured) {
			if limit < length {
				text = cut(text)
			}
			return text, logformat.More(length-int64(len(text))) + rest, err
		}
	}
}

func (l *line) quoted(v expr.Value, limit int64) error {
	cut := textcut.Mend
	if l.isHexadecimal() { // which shows bytes, and not characters
		cut = slices.Clip
	}
	text, rest, err := startCutBy(cut, v, limit)
	if err != nil {
		return err
	}
	if l.cut = l.cut || rest != ""; l.isHexadecimal() {
		return l.say(fmt.Sprintf(l.Verb, text)+rest, nil)
	}
	return l.say(strconv.Quote(string(text)+rest), nil)
}

func (l *line) isHexadecimal() bool { return strings.ContainsAny(l.Verb, "xX") }

func (l *line) pointer(v expr.Value, nest int, typed bool) error {
	defer func(path []uint64) { l.path = path }(l.path)
	for hops := 0; ; hops++ {
		addr, err := v.Word(0)
		const maxHops = 4 // a pointer may point to itself
		switch {
		case err != nil:
			return err
		case addr == 0:
			l.label(v, typed)
			return l.say("nil", nil)
		case expr.IsCString(v.Type) && nest > 0 && l.Verb == "":
			return l.cString(v)
		case (nest <= 0 || hops == maxHops || !l.follows(v, addr)) && (!expr.IsTemporary(addr) || len(l.path) > maxNest):
			return l.say(fmt.Sprintf("(%s)(%#x)", l.short(v), addr), nil)
		}
		l.add("*")
		l.path = append(l.path, addr)
		if v, _ = v.Deref(); l.isFull() {
			return nil
		}
		if !is[*types.Pointer](v.Type) {
			if types.IsInterface(v.Type) {
				nest-- // or one that holds a pointer to itself would never end
			}
			l.value(v, nest, typed)
			return nil
		}
	}
}

// cString writes the start of the text that a *C.char leads to. It need not be a string, so the line says what it is.
func (l *line) cString(v expr.Value) error {
	text, isWhole, err := v.CString(ShortText)
	if err != nil {
		return err
	}
	rest := ""
	if !isWhole {
		text, rest = textcut.Mend(text), "..."
	}
	l.add("(*C.char) ", strconv.Quote(string(text)), rest)
	return nil
}

func (l *line) dynamic(v expr.Value, nest int, typed bool) error {
	inner, err := v.Dynamic()
	switch {
	case err != nil:
		return err
	case inner.Type == nil:
		l.label(v, typed)
		return l.say("nil", nil)
	case typed:
		l.add(l.short(v), "(", l.short(inner), ") ")
	}
	if nest >= 0 && l.explainInterface(v, inner, nest) {
		l.readable = l.readable || l.depth == 0
		return nil
	}
	if nest <= 0 && typed && !is[*types.Basic](inner.Type) {
		return l.say("...", nil)
	}
	l.value(inner, nest, !typed)
	return nil
}

func (l *line) function(v expr.Value) error {
	closure, err := v.Word(0)
	if err != nil || closure == 0 {
		return l.say("nil", err)
	}
	pc, err := v.Image.Word(closure)
	return l.say(cmp.Or(l.Function(pc), fmt.Sprintf("(code at %#x)", pc)), err)
}

// results writes those of a call that has several.
func (l *line) results(v expr.Value, count, nest int) {
	defer l.open()()
	for i := range count {
		l.add(map[bool]string{true: "(", false: ", "}[i == 0])
		l.value(v.Field(i), nest, true)
	}
	l.add(")")
}

func (l *line) structure(v expr.Value, nest int, typed bool) {
	shown, all := l.shownFields(v, l.Plain)
	if l.label(v, typed); nest <= 0 && all > 0 {
		l.check(l.say("{...}", v.Image.Hidden(v.Addr, 1)))
		return
	}
	l.add("{")
	defer l.open()()
	for n, i := range shown {
		if l.isFull() {
			return
		}
		if n > 0 {
			l.add(", ")
		}
		l.add(v.Type.Underlying().(*types.Struct).Field(i).Name(), ": ")
		if getter := lazyGetter(v, i); getter != "" {
			l.check(l.decoded(v, getter, func(field expr.Value) { l.value(field, nest-1, true) }))
		} else {
			l.value(v.Field(i), nest-1, true)
		}
	}
	l.rest(len(shown), int64(all))
	l.add("}")
}

// open goes into a struct or a collection, and returns the way out.
func (l *line) open() func() {
	l.depth++
	return func() { l.depth-- }
}

func (l *line) rest(shown int, all int64) {
	l.cut = l.cut || int64(shown) < all
	l.add(logformat.Rest(shown, all))
}

// collection writes an array, slice, map or channel.
func (l *line) collection(v expr.Value, nest int, typed bool) error {
	length, err := v.Len()
	if err != nil {
		return err
	}
	l.label(v, typed)
	capacity := "?"
	if n, err := v.Cap(); err == nil {
		capacity = strconv.FormatInt(n, 10)
	}
	isNil := false
	if !is[*types.Array](v.Type) {
		if isNil, err = v.IsNil(); err != nil {
			return err
		}
		l.known++
	}
	switch {
	case is[*types.Slice](v.Type) && typed:
		l.add("len: ", strconv.FormatInt(length, 10), ", cap: ", capacity, ", ")
	case is[*types.Chan](v.Type) && !isNil:
		l.add(strconv.FormatInt(length, 10), "/", capacity)
		closed, err := isClosed(v)
		if closed {
			l.add(" closed")
		}
		if length == 0 || err != nil {
			return err
		}
		l.add(" ")
	}
	if isNil {
		return l.say("nil", nil)
	}
	if l.isHexadecimal() && holdsBytes(v.Type) {
		return l.quoted(v, int64(l.Width/2))
	}
	if text, ok := readableBytes(v, l.longestText()); ok && nest >= 0 && l.Verb == "" {
		return l.say(text, nil)
	}
	c, _ := collectionOf(v)
	l.items(c, nest)
	return nil
}

func holdsBytes(typ types.Type) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Slice:
		return typ.Elem() == types.Typ[types.Uint8]
	case *types.Array:
		return typ.Elem() == types.Typ[types.Uint8]
	}
	return false
}

// readableBytes quotes a slice of bytes that holds text.
func readableBytes(v expr.Value, longest int64) (string, bool) {
	if !is[*types.Slice](v.Type) || !holdsBytes(v.Type) {
		return "", false
	}
	text, rest, err := start(v, longest)
	return strconv.Quote(string(text) + rest), err == nil && logformat.IsText(text)
}

func (l *line) items(c collection, nest int) {
	l.add("[")
	defer l.open()()
	shown, limit := 0, ShortPage
	if l.Page.OneLine {
		limit = l.Width
	} else if nest == l.Nest {
		limit = max(limit, l.Page.Count)
	}
	if nest > 0 && c.count > 0 {
		l.check(c.each(0, func(key, elem expr.Value) bool {
			known := l.known
			if shown++; key.Type == nil && shown > 1 {
				l.add(",")
			} else if key.Type != nil {
				if shown > 1 {
					l.add(", ")
				}
				l.value(key, nest-1, false)
				l.add(": ")
			}
			l.value(elem, nest-1, false)
			return shown < limit && !l.isFull() && (l.known > known || l.failure == nil)
		}))
	}
	l.rest(shown, c.count)
	l.add("]")
}
