package keep

import (
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// editsOf returns the text that is added to each file, and the mistake that was found.
func editsOf(sources ...string) (added []string, shards int, err error) {
	p := Package{Path: "p", Positions: token.NewFileSet(), Optimised: true}
	for i, source := range sources {
		p.Files = append(p.Files, must.Get(parser.ParseFile(p.Positions, fmt.Sprint(i, ".go"), "package p\n"+source, parser.ParseComments)))
	}
	edits, err := Edits(p)
	for _, file := range p.Files {
		added = append(added, textOf(edits, file))
	}
	return added, len(split(p.Files)), err
}

func textOf(edits map[*ast.File][]Edit, file *ast.File) string {
	var text strings.Builder
	for _, e := range edits[file] {
		text.WriteString(e.Text)
	}
	return text.String()
}

func TestShardsGiveTheEditsOfAWholePackage(t *testing.T) {
	sources := []string{
		"func Serve(s Store, key string) { value := fetch(s, key); value.Trim(); s.Put(key, value) }",
		"type Store interface{ Put(string, Text); Get(string) Text }\nfunc fetch(s Store, key string) Text { s.Get(key); return s.Get(key) }",
		"type Text struct{ s string }\nfunc (t *Text) Trim() { t.s = t.s[1:] }",
	}
	whole, _, errWhole := editsOf(sources...)
	for i := range sources {
		sources[i] += "\n/*" + strings.Repeat(" ", 400<<10) + "*/"
	}
	sharded, shards, err := editsOf(sources...)
	if shards < len(sources) || err != nil || errWhole != nil || !slices.Equal(sharded, whole) || !strings.Contains(whole[0], ":= &value") {
		t.Errorf("%d shards gave %q and %v, and one gave %q and %v", shards, sharded, err, whole, errWhole)
	}
	sources[2] += "\nfunc mistaken() { unused := 1 }"
	if _, _, err := editsOf(sources...); err == nil {
		t.Error("no shard found the unused variable")
	}
}

func TestOnlyAVariableThatNothingElseCanChangeIsCopied(t *testing.T) {
	const start = "func Use(func())\nfunc F(n int) {\nx := n\n"
	for body, isCopied := range map[string]bool{
		"x++\nUse(func() { println(x) })":                     true,
		"Use(func() { println(x) })\nx++":                     false,
		"Use(func() { x++ })":                                 false,
		"for range n {\nx++\nUse(func() { println(x) })\n}":   false,
		"again:\nx++\nUse(func() { println(x) })\ngoto again": false,
		"println(&x)\nUse(func() { println(x) })":             false,
		"x.Unknown()\nUse(func() { println(x) })":             false,
	} {
		added, _, _ := editsOf(start + body + "\nUse(nil)\n}")
		if strings.Contains(added[0], "_x := x") != isCopied || strings.Contains(added[0], ":= &x") == isCopied {
			t.Errorf("to %q it added %q", body, added[0])
		}
	}
}

// Orchestrion prints a file again, and keeps its lines only if no declaration grows.
func TestEachAddedImportPrintsOnOneLine(t *testing.T) {
	added, _, _ := editsOf("func Use(int)\nfunc F(n int) {\nUse(n)\nUse(n)\n}")
	imports := added[0][strings.Index(added[0], "; import"):]
	positions := token.NewFileSet()
	for _, decl := range must.Get(parser.ParseFile(positions, "", "package p"+imports, 0)).Decls {
		var printed strings.Builder
		must.Succeed(t, format.Node(&printed, positions, decl))
		if strings.Contains(printed.String(), "\n") {
			t.Errorf("it prints as %q", &printed)
		}
	}
}
