package keep

// A function works on the message that is its argument, and a turn of a loop on the message that it declares.
// These edits tell the runtime so. A message is a value whose type has the method that lull's hooks gave it.

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"lull.example/lull/internal/token/abi"
)

// messageSupport is the part of Support that these edits need.
const messageSupport = `
//go:linkname lullWork runtime.lullWork
func lullWork() lullUnsafe.Pointer

//go:linkname lullResume runtime.lullResume
func lullResume(before lullUnsafe.Pointer)

//go:linkname lullLeaveFetcher runtime.lullLeaveFetcher
func lullLeaveFetcher(before lullUnsafe.Pointer)

//go:linkname lullTook runtime.lullTook
func lullTook()

//go:linkname lullTakeAny runtime.lullTakeAny
func lullTakeAny(message interface{})

//go:linkname lullDoubtAny runtime.lullDoubtAny
func lullDoubtAny(message interface{})

//go:linkname lullDrop runtime.lullDrop
func lullDrop()
` + senderSupport + answerSupport + batchSupport

// A messageEditor edits one file. Where edits of both kinds share a place, the early ones go first and the late ones last.
type messageEditor struct {
	*editor
	early, late []Edit
	scopes      int
	taken       map[types.Object]bool // the variables whose messages are taken as they are declared
}

// withMessages returns a file's edits, with those for its messages around them.
func (e *editor) withMessages(file *ast.File, others []Edit) []Edit {
	m := &messageEditor{editor: e, taken: map[types.Object]bool{}}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if node.Body == nil || hasPragma(node) {
				return false
			}
			m.function(node, node.Type, node.Body)
		case *ast.FuncLit:
			m.function(node, node.Type, node.Body)
		case *ast.SendStmt:
			m.send(node)
		case *ast.ForStmt, *ast.RangeStmt:
			m.worker(node.(ast.Stmt))
		}
		return true
	})
	all := slices.Concat(m.early, others, m.late)
	slices.SortStableFunc(all, func(a, b Edit) int { return a.Skip - b.Skip }) // an insertion comes before a replacement at its place
	return all
}

func (m *messageEditor) function(head ast.Node, signature *ast.FuncType, body *ast.BlockStmt) {
	m.sender(head, signature, body)
	m.answerer(head, body)
	flushes := m.flusher(head, signature, body)
	arguments := namesIn(signature.Params)
	scopes, take := m.scopes, m.takeOf(arguments...)
	at := len(m.early)
	m.noteTaken(take, arguments...)
	m.loopsIn(body, false)
	doubts, recalls := m.doubt(body), m.recall(body, nil)
	if isFetcher, mayTurn := m.stores.fetchers[body]; doubts || recalls || flushes || take != "" || m.scopes > scopes || mayTurn && !isFetcher {
		leave := "lullResume"
		if isFetcher {
			leave = "lullLeaveFetcher"
		}
		code := m.onLineOf(head, body.Lbrace+1, "defer "+leave+"(lullWork()); "+take+"; ")
		m.early = slices.Insert(m.early, at, Edit{At: body.Lbrace + 1, Text: code})
	}
	if take != "" {
		m.beforeFlushing(body)
		m.late = slices.Insert(m.late, 0, Edit{At: body.Lbrace + 1, Text: m.onLineOf(head, body.Lbrace+1, "lullTook(); ")})
	}
}

// takeOf returns the statement that takes the one message among some new variables, or "" unless there is just one.
func (m *messageEditor) takeOf(variables ...ast.Expr) (code string) {
	for _, variable := range variables {
		name, _ := variable.(*ast.Ident)
		v := m.Defs[name]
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
	if !isKnown(typ) || is[*types.Tuple](typ) {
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
func (m *messageEditor) loopsIn(root ast.Node, inLoop bool) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncLit:
			return false
		case *ast.ForStmt:
			m.declaredInHead(node, node.Init, node.Body)
			m.loopsIn(node.Body, true)
			return false
		case *ast.RangeStmt:
			m.scope([]ast.Expr{node.Key, node.Value}, node, node.Body.Lbrace+1, node.Body.List)
			m.loopsIn(node.Body, true)
			return false
		case *ast.CommClause:
			if received, ok := node.Comm.(*ast.AssignStmt); ok && inLoop {
				m.scope(received.Lhs, nil, node.Colon+1, node.Body)
			}
		}
		if !inLoop {
			return true
		}
		switch node := node.(type) {
		case *ast.IfStmt:
			m.declaredInHead(node, node.Init, node)
		case *ast.SwitchStmt:
			m.declaredInHead(node, node.Init, node.Body.List...)
		}
		m.declaredIn(statementsOf(node))
		return true
	})
}

