package keep

// A turn of a worker's loop is for the job that it begins by receiving from a channel. These edits tell the runtime so.
// That ends a job by itself as the worker turns to the same channel again, so no line gains code that had none.

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"hash/crc32"
	"path/filepath"
	"slices"
)

// jobSupport is the part of Support that these edits need.
const jobSupport = `
//go:linkname lullBeginJob runtime.lullBeginJob
func lullBeginJob(loop uint32)

//go:linkname lullLeaveJob runtime.lullLeaveJob
func lullLeaveJob(loop uint32) int

//go:linkname lullEndJob runtime.lullEndJob
func lullEndJob()
`

// worker edits a loop if it is a worker's.
func (m *messageEditor) worker(loop ast.Stmt) {
	begins := len(m.early)
	var body *ast.BlockStmt
	switch loop := loop.(type) {
	case *ast.RangeStmt:
		if body = loop.Body; isKnown(m.TypeOf(loop.X)) && is[*types.Chan](m.TypeOf(loop.X).Underlying()) && m.isJob(loop.Key) {
			m.early = append(m.early, Edit{At: body.Lbrace + 1, Text: m.onLineOf(loop, body.Lbrace+1, m.jobCall("Begin", loop)+"; ")})
		}
	case *ast.ForStmt:
		if body = loop.Body; len(body.List) > 0 {
			m.beginJobs(loop)
		}
	}
	if len(m.early) == begins {
		return
	}
	const end = "lullEndJob()"
	for _, exit := range exitsOf([]ast.Stmt{body}, m.Info) {
		if exit.Tok != token.CONTINUE || exit.Label != nil {
			m.late = slices.Insert(m.late, 0, Edit{At: exit.Pos(), Text: end + "; "})
		}
	}
	eachStatement(body, func(stmt ast.Stmt) {
		if is[*ast.ReturnStmt](stmt) {
			m.late = slices.Insert(m.late, 0, Edit{At: stmt.Pos(), Text: end + "; "})
		}
	})
	m.afterBatching(body.List, end)
}

// beginJobs edits a loop whose first statement receives a job. Its next turn may use another channel, or have no job, or never come.
func (m *messageEditor) beginJobs(loop *ast.ForStmt) {
	first, begins := loop.Body.List[0], len(m.early)
	if m.receivesJob(first) {
		m.early = append(m.early, Edit{At: first.End(), Text: "; " + m.jobCall("Begin", loop)})
	}
	var others []*ast.CommClause
	if choice, ok := first.(*ast.SelectStmt); ok {
		for _, stmt := range choice.Body.List {
			if clause := stmt.(*ast.CommClause); m.receivesJob(clause.Comm) {
				m.early = append(m.early, Edit{At: clause.Colon + 1, Text: m.jobCall("Begin", loop) + "; "})
			} else if len(clause.Body) > 0 {
				others = append(others, clause)
			}
		}
	}
	if len(m.early) == begins {
		return
	}
	for _, clause := range others {
		m.early = append(m.early, Edit{At: clause.Body[0].Pos(), Text: m.jobCall("Leave", loop) + "; "})
	}
	if loop.Cond != nil {
		m.late = append(m.late, Edit{At: loop.Cond.End(), Text: " || " + m.jobCall("Leave", loop) + " != 0"})
	}
}

// jobCall returns a call of the runtime, with a number that tells a loop from the program's others.
func (m *messageEditor) jobCall(verb string, loop ast.Stmt) string {
	at := m.Positions.Position(loop.Pos())
	return fmt.Sprintf("lull%sJob(%d)", verb, crc32.ChecksumIEEE(fmt.Append(nil, m.Path, filepath.Base(at.Filename), at.Offset)))
}

func (m *messageEditor) receivesJob(stmt ast.Stmt) bool {
	assignment, ok := stmt.(*ast.AssignStmt)
	if !ok {
		return false
	}
	receive, ok := ast.Unparen(assignment.Rhs[0]).(*ast.UnaryExpr)
	return ok && receive.Op == token.ARROW && len(assignment.Rhs) == 1 && m.isJob(assignment.Lhs[0])
}

// isJob reports whether an expression declares a variable that can say what to do. A mere signal may stand for anyone's work.
func (m *messageEditor) isJob(variable ast.Expr) bool {
	name, _ := variable.(*ast.Ident)
	v := m.Defs[name]
	return v != nil && name.Name != "_" && isKnown(v.Type()) && sizeOf(v.Type()) > 1 && !isMessage(v.Type())
}

// afterBatching puts code behind each statement of a turn that adds to a slice of an outer block of the
// function. That may be a batch, so what follows may be for earlier turns too.
func (m *messageEditor) afterBatching(turn []ast.Stmt, code string) {
	eachStatement(&ast.BlockStmt{List: turn}, func(stmt ast.Stmt) {
		edit := Edit{At: stmt.End(), Text: "; " + code}
		if test, ok := stmt.(*ast.IfStmt); ok {
			edit, stmt = Edit{At: test.Pos(), Text: code + "; "}, test.Init
		}
		if v := m.Uses[rootOf(appendedTo(stmt))]; v != nil && (v.Pos() < turn[0].Pos() || v.Pos() > stmt.Pos()) {
			m.late = slices.Insert(m.late, 0, edit)
		}
	})
}

// beforeFlushing ends a function's work on its message where it tests the length of a slice that it appends to. A state machine may append and go on.
func (m *messageEditor) beforeFlushing(body *ast.BlockStmt) {
	lengths := map[string]bool{}
	eachStatement(body, func(stmt ast.Stmt) {
		test, isTest := stmt.(*ast.IfStmt)
		if isTest {
			stmt = test.Init
		}
		if slice := appendedTo(stmt); slice != nil {
			if v := m.Uses[rootOf(slice)]; v != nil && (v.Pos() < body.Pos() || v.Pos() > body.End()) {
				lengths["len("+types.ExprString(slice)+")"] = true
			}
		}
		if !isTest || len(lengths) == 0 {
			return
		}
		for node := range ast.Preorder(test.Cond) {
			if call, ok := node.(*ast.CallExpr); ok && lengths[types.ExprString(call)] {
				m.late = append(m.late, Edit{At: test.Pos(), Text: "lullDrop(); "})
			}
		}
	})
}

// appendedTo returns x for the statement x = append(...), and otherwise nil.
func appendedTo(stmt ast.Stmt) ast.Expr {
	if assignment, ok := stmt.(*ast.AssignStmt); ok && assignment.Tok == token.ASSIGN {
		if call, ok := assignment.Rhs[0].(*ast.CallExpr); ok && types.ExprString(call.Fun) == "append" {
			return assignment.Lhs[0]
		}
	}
	return nil
}

// rootOf returns x for x, *x, x.field and x[key], or nil.
func rootOf(place ast.Expr) *ast.Ident {
	for {
		switch e := place.(type) {
		case *ast.SelectorExpr:
			place = e.X
		case *ast.IndexExpr:
			place = e.X
		case *ast.StarExpr:
			place = e.X
		case *ast.ParenExpr:
			place = e.X
		default:
			name, _ := place.(*ast.Ident)
			return name
		}
	}
}

// eachStatement visits those that can be given a neighbour, outside function literals.
func eachStatement(root ast.Node, visit func(ast.Stmt)) {
	ast.Inspect(root, func(node ast.Node) bool {
		if labelled, ok := node.(*ast.LabeledStmt); ok {
			visit(labelled.Stmt)
		}
		for _, stmt := range statementsOf(node) {
			visit(stmt)
		}
		return !is[*ast.FuncLit](node)
	})
}
