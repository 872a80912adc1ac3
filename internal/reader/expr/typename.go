package expr

import (
	"fmt"
	"go/token"
	"go/types"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// TypeName spells a type with whole import paths, as in *net/http.Request.
func TypeName(typ types.Type) string { return readable(linkName(typ)) }

// ShortName spells a type with only the last part of each path, as in *http.Request.
func ShortName(typ types.Type) string { return readable(shorten(linkName(typ))) }

// TypeSource spells a type so that an expression in any scope can use it.
func (p *Program) TypeSource(typ types.Type) string {
	if entry := p.entries[typ]; entry != nil && entry.Common().Name != "" { // which has the packages of its fields
		return strconv.Quote(entry.Common().Name)
	} else if structure, ok := entry.(*godwarf.StructType); ok {
		return strconv.Quote(structure.StructName)
	}
	return strconv.Quote(linkName(typ))
}

var (
	escapedByte = regexp.MustCompile(`%[0-9a-f]{2}`)
	localNumber = regexp.MustCompile(`·\d+`)
	fieldPrefix = regexp.MustCompile(`(struct \{ |; |interface \{ )[\w./%~-]+\.([\pL_][\pL\d_]*(?: [^;}]|\())`)
)

// readable undoes what the linker does to names.
func readable(name string) string {
	if !strings.ContainsAny(name, "%·{") {
		return name
	}
	name = fieldPrefix.ReplaceAllString(localNumber.ReplaceAllString(name, ""), "$1$2")
	return Unescape(name)
}

func shorten(name string) string {
	if !strings.ContainsAny(name, "/%") {
		return name
	}
	return qualified.ReplaceAllStringFunc(name, func(word string) string {
		dot := strings.LastIndex(word, ".")
		return strings.ReplaceAll(GuessName(Unescape(word[:dot])), ".", "%2e") + word[dot:]
	})
}

var (
	qualified    = regexp.MustCompile(`\w[\w./%~-]*\.[\pL_]`)
	majorVersion = regexp.MustCompile(`[/.]v\d+$`)
)

// GuessName returns the name that a package with a path is likely to have.
func GuessName(path string) string {
	path = majorVersion.ReplaceAllString(path, "")
	return strings.TrimPrefix(path[strings.LastIndex(path, "/")+1:], "go-")
}

// Unescape turns the linker's form of a path into the one that is imported.
func Unescape(name string) string {
	return escapedByte.ReplaceAllStringFunc(name, func(code string) string {
		b, _ := strconv.ParseUint(code[1:], 16, 8)
		return string([]byte{byte(b)})
	})
}

// Symbol is the linker's name for a member of a package.
func Symbol(path, member string) string {
	var name strings.Builder
	slash := strings.LastIndex(path, "/")
	for i, b := range []byte(path) {
		if b <= ' ' || b == '.' && i > slash || b == '%' || b == '"' || b >= 0x7f {
			fmt.Fprintf(&name, "%%%02x", b)
		} else {
			name.WriteByte(b)
		}
	}
	return name.String() + "." + member
}

// linkName is the linker's name for a type, but for the packages of unexported fields.
func linkName(typ types.Type) string { return speller{}.name(typ) }

// A speller takes unexported fields to be from one package, if it has one.
type speller struct{ path string }

func (s speller) name(typ types.Type) string {
	switch typ := typ.(type) {
	case *types.Named:
		return typ.Obj().Name()
	case *types.Basic:
		return types.Typ[typ.Kind()].String() // which has uint8 for byte
	case *types.Pointer:
		return "*" + s.name(typ.Elem())
	case *types.Slice:
		return "[]" + s.name(typ.Elem())
	case *types.Array:
		return fmt.Sprintf("[%d]%s", typ.Len(), s.name(typ.Elem()))
	case *types.Map:
		return "map[" + s.name(typ.Key()) + "]" + s.name(typ.Elem())
	case *types.Chan:
		inner := s.name(typ.Elem())
		if typ.Dir() == types.SendRecv && strings.HasPrefix(inner, "<-") {
			inner = "(" + inner + ")"
		}
		return map[types.ChanDir]string{types.SendRecv: "chan ", types.SendOnly: "chan<- ", types.RecvOnly: "<-chan "}[typ.Dir()] + inner
	case *types.Signature:
		return "func" + s.signature(typ)
	case *types.Struct:
		return s.structure(typ)
	}
	return "interface {}"
}

func (s speller) signature(typ *types.Signature) string {
	list := func(tuple *types.Tuple) (names []string) {
		for v := range tuple.Variables() {
			names = append(names, s.name(v.Type()))
		}
		return names
	}
	params, results := list(typ.Params()), list(typ.Results())
	if typ.Variadic() {
		params[len(params)-1] = "..." + strings.TrimPrefix(params[len(params)-1], "[]")
	}
	text := "(" + strings.Join(params, ", ") + ")"
	switch len(results) {
	case 0:
		return text
	case 1:
		return text + " " + results[0]
	}
	return text + " (" + strings.Join(results, ", ") + ")"
}

func (s speller) member(name string) string {
	if s.path == "" || token.IsExported(name) {
		return name
	}
	return Symbol(s.path, name)
}

func (s speller) structure(typ *types.Struct) string {
	if typ.NumFields() == 0 {
		return "struct {}"
	}
	var fields []string
	for i := range typ.NumFields() {
		field := typ.Field(i)
		text := s.name(field.Type())
		if !field.Embedded() {
			text = s.member(field.Name()) + " " + text
		}
		if typ.Tag(i) != "" {
			text += " " + strconv.Quote(typ.Tag(i))
		}
		fields = append(fields, text)
	}
	return "struct { " + strings.Join(fields, "; ") + " }"
}
