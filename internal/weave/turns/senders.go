package turns

// Some libraries send a message with no context. These edits give the runtime the context of the function that calls them.

import (
	"go/ast"
	"go/types"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/weave/keep"
)

// senderSupport is the part of Support that these edits need.
const senderSupport = `
//go:linkname lullSendFor runtime.lullSendFor
//go:noescape
func lullSendFor(context interface{ Value(interface{}) interface{} })

//go:linkname lullEnterSender runtime.lullEnterSender
func lullEnterSender() (outerFor lullUnsafe.Pointer, outer uintptr)

//go:linkname lullLeaveSender runtime.lullLeaveSender
func lullLeaveSender(outerFor lullUnsafe.Pointer, outer uintptr)
`

var (
	sendName    = regexp.MustCompile(`^(Publish\w*|Request(Msg)?|SendMessages?|Input|Apply(Log)?)$`)
	sendLibrary = regexp.MustCompile(`github\.com/(nats-io/nats\.go|IBM/sarama|hashicorp/raft)\b`)
)

// maySend reports whether a method is one of those libraries', or that of an interface which may stand for one. The runtime sees whether it does.
func maySend(method *types.Func) bool {
	receiver := method.Signature().Recv()
	if receiver == nil || !sendName.MatchString(method.Name()) {
		return false
	}
	signature := method.Signature().String()
	isAlike := sendLibrary.MatchString(signature) || strings.HasPrefix(method.Name(), "Publish") && strings.Contains(signature, "[]byte)")
	return sendLibrary.MatchString(method.FullName()) || types.IsInterface(receiver.Type()) && isAlike
}

// sender edits a function that has one context among its arguments.
func (e *editor) sender(head ast.Node, signature *ast.FuncType, body *ast.BlockStmt) {
	contexts := e.contextsOf(signature)
	if len(contexts) != 1 || e.mayServeOthers(body, contexts[0]) {
		return
	}
	edits := len(e.late)
	eachStatement(body, func(stmt ast.Stmt) {
		if !is[*ast.CaseClause](stmt) && !is[*ast.CommClause](stmt) && e.sends(stmt) {
			e.late = append(e.late, keep.Edit{At: stmt.Pos(), Text: "lullSendFor(" + contexts[0] + "); "})
			if is[*ast.DeferStmt](stmt) { // the context may be another by the time that it runs
				e.late = append(e.late, keep.Edit{At: stmt.End(), Text: "; defer lullSendFor(" + contexts[0] + ")"})
			}
		}
	})
	if len(e.late) > edits {
		e.early = append(e.early, keep.Edit{At: body.Lbrace + 1, Text: e.OnLineOf(head, body.Lbrace+1, "defer lullLeaveSender(lullEnterSender()); ")})
	}
}

func (e *editor) contextsOf(signature *ast.FuncType) (contexts []string) {
	for _, field := range signature.Params.List {
		for _, name := range field.Names {
			if name.Name != "_" && isContext(e.Defs[name]) {
				contexts = append(contexts, name.Name)
			}
		}
	}
	return contexts
}

func isContext(v types.Object) bool {
	return v != nil && keep.IsKnown(v.Type()) && types.TypeString(v.Type(), nil) == "context.Context"
}

// mayServeOthers reports whether a function may be a worker's loop, whose context is only that of its
// starter. It is also true where the edits would not compile: at a label, or if the name gets another type.
func (e *editor) mayServeOthers(body *ast.BlockStmt, context string) bool {
	return slices.ContainsFunc(slices.Collect(ast.Preorder(body)), func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.RangeStmt:
			return !keep.IsKnown(e.TypeOf(node.X)) || !is[*types.Slice](e.TypeOf(node.X).Underlying())
		case *ast.Ident:
			v, isDeclared := e.Defs[node]
			return isDeclared && node.Name == context && !isContext(v)
		}
		return is[*ast.ForStmt](node) || is[*ast.LabeledStmt](node)
	})
}

// sends reports whether a statement calls such a method outside its blocks.
func (e *editor) sends(stmt ast.Stmt) (found bool) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		if name, ok := node.(*ast.Ident); ok {
			method, ok := e.Uses[name].(*types.Func)
			found = found || ok && maySend(method)
		}
		return inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return found
}
