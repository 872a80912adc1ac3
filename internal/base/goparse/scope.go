package goparse

import (
	"go/ast"
	"go/token"
)

// LastLineOfScope returns the last line whose code sees what a block or a statement declares. In "} else if x {", the code is outside the block that ends.
func LastLineOfScope(files *token.FileSet, scope, parent ast.Node) int {
	last := files.Position(scope.End()).Line
	if choice, ok := parent.(*ast.IfStmt); ok && choice.Body == scope && choice.Else != nil {
		if list := choice.Body.List; len(list) > 0 && files.Position(list[len(list)-1].End()).Line < last {
			return last - 1
		}
	}
	return last
}
