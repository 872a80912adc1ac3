package turns

// A function works on the message that is its argument, and a turn of a loop on the message that it declares.
// These edits tell the runtime so. A message is a value whose type has the method that lull's hooks gave it.

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"lull.example/lull/internal/token/abi"
	"lull.example/lull/internal/weave/keep"
)

// messageSupport is the part of Support that these edits need.
const messageSupport = `
type lullWorkState struct {
	serving lullUnsafe.Pointer
	inTurn  bool
}

//go:linkname lullWork runtime.lullWork
func lullWork() lullWorkState

//go:linkname lullResume runtime.lullResume
func lullResume(before lullWorkState)

//go:linkname lullTook runtime.lullTook
func lullTook()

//go:linkname lullTakeAny runtime.lullTakeAny
func lullTakeAny(message interface{})

//go:linkname lullDoubtAny runtime.lullDoubtAny
func lullDoubtAny(message interface{})

//go:linkname lullDrop runtime.lullDrop
func lullDrop()
`

func (e *editor) function(head ast.Node, signature *ast.FuncType, body *ast.BlockStmt) {
	e.sender(head, signature, body)
	arguments := namesIn(signature.Params)
	scopes, take := e.scopes, e.takeOf(arguments...)
	at := len(e.early)
	e.noteTaken(take, arguments...)
	e.loopsIn(body, false)
	if doubts := e.doubt(body); doubts || take != "" || e.scopes > scopes {
		code := e.OnLineOf(head, body.Lbrace+1, "defer lullResume(lullWork()); "+take+"; ")
		e.early = slices.Insert(e.early, at, keep.Edit{At: body.Lbrace + 1, Text: code})
	}
	if take != "" {
		e.late = slices.Insert(e.late, 0, keep.Edit{At: body.Lbrace + 1, Text: e.OnLineOf(head, body.Lbrace+1, "lullTook(); ")})
	}
}

// takeOf returns the statement that takes the one message among some new variables, or "" unless there is just one.
func (e *editor) takeOf(variables ...ast.Expr) (code string) {
	for _, variable := range variables {
		name, _ := variable.(*ast.Ident)
		v := e.Defs[name]
		if v == nil || name.Name == "_" || !isMessage(v.Type()) {
			continue
		}
		if code != "" {
			return ""
		}
		code = callOn(v, "Take")
	}
	return code
}

// isMessage knows JetStream's by name, since an interface cannot gain a method.
func isMessage(typ types.Type) bool {
	if !keep.IsKnown(typ) || is[*types.Tuple](typ) {
		return false
	}
	if named, ok := types.Unalias(typ).(*types.Named); ok && types.IsInterface(named) {
		return named.Obj().Name() == "Msg" && named.Obj().Pkg().Path() == "github.com/nats-io/nats.go/jetstream"
	}
	return hasOwnMethod(typ, "LullMessage")
}

// callOn returns a call of a method of the runtime's LullMessage, for the one that a variable has.
func callOn(v types.Object, method string) string {
	if types.IsInterface(v.Type()) {
		return "lull" + method + "Any(" + v.Name() + ")"
	}
	return v.Name() + ".LullMessage()." + method + "()"
}

// hasOwnMethod leaves out one that is promoted from a field, which a nil pointer does not have.
func hasOwnMethod(typ types.Type, name string) bool {
	if pointer, ok := types.Unalias(typ).(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	named, ok := types.Unalias(typ).(*types.Named)
	for i := 0; ok && i < named.NumMethods(); i++ {
		if named.Origin().Method(i).Name() == name {
			return true
		}
	}
	return false
}

// loopsIn finds the messages that one function's loops declare.
func (e *editor) loopsIn(root ast.Node, inLoop bool) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncLit:
			return false
		case *ast.ForStmt:
			e.declaredInHead(node, node.Init, node.Body)
			e.loopsIn(node.Body, true)
			return false
		case *ast.RangeStmt:
			e.scope([]ast.Expr{node.Key, node.Value}, node, node.Body.Lbrace+1, node.Body.List)
			e.loopsIn(node.Body, true)
			return false
		case *ast.CommClause:
			if received, ok := node.Comm.(*ast.AssignStmt); ok && inLoop {
				e.scope(received.Lhs, nil, node.Colon+1, node.Body)
			}
		}
		if !inLoop {
			return true
		}
		switch node := node.(type) {
		case *ast.IfStmt:
			e.declaredInHead(node, node.Init, node)
		case *ast.SwitchStmt:
			e.declaredInHead(node, node.Init, node.Body.List...)
		}
		e.declaredIn(statementsOf(node))
		return true
	})
}

