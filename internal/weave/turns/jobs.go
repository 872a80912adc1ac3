package turns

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

	"lull.example/lull/internal/weave/keep"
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
func (e *editor) worker(loop ast.Stmt) {
	begins := len(e.early)
	var body *ast.BlockStmt
	switch loop := loop.(type) {
	case *ast.RangeStmt:
		if body = loop.Body; keep.IsKnown(e.TypeOf(loop.X)) && is[*types.Chan](e.TypeOf(loop.X).Underlying()) && e.isJob(loop.Key) {
			e.early = append(e.early, keep.Edit{At: body.Lbrace + 1, Text: e.OnLineOf(loop, body.Lbrace+1, e.jobCall("Begin", loop)+"; ")})
		}
	case *ast.ForStmt:
		if body = loop.Body; len(body.List) > 0 {
			e.beginJobs(loop)
		}
	}
	if len(e.early) == begins {
		return
	}
	const end = "lullEndJob()"
	for _, exit := range exitsOf([]ast.Stmt{body}, e.Info) {
		if exit.Tok != token.CONTINUE || exit.Label != nil {
			e.late = slices.Insert(e.late, 0, keep.Edit{At: exit.Pos(), Text: end + "; "})
		}
	}
	eachStatement(body, func(stmt ast.Stmt) {
		if is[*ast.ReturnStmt](stmt) {
			e.late = slices.Insert(e.late, 0, keep.Edit{At: stmt.Pos(), Text: end + "; "})
		}
	})
	e.afterBatching(body.List, end)
}

// beginJobs edits a loop whose first statement receives a job. Its next turn may use another channel, or have no job, or never come.
func (e *editor) beginJobs(loop *ast.ForStmt) {
	first, begins := loop.Body.List[0], len(e.early)
	if e.receivesJob(first) {
		e.early = append(e.early, keep.Edit{At: first.End(), Text: "; " + e.jobCall("Begin", loop)})
	}
	var others []*ast.CommClause
	if choice, ok := first.(*ast.SelectStmt); ok {
		for _, stmt := range choice.Body.List {
			if clause := stmt.(*ast.CommClause); e.receivesJob(clause.Comm) {
				e.early = append(e.early, keep.Edit{At: clause.Colon + 1, Text: e.jobCall("Begin", loop) + "; "})
			} else if len(clause.Body) > 0 {
				others = append(others, clause)
			}
		}
	}
	if len(e.early) == begins {
		return
	}
	for _, clause := range others {
		e.early = append(e.early, keep.Edit{At: clause.Body[0].Pos(), Text: e.jobCall("Leave", loop) + "; "})
	}
	if loop.Cond != nil {
		e.late = append(e.late, keep.Edit{At: loop.Cond.End(), Text: " || " + e.jobCall("Leave", loop) + " != 0"})
	}
}

// jobCall returns a call of the runtime, with a number that tells a loop from the program's others.
func (e *editor) jobCall(verb string, loop ast.Stmt) string {
	at := e.Positions.Position(loop.Pos())
	return fmt.Sprintf("lull%sJob(%d)", verb, crc32.ChecksumIEEE(fmt.Append(nil, e.Path, filepath.Base(at.Filename), at.Offset)))
}

func (e *editor) receivesJob(stmt ast.Stmt) bool {
	assignment, ok := stmt.(*ast.AssignStmt)
	if !ok {
		return false
	}
	receive, ok := ast.Unparen(assignment.Rhs[0]).(*ast.UnaryExpr)
	return ok && receive.Op == token.ARROW && len(assignment.Rhs) == 1 && e.isJob(assignment.Lhs[0])
}

// isJob reports whether an expression declares a variable that can say what to do. A mere signal may stand for anyone's work.
func (e *editor) isJob(variable ast.Expr) bool {
	name, _ := variable.(*ast.Ident)
	v := e.Defs[name]
	return v != nil && name.Name != "_" && keep.IsKnown(v.Type()) && keep.SizeOf(v.Type()) > 1 && !isMessage(v.Type())
}

// afterBatching puts code behind each statement of a worker's turn that adds to a slice of an outer block of the function.
// What follows may be for earlier jobs too, so its stack ends in a gap. No tag follows a job, so none is lost.
func (e *editor) afterBatching(turn []ast.Stmt, code string) {
	eachStatement(&ast.BlockStmt{List: turn}, func(stmt ast.Stmt) {
		edit := keep.Edit{At: stmt.End(), Text: "; " + code}
		if test, ok := stmt.(*ast.IfStmt); ok {
			edit, stmt = keep.Edit{At: test.Pos(), Text: code + "; "}, test.Init
		}
		if v := e.Uses[rootOf(appendedTo(stmt))]; v != nil && (v.Pos() < turn[0].Pos() || v.Pos() > stmt.Pos()) {
			e.late = slices.Insert(e.late, 0, edit)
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
