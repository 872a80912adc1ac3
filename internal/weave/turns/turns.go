// Package turns edits a program's own packages so that the runtime knows which message or job a goroutine is handling.
//
// A turn is one call of a function that is given a message, or one round of a loop that declares a message or receives a job.
// All that a goroutine does in a turn is done while handling that message. Whose data it uses there cannot be known, so no edit depends on that.
package turns

import (
	"go/ast"
	"go/types"

	"lull.example/lull/internal/weave/keep"
)

// Support declares what the edits call. It goes after keep.Support, whose imports it uses.
const Support = messageSupport + senderSupport + jobSupport

// An editor edits one file.
type editor struct {
	keep.File
	early, late []keep.Edit
	scopes      int
	taken       map[types.Object]bool // the variables whose messages are taken as they are declared
}

// Edits is for keep.Package.Around.
func Edits(file keep.File) (early, late []keep.Edit) {
	e := &editor{File: file, taken: map[types.Object]bool{}}
	ast.Inspect(file.Tree, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if !keep.MayEdit(node) {
				return false
			}
			e.function(node, node.Type, node.Body)
		case *ast.FuncLit:
			e.function(node, node.Type, node.Body)
		case *ast.SendStmt:
			e.send(node)
		case *ast.ForStmt, *ast.RangeStmt:
			e.worker(node.(ast.Stmt))
		}
		return true
	})
	return e.early, e.late
}