// declaredInHead takes the message that the first statement of an if, a switch or a for declares, in each of its branches.
func (e *editor) declaredInHead(head ast.Node, init ast.Stmt, branches ...ast.Stmt) {
	declared, ok := init.(*ast.AssignStmt)
	if !ok || !e.beginsTurn(declared) {
		return
	}
	for _, branch := range branches {
		switch branch := branch.(type) {
		case *ast.BlockStmt:
			e.scope(declared.Lhs, head, branch.Lbrace+1, branch.List)
		case *ast.CaseClause:
			e.scope(declared.Lhs, nil, branch.Colon+1, branch.Body)
		case *ast.IfStmt:
			e.declaredInHead(branch, init, branch.Body, branch.Else)
		}
	}
}

// declaredIn handles a list of statements that declares one message. With two, nothing says which the rest is for.
func (e *editor) declaredIn(list []ast.Stmt) {
	var variables []ast.Expr
	var first int
	for i, stmt := range slices.Backward(list) {
		if declared, ok := stmt.(*ast.AssignStmt); ok && !isLiteral(declared.Rhs[0]) && e.takeOf(declared.Lhs...) != "" {
			variables, first = append(variables, declared.Lhs...), i
		}
	}
	if variables != nil {
		e.scope(variables, nil, list[first].End(), list[first+1:])
	}
}

// isLiteral reports whether a value is made on the spot, as a message that is about to be sent is.
func isLiteral(value ast.Expr) bool {
	if address, ok := value.(*ast.UnaryExpr); ok && address.Op == token.AND {
		value = address.X
	}
	return is[*ast.CompositeLit](value)
}

func (e *editor) noteTaken(take string, variables ...ast.Expr) {
	for _, variable := range variables {
		if name, ok := variable.(*ast.Ident); ok && take != "" {
			e.taken[e.Defs[name]] = true
		}
	}
}

// scope takes the one message among some new variables ahead of some statements. It resumes the earlier work on each
// way out of them but a return or a panic, which the function's deferred call covers. The head is the statement that declares the variables, or nil.
func (e *editor) scope(variables []ast.Expr, head ast.Node, start token.Pos, list []ast.Stmt) {
	take := e.takeOf(variables...)
	if take == "" || len(list) == 0 {
		return
	}
	e.noteTaken(take, variables...)
	e.scopes++
	before := fmt.Sprint(abi.LullWorkPrefix, e.scopes)
	resume, code := "lullResume("+before+")", fmt.Sprintf("; %[1]s := lullWork(); _ = %[1]s; %[2]s; ", before, take)
	if head != nil {
		code = e.OnLineOf(head, start, code)
	}
	e.early = append(e.early, keep.Edit{At: start, Text: code})
	for _, exit := range exitsOf(list, e.Info) {
		e.late = slices.Insert(e.late, 0, keep.Edit{At: exit.Pos(), Text: resume + "; "})
	}
	if last := list[len(list)-1]; !is[*ast.BranchStmt](last) && !is[*ast.ReturnStmt](last) {
		e.late = slices.Insert(e.late, 0, keep.Edit{At: last.End(), Text: "; " + resume})
	}
}

// exitsOf returns the branch statements that leave a list of statements.
func exitsOf(list []ast.Stmt, info *types.Info) (exits []*ast.BranchStmt) {
	for _, stmt := range list {
		ast.PreorderStack(stmt, nil, func(node ast.Node, around []ast.Node) bool {
			branch, ok := node.(*ast.BranchStmt)
			if !ok {
				return !is[*ast.FuncLit](node)
			}
			stays := slices.ContainsFunc(around, func(outer ast.Node) bool { return isTarget(outer, branch.Tok) })
			if branch.Label != nil {
				label := info.Uses[branch.Label]
				stays = label != nil && list[0].Pos() <= label.Pos() && label.Pos() < list[len(list)-1].End()
			}
			if !stays {
				exits = append(exits, branch)
			}
			return false
		})
	}
	return exits
}

// isTarget reports whether a branch with no label, inside a statement, stays within that.
func isTarget(stmt ast.Node, branch token.Token) bool {
	switch stmt.(type) {
	case *ast.ForStmt, *ast.RangeStmt:
		return true
	case *ast.SwitchStmt, *ast.TypeSwitchStmt, *ast.SelectStmt:
		return branch != token.CONTINUE
	}
	return false
}

// send handles a library that takes its messages on a channel, where no hook of its own would run on the sender's goroutine.
func (e *editor) send(stmt *ast.SendStmt) {
	channel, value := e.TypeOf(stmt.Chan), e.TypeOf(stmt.Value)
	if !keep.IsKnown(channel) || !keep.IsKnown(value) || !hasOwnMethod(value, "LullSent") {
		return
	}
	if to, ok := channel.Underlying().(*types.Chan); ok && to.Dir() == types.SendOnly && is[*types.Pointer](types.Unalias(value)) {
		e.early = append(e.early, keep.Edit{At: stmt.Value.Pos(), Text: "("}, keep.Edit{At: stmt.Value.End(), Text: ").LullSent()"})
	}
}
