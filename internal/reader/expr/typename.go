package expr

import (
	"cmp"
	"fmt"
	"go/token"
	"go/types"
	"strconv"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/lazy"
)

// TypeName spells a type with whole import paths, as in *net/http.Request.
func TypeName(typ types.Type) string { return readable(linkName(typ)) }

// ShortName spells a type with the names of packages, as in *http.Request.
func (p *Program) ShortName(typ types.Type) string {
	name := linkName(typ)
	if !strings.ContainsAny(name, "/%") {
		return readable(name)
	}
	return readable(qualified().ReplaceAllStringFunc(name, func(word string) string {
		dot := strings.LastIndex(word, ".")
		return p.nameOfPackage(Unescape(word[:dot]), word) + word[dot:]
	}))
}

// nameOfPackage takes a path, and the linker's name for one of its types. If the build does not say, it returns the path in quotes.
func (p *Program) nameOfPackage(path, typeName string) string {
	if name := cmp.Or(p.build.PackageName(path), p.QualifierOf(p.build.Type(typeName))); name != "" {
		return distinctName(path, name)
	}
	return strconv.Quote(path)
}

// distinctName is a package's name, but for a plugin's main package, which goes by its folder.
func distinctName(path, name string) string {
	if name == "main" {
		return path[strings.LastIndex(path, "/")+1:]
	}
	return name
}

// TypeSource spells a type so that an expression in any scope can use it.
func (p *Program) TypeSource(typ types.Type) string { return strconv.Quote(p.linkerName(typ)) }

// linkerName is linkName with the packages of fields, if the build has the type.
func (p *Program) linkerName(typ types.Type) string {
	if entry := p.converted(typ); entry != nil && entry.Common().Name != "" {
		return entry.Common().Name
	} else if structure, ok := entry.(*godwarf.StructType); ok {
		return structure.StructName
	}
	return linkName(typ)
}

var (
	escapedByte = lazy.Regexp(`%[0-9a-f]{2}`)
	localNumber = lazy.Regexp(`·\d+`)
	fieldPrefix = lazy.Regexp(`(struct \{ |; |interface \{ )([\w./%~+-]+)\.([\pL_][\pL\d_]*(?: [^;}]|\())`)
)

// readable undoes what the linker does to names.
func readable(name string) string {
	if !strings.ContainsAny(name, "%·{") {
		return name
	}
	name = fieldPrefix().ReplaceAllString(localNumber().ReplaceAllString(name, ""), "$1$3")
	return Unescape(name)
}

// qualified matches a name with its package's path, in which the linker has escaped all that go.dev/ref/mod does not allow.
var qualified = lazy.Regexp(`[\w%][\w./%~+-]*\.[\pL_][\pL\d_]*`)

// Unescape turns the linker's form of a path into the one that is imported.
func Unescape(name string) string {
	return escapedByte().ReplaceAllStringFunc(name, func(code string) string {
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
