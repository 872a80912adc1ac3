package inspect

import (
	"go/ast"
	"go/parser"
	"go/token"
)

// lines is a range of source lines, with both its ends.
type lines struct{ First, Last int }

func (l lines) contain(line int) bool { return l.First <= line && line <= l.Last }

// An assignment is a statement that changes a variable, or a part of one. Annotate
// stores it as JSON.
type assignment struct {
	lines
	Within lines   // its function
	Block  lines   // the innermost around it
	Loops  []lines // all around it
	Alone  bool    // it changes nothing else
	ToPart bool    // as v.field or v[i] does, which leaves v alone if v is a pointer
}

// findAssignments lists a file's assignments, in order, by the name of their
// variable. It takes no notice of scopes, so some belong to a namesake.
func findAssignments(source string) map[string][]assignment {
	found := map[string][]assignment{}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "", source, parser.SkipObjectResolution)
	if err != nil {
		return found
	}
	linesOf := func(node ast.Node) lines {
		return lines{files.PositionFor(node.Pos(), false).Line, files.PositionFor(node.End(), false).Line}
	}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		targets := targetsOf(node, around)
		for _, target := range targets {
			a := assignment{lines: linesOf(node), Alone: len(targets) == 1}
			for _, outer := range around {
				switch outer.(type) {
				case *ast.FuncDecl:
					a.Within = linesOf(outer)
				case *ast.ForStmt, *ast.RangeStmt:
					a.Loops = append(a.Loops, linesOf(outer))
				case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
					a.Block = linesOf(outer)
				}
			}
			if loop, ok := around[len(around)-1].(*ast.ForStmt); ok && loop.Post == node {
				a.Block = lines{} // it comes before the loop's body, but does not always run before it
			}
			if element, ok := ast.Unparen(target).(*ast.IndexExpr); ok {
				target, a.ToPart = element.X, true
			}
			if name := rootName(ast.Unparen(target)); name != nil {
				a.ToPart = a.ToPart || name != target
				found[name.Name] = append(found[name.Name], a)
			}
		}
		return true
	})
	return found
}

// targetsOf returns what a statement may assign to.
func targetsOf(node ast.Node, around []ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	case *ast.AssignStmt:
		if node.Tok != token.DEFINE {
			return node.Lhs
		}
		// In the head of an if, for or switch, or with one name, := only declares.
		switch around[len(around)-1].(type) {
		case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
			if len(node.Lhs) > 1 {
				return node.Lhs
			}
		}
	}
	return nil
}
