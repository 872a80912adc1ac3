package weave

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"slices"

	"lull.example/lull/internal/base/goparse"
)

// Edits add statements to lines that have others. A second tool that prints the file again would give each its
// own line, and Orchestrion then miscounts the lines below. So such a tool gets the file with that done already.

// spread begins a new line for each declaration, statement and closing brace that does not begin one. A //line
// comment gives it the position that it had. A file that cannot be parsed is left as it is.
func spread(text []byte) []byte {
	positions := token.NewFileSet()
	file, err := goparse.File(positions, "", text, parser.SkipObjectResolution)
	if err != nil {
		return text
	}
	var out bytes.Buffer
	from := 0
	for _, start := range lineStarts(file) {
		at := positions.Position(start)
		before := text[bytes.LastIndexByte(text[:at.Offset], '\n')+1 : at.Offset]
		if len(bytes.TrimSpace(before)) > 0 {
			fmt.Fprintf(&out, "%s\n//line %s\n", text[from:at.Offset], at)
			from = at.Offset
		}
	}
	out.Write(text[from:])
	return out.Bytes()
}

// lineStarts returns, in order, the places before which a printer may break a line.
func lineStarts(file *ast.File) (starts []token.Pos) {
	for _, decl := range file.Decls {
		starts = append(starts, decl.Pos())
	}
	for node := range ast.Preorder(file) {
		var list []ast.Stmt
		switch node := node.(type) {
		case *ast.BlockStmt:
			if list = node.List; len(list) > 0 {
				starts = append(starts, node.Rbrace)
			}
		case *ast.CaseClause:
			list = node.Body
		case *ast.CommClause:
			list = node.Body
		case *ast.LabeledStmt:
			list = []ast.Stmt{node.Stmt}
		}
		for _, statement := range list {
			if _, isEmpty := statement.(*ast.EmptyStmt); !isEmpty {
				starts = append(starts, statement.Pos())
			}
		}
	}
	slices.Sort(starts)
	return starts
}
