package history

import (
	"go/ast"
	"go/token"
	"slices"
)

// A Read is a line that uses a variable, and how.
type Read [2]int

// Line is that of the use, or the first of the literal that captures the variable.
func (r Read) Line() int { return r[0] }

// Use says what is done with the value.
func (r Read) Use() Use { return Use(r[1]) }

// A Use is what a statement does with a variable's value.
type Use int

// The uses.
const (
	Operand  Use = iota // an instruction makes a new value of it
	Compared            // and the compiler may know the outcome
	Argument            // of a call, which may be inlined, or of a conversion
	Shared              // something else may now have the very same value
	Captured            // by a function literal
)

func (f *assignmentFinder) noteRead(fn *functionSource, node ast.Node, around []ast.Node) {
	name, ok := node.(*ast.Ident)
	if !ok || f.variables[name.Obj] == nil || name.Pos() == name.Obj.Pos() {
		return
	}
	v := f.variables[name.Obj]
	use, isRead := useOf(name, around)
	read := Read{fn.lineOf(name.Pos()), int(use)}
	if v.owner != fn {
		for fn.outer != v.owner {
			fn = fn.outer
		}
		read, isRead = Read{fn.lineOf(fn.signature.Pos()), int(Captured)}, true
	}
	if isRead && !slices.Contains(v.Reads, read) {
		v.Reads = append(v.Reads, read)
	}
}

// useOf reports false for a name that is only assigned, or thrown away.
func useOf(value ast.Expr, around []ast.Node) (_ Use, isRead bool) {
	switch outer := around[len(around)-1].(type) {
	case *ast.ParenExpr, *ast.SelectorExpr: // a field's value may be the variable's own
		return useOf(outer.(ast.Expr), around[:len(around)-1])
	case *ast.AssignStmt:
		if outer.Tok != token.ASSIGN && outer.Tok != token.DEFINE {
			return Operand, true
		}
		return Shared, !slices.Contains(outer.Lhs, value) && (len(outer.Lhs) > 1 || !isBuiltin(outer.Lhs[0], "_"))
	case *ast.BinaryExpr:
		if outer.Op.Precedence() <= token.EQL.Precedence() {
			return Compared, true
		}
		return Operand, true
	case *ast.IfStmt, *ast.ForStmt, *ast.SwitchStmt, *ast.CaseClause:
		return Compared, true
	case *ast.IncDecStmt, *ast.IndexExpr, *ast.StarExpr:
		return Operand, true
	case *ast.UnaryExpr:
		if outer.Op == token.NOT {
			return useOf(outer, around[:len(around)-1])
		}
		return Operand, true
	case *ast.CallExpr:
		return Argument, true
	}
	return Shared, true
}
