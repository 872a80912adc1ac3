package keep

// Some libraries send a message with no context. These edits give the runtime the context of the function that calls them.

import (
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/tools/go/types/typeutil"
)

// senderSupport is the part of Support that these edits need.
const senderSupport = `
//go:linkname lullSendFor runtime.lullSendFor
//go:noescape
func lullSendFor(context interface{ Value(interface{}) interface{} })

//go:linkname lullEnterSender runtime.lullEnterSender
func lullEnterSender() (outerFor lullUnsafe.Pointer, outer uintptr)

//go:linkname lullEnterForwarder runtime.lullEnterForwarder
func lullEnterForwarder() (outerFor lullUnsafe.Pointer, outer uintptr)

//go:linkname lullLeaveSender runtime.lullLeaveSender
func lullLeaveSender(outerFor lullUnsafe.Pointer, outer uintptr)
`

var (
	sendName    = regexp.MustCompile(`^(Publish\w*|Request(Msg)?|SendMessages?|Input|Apply(Log)?)$`)
	sendLibrary = regexp.MustCompile(`github\.com/(nats-io/nats\.go|IBM/sarama|hashicorp/raft)\b`)
	sendBody    = regexp.MustCompile(`^(\[\]byte|\*github\.com/(nats-io/nats\.go\.Msg|IBM/sarama\.ProducerMessage))$`)
	// sendSignature is that of a NATS connection's Publish.
	sendSignature = regexp.MustCompile(`^func\((\w+ )?string, (\w+ )?\[\]byte\) error$`)
)

// maySend reports whether a function or a variable is one of those libraries' methods, or may stand for one. The runtime sees whether it does.
func maySend(callee types.Object) bool {
	if callee == nil || !isKnown(callee.Type()) || !is[*types.Signature](callee.Type().Underlying()) {
		return false
	}
	function, ok := callee.(*types.Func)
	if !ok {
		return is[*types.Var](callee) && sendSignature.MatchString(callee.Type().Underlying().String())
	}
	if !sendName.MatchString(function.Name()) {
		return false
	}
	signature := function.Signature().String()
	return sendLibrary.MatchString(function.FullName()+signature) || strings.HasPrefix(function.Name(), "Publish") && strings.Contains(signature, "[]byte)")
}

// sender edits a function that has one context among its arguments, or that has none and forwards its caller's message.
func (m *messageEditor) sender(head ast.Node, signature *ast.FuncType, body *ast.BlockStmt) {
	var contexts []string
	for _, field := range signature.Params.List {
		for _, name := range field.Names {
			if name.Name != "_" && isContext(m.Defs[name]) {
				contexts = append(contexts, name.Name)
			}
		}
	}
	if len(contexts) == 0 && m.forwards(signature, body) {
		m.early = append(m.early, Edit{At: body.Lbrace + 1, Text: m.onLineOf(head, body.Lbrace+1, "defer lullLeaveSender(lullEnterForwarder()); ")})
	}
	if len(contexts) != 1 || m.mayServeOthers(body, contexts[0]) {
		return
	}
	edits := len(m.late)
	eachStatement(body, func(stmt ast.Stmt) {
		if !is[*ast.CaseClause](stmt) && !is[*ast.CommClause](stmt) && m.sends(stmt) {
			m.late = append(m.late, Edit{At: stmt.Pos(), Text: "lullSendFor(" + contexts[0] + "); "})
			if is[*ast.DeferStmt](stmt) { // the context may be another by the time that it runs
				m.late = append(m.late, Edit{At: stmt.End(), Text: "; defer lullSendFor(" + contexts[0] + ")"})
			}
		}
	})
	if len(m.late) > edits {
		m.early = append(m.early, Edit{At: body.Lbrace + 1, Text: m.onLineOf(head, body.Lbrace+1, "defer lullLeaveSender(lullEnterSender()); ")})
	}
}

func isContext(v types.Object) bool {
	return v != nil && isKnown(v.Type()) && types.TypeString(v.Type(), nil) == "context.Context"
}

// mayServeOthers reports whether a function may be a worker's loop, whose context is only that of its
// starter. It is also true where the edits would not compile: at a label, or if the name gets another type.
func (m *messageEditor) mayServeOthers(body *ast.BlockStmt, context string) bool {
	return slices.ContainsFunc(slices.Collect(ast.Preorder(body)), func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.RangeStmt:
			return !isKnown(m.TypeOf(node.X)) || !is[*types.Slice](m.TypeOf(node.X).Underlying())
		case *ast.Ident:
			v, isDeclared := m.Defs[node]
			return isDeclared && node.Name == context && !isContext(v)
		}
		return is[*ast.ForStmt](node) || is[*ast.LabeledStmt](node)
	})
}

// forwards reports whether a function sends, and each of its messages is an argument that it never replaces.
func (m *messageEditor) forwards(signature *ast.FuncType, body *ast.BlockStmt) bool {
	given := map[cell]bool{}
	for _, field := range signature.Params.List {
		for _, name := range field.Names {
			if v := m.Defs[name]; v != nil && isKnown(v.Type()) && sendBody.MatchString(v.Type().String()) {
				given[v.Pos()] = true
			}
		}
	}
	if len(given) == 0 {
		return false
	}
	isGiven := func(e ast.Expr) bool { return is[*ast.Ident](e) && given[cellOf(m.Info, e)] }
	sends, forwarded, isReplaced := 0, 0, false
	for node := range ast.Preorder(body) {
		switch node := node.(type) {
		case *ast.Ident:
			if maySend(m.Uses[node]) {
				sends++
			}
		case *ast.CallExpr:
			if maySend(typeutil.Callee(m.Info, node)) && slices.ContainsFunc(node.Args, func(e ast.Expr) bool { return isGiven(bodyOf(e)) }) {
				forwarded++
			}
		case *ast.AssignStmt:
			isReplaced = isReplaced || slices.ContainsFunc(node.Lhs, func(e ast.Expr) bool { return isGiven(rootOf(e)) })
		case *ast.RangeStmt:
			isReplaced = isReplaced || isGiven(node.Key) || isGiven(node.Value)
		case *ast.UnaryExpr:
			isReplaced = isReplaced || node.Op == token.AND && isGiven(node.X)
		}
	}
	return sends > 0 && forwarded == sends && !isReplaced
}

// bodyOf returns data for &nats.Msg{Data: data}, and any other expression as it is.
func bodyOf(e ast.Expr) ast.Expr {
	if address, ok := e.(*ast.UnaryExpr); ok && isLiteral(e) {
		for _, element := range address.X.(*ast.CompositeLit).Elts {
			if field, ok := element.(*ast.KeyValueExpr); ok && types.ExprString(field.Key) == "Data" {
				return field.Value
			}
		}
	}
	return e
}

// sends reports whether a statement calls such a method outside its blocks.
func (m *messageEditor) sends(stmt ast.Stmt) (found bool) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		if name, ok := node.(*ast.Ident); ok {
			found = found || maySend(m.Uses[name])
		}
		return inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return found
}
