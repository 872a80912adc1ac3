package inspect

import (
	"go/ast"
	"go/token"
	"slices"
)

// placings are the lines of a file whose place the machine code does not show.
type placings struct {
	// Tops begin the body of a loop that has no condition. The jump into the loop bears their number.
	Tops []int `json:"tops,omitempty"`
	// Guarded has the line of an if, and that of the one assignment in its body.
	Guarded [][2]int `json:"guarded,omitempty"`
}

// guardOf returns the line of the if whose whole body is a line, or zero.
func (p placings) guardOf(line int) int {
	if i := slices.IndexFunc(p.Guarded, func(pair [2]int) bool { return pair[1] == line }); i >= 0 {
		return p.Guarded[i][0]
	}
	return 0
}

func findPlacings(files *token.FileSet, file *ast.File) (found placings) {
	lineOf := func(node ast.Node) int { return files.PositionFor(node.Pos(), false).Line }
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ForStmt:
			if body := node.Body.List; node.Cond == nil && len(body) > 0 && lineOf(body[0]) > lineOf(node) && !isLoop(body[0]) {
				found.Tops = append(found.Tops, lineOf(body[0]))
			}
		case *ast.IfStmt:
			if body := node.Body.List; len(body) == 1 && lineOf(body[0]) > lineOf(node.Body) && assigns(body[0]) {
				found.Guarded = append(found.Guarded, [2]int{lineOf(node), lineOf(body[0])})
			}
		}
	}
	return found
}

func isLoop(statement ast.Stmt) bool {
	switch statement.(type) {
	case *ast.ForStmt, *ast.RangeStmt:
		return true
	}
	return false
}

func assigns(statement ast.Stmt) bool {
	switch statement.(type) {
	case *ast.AssignStmt, *ast.IncDecStmt:
		return true
	}
	return false
}
