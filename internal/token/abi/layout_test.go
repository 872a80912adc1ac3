package abi

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"slices"
	"testing"
)

// layouts has the hash of the structures in each version. Never change the line of a released one: add one.
var layouts = map[int]string{
	5:  "7279a9cf617a4ea2",
	6:  "813434f6b727b54f",
	7:  "716a5099dddad206",
	8:  "ffe3f31d6ca0c1c0",
	9:  "897c88c0ce35bc4d",
	10: "b1dae05497a7ccfd",
	11: "baaa88562f1a4cc1",
}

func TestVersionMovesWithTheLayout(t *testing.T) {
	var structures []string
	for _, name := range []string{"calls.go", "layout.go", "messages.go", "picks.go", "wire.go"} {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.TypeSpec); ok {
				structures = append(structures, spec.Name.Name+" "+types.ExprString(spec.Type))
			}
		}
	}
	slices.Sort(structures)
	if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, structures, LullSeal))); got != layouts[LullVersion] {
		t.Errorf("the layout is %s, and version %d is %s: raise LullVersion, and add the new hash to layouts", got, LullVersion, layouts[LullVersion])
	}
}

func TestStackMarkCoversItsStack(t *testing.T) {
	const size = 8 << 10
	for _, start := range []uint64{0xc000000000, 0xc000002800, 0xc004000000 - 2<<10} {
		for offset, want := range map[int64]bool{-1: false, 0: true, size - 1: true, size: false} {
			if addr := start + uint64(offset); LullMayBeInStack(addr, LullStackMark(start), size) != want || LullMayBeInStack(addr, 0, size) {
				t.Errorf("%#x in a stack at %#x: want %v", addr, start, want)
			}
		}
	}
}