// declaredInHead takes the message that the first statement of an if, a switch or a for declares, in each of its branches.
func (m *messageEditor) declaredInHead(head ast.Node, init ast.Stmt, branches ...ast.Stmt) {
	declared, ok := init.(*ast.AssignStmt)
	if !ok || !m.beginsTurn(declared) {
		return
	}
	for _, branch := range branches {
		switch branch := branch.(type) {
		case *ast.BlockStmt:
			m.scope(declared.Lhs, head, branch.Lbrace+1, branch.List)
		case *ast.CaseClause:
			m.scope(declared.Lhs, nil, branch.Colon+1, branch.Body)
		case *ast.IfStmt:
			m.declaredInHead(branch, init, branch.Body, branch.Else)
		}
	}
}

func statementsOf(node ast.Node) []ast.Stmt {
	switch node := node.(type) {
	case *ast.BlockStmt:
		return node.List
	case *ast.CaseClause:
		return node.Body
	case *ast.CommClause:
		return node.Body
	}
	return nil
}

// declaredIn handles a list of statements that declares one message. With two, nothing says which the rest is for.
func (m *messageEditor) declaredIn(list []ast.Stmt) {
	var variables []ast.Expr
	var first int
	for i, stmt := range slices.Backward(list) {
		if declared, ok := stmt.(*ast.AssignStmt); ok && !isLiteral(declared.Rhs[0]) && m.takeOf(declared.Lhs...) != "" {
			variables, first = append(variables, declared.Lhs...), i
		}
	}
	if variables != nil {
		m.scope(variables, nil, list[first].End(), list[first+1:])
	}
}

// isLiteral reports whether a value is made on the spot, as a message that is about to be sent is.
func isLiteral(value ast.Expr) bool {
	if address, ok := value.(*ast.UnaryExpr); ok && address.Op == token.AND {
		value = address.X
	}
	return is[*ast.CompositeLit](value)
}

func (m *messageEditor) noteTaken(take string, variables ...ast.Expr) {
	for _, variable := range variables {
		if name, ok := variable.(*ast.Ident); ok && take != "" {
			m.taken[m.Defs[name]] = true
		}
	}
}

// scope takes the one message among some new variables ahead of some statements. It resumes the earlier work on each
// way out of them but a return or a panic, which the function's deferred call covers. The head is the statement that declares the variables, or nil.
func (m *messageEditor) scope(variables []ast.Expr, head ast.Node, start token.Pos, list []ast.Stmt) {
	take := m.takeOf(variables...)
	if take == "" || len(list) == 0 {
		return
	}
	m.noteTaken(take, variables...)
	m.scopes++
	before := fmt.Sprint(abi.LullWorkPrefix, m.scopes)
	resume, code := "lullResume("+before+")", fmt.Sprintf("; %[1]s := lullWork(); _ = %[1]s; %[2]s; ", before, take)
	if head != nil {
		code = m.onLineOf(head, start, code)
	}
	m.early = append(m.early, Edit{At: start, Text: code})
	for _, exit := range exitsOf(list, m.Info) {
		m.late = slices.Insert(m.late, 0, Edit{At: exit.Pos(), Text: resume + "; "})
	}
	m.afterBatching(list, resume)
	if last := list[len(list)-1]; !is[*ast.BranchStmt](last) && !is[*ast.ReturnStmt](last) {
		m.late = slices.Insert(m.late, 0, Edit{At: last.End(), Text: "; " + resume})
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
func (m *messageEditor) send(stmt *ast.SendStmt) {
	channel, value := m.TypeOf(stmt.Chan), m.TypeOf(stmt.Value)
	if !isKnown(channel) || !isKnown(value) || !hasOwnMethod(value, "LullSent") {
		return
	}
	if to, ok := channel.Underlying().(*types.Chan); ok && to.Dir() == types.SendOnly && is[*types.Pointer](types.Unalias(value)) {
		m.early = append(m.early, Edit{At: stmt.Value.Pos(), Text: "("}, Edit{At: stmt.Value.End(), Text: ").LullSent()"})
	}
}
