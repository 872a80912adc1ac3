package hostapi

import (
	"flag"
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"

	"lull.example/lull/internal/base/must"
)

var recordProtocol = flag.Bool("record-protocol", false, "write the description of a protocol that has none")

// A wire describes what daemons send each other, as a set of lines.
type wire map[string]bool

// describe notes the fields of every struct that t reaches, and returns its name.
func (w wire) describe(t types.Type) string {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		name := types.TypeString(t, (*types.Package).Name)
		if !strings.HasPrefix(t.Obj().Pkg().Path(), "lull.example/") {
			return name
		}
		fields, ok := t.Underlying().(*types.Struct)
		if !ok {
			return w.describe(t.Underlying())
		}
		if !w["type "+name] {
			w["type "+name] = true
			for _, field := range w.fields(fields) {
				w["type "+name+": "+field] = true
			}
		}
		return name
	case *types.Struct:
		return "{" + strings.Join(w.fields(t), "; ") + "}"
	case *types.Pointer:
		return "*" + w.describe(t.Elem())
	case *types.Slice:
		return "[]" + w.describe(t.Elem())
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), w.describe(t.Elem()))
	case *types.Map:
		return "map[" + w.describe(t.Key()) + "]" + w.describe(t.Elem())
	}
	return t.String()
}

func (w wire) fields(t *types.Struct) (fields []string) {
	for i := range t.NumFields() {
		if field := t.Field(i); (field.Exported() || field.Embedded()) && reflect.StructTag(t.Tag(i)).Get("json") != "-" {
			fields = append(fields, strings.TrimSpace(field.Name()+" "+w.describe(field.Type())+" "+t.Tag(i)))
		}
	}
	return fields
}

func (w wire) addCalls(p *packages.Package) {
	for _, file := range p.Syntax {
		for node := range ast.Preorder(file) {
			call, ok := node.(*ast.CallExpr)
			if !ok || !strings.HasPrefix(types.ExprString(call.Fun), "rpc.NewMethod[") {
				continue
			}
			sides := p.TypesInfo.TypeOf(call).(*types.Named).TypeArgs()
			w[fmt.Sprintf("call %s: %s -> %s", types.ExprString(call.Args[0]), w.describe(sides.At(0)), w.describe(sides.At(1)))] = true
		}
	}
}

func TestProtocolChangesWithWhatIsSent(t *testing.T) {
	t.Parallel()
	w := wire{}
	config := &packages.Config{Mode: packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo}
	for _, p := range must.Get(packages.Load(config, ".", "../readerapi", "../horizon")) {
		if len(p.Errors) > 0 {
			t.Fatal(p.Errors)
		}
		if w.addCalls(p); p.Name == "horizon" {
			w.describe(p.Types.Scope().Lookup("Message").Type())
		}
	}
	now, path := slices.Sorted(maps.Keys(w)), fmt.Sprintf("testdata/protocol%d.txt", Protocol)
	text, err := os.ReadFile(path)
	if err != nil && *recordProtocol {
		must.Get(0, os.WriteFile(path, []byte(strings.Join(now, "\n")+"\n"), 0o644))
		return
	} else if err != nil {
		t.Fatalf("%v; write it with -record-protocol, and remove the last protocol's", err)
	}
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); !w[line] {
			t.Errorf("gone: %s", line)
		}
		delete(w, line)
	}
	for _, line := range slices.Sorted(maps.Keys(w)) {
		t.Errorf("new: %s", line)
	}
	if t.Failed() {
		t.Logf("raise Protocol, or if no release has it yet, remove %s; then run this test with -record-protocol", path)
	}
}
