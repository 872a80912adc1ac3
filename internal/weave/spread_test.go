package weave

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
)

const crowded = `//line /src/p.go:1:1
package p; import a "a"

func F(n any, c chan int) {x := 1; a.Use(x); 
	switch n := n.(type) {
	case int:m := n; a.Use(m); 
		return
	}
	select {
	case v := <-c:w := v; a.Use(w); 
	}
	{ y := a.Get(); {z := 1; a.Use(z)}; if y > 0 {
		goto done
	}}
	done: /*line :40:1*/a.Use(func() { a.Use(1); a.Use(2) })
}
`

func TestASpreadFileKeepsItsPositionsAndGrowsNoFurther(t *testing.T) {
	positionsIn := func(text []byte) (all []string) {
		positions := token.NewFileSet()
		for node := range ast.Preorder(must.Get(parser.ParseFile(positions, "", text, 0))) {
			if name, ok := node.(*ast.Ident); ok {
				all = append(all, fmt.Sprint(name, positions.Position(name.Pos())))
			}
		}
		return all
	}
	got := spread([]byte(crowded))
	if before, after := positionsIn([]byte(crowded)), positionsIn(got); !slices.Equal(before, after) {
		t.Errorf("the names were at %v, and are at %v", before, after)
	}
	codeLines := func(text []byte) (count int) {
		for line := range bytes.Lines(text) {
			if len(bytes.TrimSpace(line)) > 0 {
				count++
			}
		}
		return count
	}
	if printed := must.Get(format.Source(got)); codeLines(printed) != codeLines(got) {
		t.Errorf("it was spread as\n%s\nand prints as\n%s", got, printed)
	}
}
