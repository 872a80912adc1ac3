package addresses

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"reflect"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestEveryWayFromAPointerToANumberIsFound(t *testing.T) {
	const declarations = `package p
import ("reflect"; "unsafe")
type raw = unsafe.Pointer
type named raw
type number uintptr
type pair struct{ a, b int }
var (p *int; kept unsafe.Pointer; bytes []byte; list []*int; n int; _ reflect.Type)`
	line, escape := Uses{Lines: []int{2}}, Uses{Lines: []int{2}, Escapes: true}
	positions := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(positions, "source", nil)}
	for code, want := range map[string]Uses{
		"var _ = *p + len(bytes)":                                  {},
		"var _ = *(*int)(raw(&p))":                                 line,
		"var _ = number(named(p))":                                 line,
		"var _ = *(*int)(kept)":                                    line,
		"func f[P ~raw]() number { return number(raw(P(p))) }":     line,
		"func f[P interface{ ~raw | ~uintptr }](a P) { _ = a }":    line,
		"var _ = *(*string)(raw(&bytes))":                          line,
		"var _ = (*[8]byte)(raw(&n))":                              line,
		"var _ = (*int)(raw(&p))":                                  escape,
		"var _ = (*int)(kept)":                                     escape,
		"var _ = &(*(*pair)(raw(&list))).a":                        escape,
		"var _ = *(*[]int)(raw(&list))":                            escape,
		"func f[T any](x *T) []byte { return *(*[]byte)(raw(x)) }": escape,
		"var _ = reflect.NewAt(reflect.TypeFor[int](), raw(&p))":   escape,
	} {
		file := must.Get(parser.ParseFile(positions, "use.go", "package p; import \"reflect\"; var _ reflect.Type\n"+code, 0))
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
		must.Get(config.Check("p", positions, []*ast.File{must.Get(parser.ParseFile(positions, "declare.go", declarations, 0)), file}, info))
		if got := Find(positions, file, info); !reflect.DeepEqual(got, want) {
			t.Errorf("%s has %+v, want %+v", code, got, want)
		}
	}
}
