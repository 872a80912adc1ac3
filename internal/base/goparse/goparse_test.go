package goparse

import (
	"go/ast"
	"go/token"
	"testing"
)

func TestAGenericMethodCostsItsFileNothing(t *testing.T) {
	file, err := File(token.NewFileSet(), "", "package p\nfunc (*C) Get[T any](v T) T { return v }\nfunc next() {}", 0)
	if err != nil || len(file.Decls) != 2 || len(file.Decls[0].(*ast.FuncDecl).Body.List) != 1 {
		t.Errorf("got %d declarations, and %v", len(file.Decls), err)
	}
	if _, err := File(token.NewFileSet(), "", "package p\nfunc (*C) Get[T any](v T) T { return + }", 0); err == nil {
		t.Error("a mistake was accepted")
	}
}
