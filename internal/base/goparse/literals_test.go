package goparse

import (
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

const untyped = `package p

// first has a comment.
func first() T {
	f({a: 1}, {b: []T{{1}, {2}}}) // and so has this
	x = {}
	ch <- {g({3})}
	m[{4}] = &{5}
	return {6}
}

func last() {}
`

func TestLiteralsWithNoTypeKeepEveryPosition(t *testing.T) {
	files := token.NewFileSet()
	files.AddFile("other", -1, 100)
	file, err := File(files, "p.go", untyped, parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	if err := format.Node(&printed, files, file); err != nil || printed.String() != untyped {
		t.Errorf("%v:\n%s", err, &printed)
	}
	for node := range ast.Preorder(file) {
		text := untyped[files.Position(node.Pos()).Offset:files.Position(node.End()).Offset]
		if name, ok := node.(*ast.Ident); ok && text != name.Name {
			t.Errorf("%s is at %q", name.Name, text)
		}
		if literal, ok := node.(*ast.CompositeLit); ok && literal.Type == nil && (text[0] != '{' || text[len(text)-1] != '}') {
			t.Errorf("a literal is at %q", text)
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add(untyped)
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := File(token.NewFileSet(), "", text, parser.ParseComments); err == nil && int(file.FileEnd-file.FileStart) != len(text) {
			t.Errorf("the tree has %d bytes of %d", file.FileEnd-file.FileStart, len(text))
		}
	})
}
