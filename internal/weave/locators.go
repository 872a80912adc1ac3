package weave

import (
	"go/ast"
	"go/token"
	"go/types"
)

// A locator finds the places for a hook in a declaration.
type locator struct {
	what string // names the place in an error; it is empty if there need be none
	find func(decl ast.Node) []place
}

type place struct {
	pos    token.Pos
	skip   int               // bytes that the code replaces
	format string            // joins the code to its neighbours
	shared bool              // other declarations may have a place too
	names  map[string]string // for the code's $ variables
}

var lastField = locator{"the fields", func(decl ast.Node) []place {
	if list := structFields(decl); len(list) > 0 {
		return []place{{pos: list[len(list)-1].End(), format: "; %s"}}
	}
	return nil
}}

func afterField(name string) locator {
	return locator{"the field " + name, func(decl ast.Node) []place {
		for _, field := range structFields(decl) {
			if len(field.Names) == 1 && field.Names[0].Name == name {
				return []place{{pos: field.End(), format: "; %s"}}
			}
		}
		return nil
	}}
}

var behindType = locator{"the type", func(decl ast.Node) []place {
	if spec, ok := decl.(*ast.TypeSpec); ok {
		return []place{{pos: spec.End(), format: "; %s"}}
	}
	return nil
}}

func structFields(decl ast.Node) []*ast.Field {
	if spec, ok := decl.(*ast.TypeSpec); ok {
		if st, ok := spec.Type.(*ast.StructType); ok {
			return st.Fields.List
		}
	}
	return nil
}

var entry = locator{"the body", func(decl ast.Node) []place {
	if fn, ok := decl.(*ast.FuncDecl); ok && fn.Body != nil {
		return []place{{pos: fn.Body.Lbrace + 1, format: " %s;"}}
	}
	return nil
}}

// returns is before each return with values, which are $first and $last.
var returns = locator{"a return with values", func(decl ast.Node) (places []place) {
	statements(decl, func(stmt ast.Stmt) {
		if ret, ok := stmt.(*ast.ReturnStmt); ok && len(ret.Results) > 0 {
			places = append(places, place{pos: ret.Pos(), format: "%s; ", names: map[string]string{
				"first": types.ExprString(ret.Results[0]),
				"last":  types.ExprString(ret.Results[len(ret.Results)-1]),
			}})
		}
	})
	return places
}}

// beforeGo is ahead of each go statement.
var beforeGo = locator{"a go statement", func(decl ast.Node) (places []place) {
	statements(decl, func(stmt ast.Stmt) {
		if _, ok := stmt.(*ast.GoStmt); ok {
			places = append(places, place{pos: stmt.Pos(), format: "%s; "})
		}
	})
	return places
}}

// before is ahead of the one statement that calls name, or makes a literal of that type.
func before(name string) locator {
	return beside(name, func(stmt ast.Stmt) place { return place{pos: stmt.Pos(), format: "%s; "} })
}

// beforeIf is ahead of each if statement whose condition calls name.
func beforeIf(name string) locator {
	return locator{"an if statement that uses " + name, func(decl ast.Node) (places []place) {
		statements(decl, func(stmt ast.Stmt) {
			if s, ok := stmt.(*ast.IfStmt); ok && uses(&ast.ExprStmt{X: s.Cond}, name) {
				places = append(places, place{pos: stmt.Pos(), format: "%s; "})
			}
		})
		return places
	}}
}

// after is behind the statement that before finds. The first thing that it assigns is $lhs.
func after(name string) locator {
	return beside(name, func(stmt ast.Stmt) place {
		p := place{pos: stmt.End(), format: "; %s"}
		if assign, ok := stmt.(*ast.AssignStmt); ok {
			p.names = map[string]string{"lhs": types.ExprString(assign.Lhs[0])}
		}
		return p
	})
}

func beside(name string, at func(ast.Stmt) place) locator {
	return locator{"exactly one statement that uses " + name, func(decl ast.Node) (places []place) {
		statements(decl, func(stmt ast.Stmt) {
			if uses(stmt, name) {
				places = append(places, at(stmt))
			}
		})
		if len(places) != 1 {
			return nil
		}
		return places
	}}
}

// afterEach is behind every assignment that reads so, in any number of functions.
func afterEach(assignment string) locator {
	return locator{"the statement " + assignment, func(decl ast.Node) (places []place) {
		statements(decl, func(stmt ast.Stmt) {
			if s, ok := stmt.(*ast.AssignStmt); ok && len(s.Lhs) == 1 && types.ExprString(s.Lhs[0])+" = "+types.ExprString(s.Rhs[0]) == assignment {
				places = append(places, place{pos: stmt.End(), format: "; %s", shared: true})
			}
		})
		return places
	}}
}

// beforeEach is ahead of every increment or decrement that reads so, in any number of functions.
func beforeEach(counting string) locator {
	return locator{"the statement " + counting, func(decl ast.Node) (places []place) {
		statements(decl, func(stmt ast.Stmt) {
			if s, ok := stmt.(*ast.IncDecStmt); ok && types.ExprString(s.X)+s.Tok.String() == counting {
				places = append(places, place{pos: stmt.Pos(), format: "%s; ", shared: true})
			}
		})
		return places
	}}
}

// insteadOf replaces what the one call of function calls.
func insteadOf(function string) locator {
	return locator{"exactly one call of " + function, func(decl ast.Node) (places []place) {
		for node := range ast.Preorder(decl) {
			if call, ok := node.(*ast.CallExpr); ok && types.ExprString(call.Fun) == function {
				places = append(places, place{pos: call.Fun.Pos(), skip: int(call.Fun.End() - call.Fun.Pos()), format: "%s"})
			}
		}
		if len(places) != 1 {
			return nil
		}
		return places
	}}
}

// beside limits a locator to declarations with one statement that uses name.
func (l locator) beside(name string) locator {
	return locator{l.what + " beside " + name, func(decl ast.Node) []place {
		if before(name).find(decl) == nil {
			return nil
		}
		return l.find(decl)
	}}
}

// ifAny is for a place that some versions neither have nor need.
func (l locator) ifAny() locator { return locator{find: l.find} }

// statements visits each statement that can be given a neighbour, outside function literals.
func statements(decl ast.Node, visit func(ast.Stmt)) {
	ast.Inspect(decl, func(n ast.Node) bool {
		var list []ast.Stmt
		switch n := n.(type) {
		case *ast.FuncLit:
			return false
		case *ast.BlockStmt:
			list = n.List
		case *ast.CaseClause:
			list = n.Body
		case *ast.CommClause:
			list = n.Body
		case *ast.LabeledStmt:
			list = []ast.Stmt{n.Stmt}
		}
		for _, stmt := range list {
			visit(stmt)
		}
		return true
	})
}

// uses reports whether a simple statement calls name or has a literal of that type.
func uses(stmt ast.Stmt, name string) (found bool) {
	switch stmt.(type) {
	case *ast.AssignStmt, *ast.ExprStmt:
	default:
		return false
	}
	ast.Inspect(stmt, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncLit:
			return false
		case *ast.CallExpr:
			found = found || lastName(n.Fun) == name
		case *ast.CompositeLit:
			found = found || lastName(n.Type) == name
		}
		return true
	})
	return found
}

// lastName is T for T, *T and x.T.
func lastName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	case *ast.StarExpr:
		return lastName(e.X)
	}
	return ""
}
