package keep

// fasthttp sends nothing until its handler returns, so the status that one call sets may be replaced by a later one.
// These edits tell the runtime where that can happen. A failure is then reported only once it is sent.

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
)

// answerSupport is the part of Support that these edits need.
const answerSupport = `
//go:linkname lullEnterAnswerer runtime.lullEnterAnswerer
func lullEnterAnswerer() (outer, own bool)

//go:linkname lullLeaveAnswerer runtime.lullLeaveAnswerer
func lullLeaveAnswerer(outer, own bool)

//go:linkname lullMayAnswerLater runtime.lullMayAnswerLater
func lullMayAnswerLater(may bool)
`

const fasthttp = "github.com/valyala/fasthttp"

// statusSetter matches the full names of fasthttp's methods that change a status.
var statusSetter = regexp.MustCompile(`fasthttp\.(RequestCtx|Response|ResponseHeader)\)\.(Error|SetStatusCode|Reset|CopyTo|NotFound|NotModified|(Redirect|SendFile|TimeoutError)\w*)$`)

// answerer edits a function that may set a status after another.
func (m *messageEditor) answerer(head ast.Node, body *ast.BlockStmt) {
	const enter = "defer lullLeaveAnswerer(lullEnterAnswerer()); "
	if m.hidesAnswers(body) || m.mayAnswerByInterface(body) {
		m.early = append(m.early, Edit{At: body.Lbrace + 1, Text: m.onLineOf(head, body.Lbrace+1, enter+"lullMayAnswerLater(true); ")})
		return
	}
	isFollowed := map[ast.Stmt]bool{}
	m.findAnswers(body.List, false, isFollowed)
	var edits []Edit
	isNeeded, hasDeferred := false, false
	eachStatement(body, func(stmt ast.Stmt) {
		if deferred, ok := stmt.(*ast.DeferStmt); ok {
			hasDeferred = hasDeferred || m.countAnswers(deferred, true) > m.countOnPanic(deferred)
		} else if later, answers := isFollowed[stmt]; answers {
			later = later || hasDeferred
			edits, isNeeded = append(edits, Edit{At: stmt.Pos(), Text: fmt.Sprintf("lullMayAnswerLater(%t); ", later)}), isNeeded || later
		}
	})
	if isNeeded {
		m.early = append(m.early, Edit{At: body.Lbrace + 1, Text: m.onLineOf(head, body.Lbrace+1, enter)})
		m.late = append(m.late, edits...)
	}
}

// hidesAnswers reports whether a function comes by a closure or a pointer through which any of its calls could set a status.
func (m *messageEditor) hidesAnswers(body *ast.BlockStmt) (hides bool) {
	isSeen := map[ast.Node]bool{} // what findAnswers and the deferred calls account for
	ast.Inspect(body, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.DeferStmt:
			isSeen[node.Call.Fun] = true
		case *ast.CallExpr:
			if !is[*ast.FuncLit](node.Fun) {
				isSeen[node.Fun] = true
			}
			for _, argument := range node.Args {
				isSeen[argument] = m.isServersResponse(argument)
			}
			hides = hides || leadsToStatus(m.TypeOf(node)) && m.mayAnswer(node) || m.disguisesRequest(node)
		case *ast.CompositeLit:
			hides = hides || slices.ContainsFunc(node.Elts, m.isRequest)
		case *ast.AssignStmt:
			for i, place := range node.Lhs {
				isKept := m.isRequest(node.Rhs[min(i, len(node.Rhs)-1)]) && (!is[*ast.Ident](place) || isDisguise(m.TypeOf(place)))
				hides = hides || isKept || m.isServersResponse(&ast.UnaryExpr{X: place})
			}
		case *ast.BranchStmt: // findAnswers follows neither
			hides = hides || (node.Tok == token.GOTO || node.Tok == token.FALLTHROUGH) && m.countAnswers(body, true) > 0
		case *ast.FuncLit:
			isHandler := slices.ContainsFunc(node.Type.Params.List, func(f *ast.Field) bool { return hasRequestCtx(m.TypeOf(f.Type)) })
			hides = hides || !isSeen[node] && !isHandler && m.countAnswers(node, true) > 0
			return false
		case *ast.UnaryExpr:
			hides = hides || !isSeen[node] && m.isServersResponse(node)
		case *ast.SelectorExpr: // a method that is not called here
			hides = hides || !isSeen[node] && is[*types.Func](m.Uses[node.Sel]) && m.mayAnswer(&ast.CallExpr{Fun: node})
		}
		return !hides
	})
	return hides
}

func (m *messageEditor) isRequest(e ast.Expr) bool {
	if entry, ok := e.(*ast.KeyValueExpr); ok {
		return m.isRequest(entry.Key) || m.isRequest(entry.Value)
	}
	return hasRequestCtx(m.TypeOf(e))
}

// disguisesRequest reports whether a call takes a request as a type, or may return it as one, that no later call would be known by.
func (m *messageEditor) disguisesRequest(call *ast.CallExpr) bool {
	for i, argument := range call.Args {
		if !m.isRequest(argument) || !isKnown(m.TypeOf(call.Fun)) {
			continue
		}
		signature, ok := m.TypeOf(call.Fun).Underlying().(*types.Signature)
		if !ok || m.Types[call.Fun].IsBuiltin() || isDisguise(parameterOf(signature, i)) {
			return true
		}
		if hasRequestCtx(parameterOf(signature, i)) && isDisguise(firstType(m.TypeOf(call))) {
			return true
		}
	}
	return false
}

// isDisguise is true of an interface, but for those that most handlers use and none sets a status by.
func isDisguise(typ types.Type) bool {
	if !isKnown(typ) || isNamed(typ, "context", "Context") || isNamed(typ, "io", "Writer") {
		return false
	}
	methods, ok := typ.Underlying().(*types.Interface)
	return ok && !methods.Empty() && !types.Identical(typ, types.Universe.Lookup("error").Type())
}

// mayAnswerByInterface reports whether a function has both a request or its response, and an interface that could set its status.
func (m *messageEditor) mayAnswerByInterface(body *ast.BlockStmt) bool {
	holders, interfaces := map[types.Type]bool{}, map[*types.Interface]bool{}
	for node := range ast.Preorder(body) {
		e, ok := node.(ast.Expr)
		if !ok || !isKnown(m.TypeOf(e)) {
			continue
		}
		if methods, ok := m.TypeOf(e).Underlying().(*types.Interface); ok {
			interfaces[methods] = true
		} else if hasRequestCtx(m.TypeOf(e)) || m.isServersResponse(e) {
			holders[m.TypeOf(e)] = true
		}
	}
	for holder := range holders {
		for methods := range interfaces {
			if setsStatusAs(holder, methods) {
				return true
			}
		}
	}
	return false
}

func setsStatusAs(holder types.Type, methods *types.Interface) bool {
	for method := range methods.Methods() {
		found, _, _ := types.LookupFieldOrMethod(holder, false, method.Pkg(), method.Name())
		if own, ok := found.(*types.Func); ok && statusSetter.MatchString(own.FullName()) {
			return types.Implements(holder, methods)
		}
	}
	return false
}

// leadsToStatus reports whether a call's result, or one of its results, is a function, or has a request or a part of a response.
func leadsToStatus(typ types.Type) bool {
	if results, ok := typ.(*types.Tuple); ok {
		return slices.ContainsFunc(slices.Collect(results.Variables()), func(v *types.Var) bool { return leadsToStatus(v.Type()) })
	}
	return isKnown(typ) && is[*types.Signature](typ.Underlying()) || pointsToResponse(typ, map[types.Type]bool{})
}

// pointsToResponse follows pointers, fields and elements.
func pointsToResponse(typ types.Type, isSeen map[types.Type]bool) bool {
	if !isKnown(typ) || isSeen[typ] {
		return false
	}
	isSeen[typ] = true
	switch typ := typ.Underlying().(type) {
	case *types.Pointer:
		isPart := func(name string) bool { return isNamed(typ.Elem(), fasthttp, name) }
		return isPart("RequestCtx") || isPart("Response") || isPart("ResponseHeader") || pointsToResponse(typ.Elem(), isSeen)
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(typ.Fields()), func(v *types.Var) bool { return pointsToResponse(v.Type(), isSeen) })
	case interface{ Elem() types.Type }:
		return pointsToResponse(typ.Elem(), isSeen)
	}
	return false
}

// findAnswers notes for each statement that may set a status whether another may follow it. It reports whether any may come from the start of the list on.
func (m *messageEditor) findAnswers(list []ast.Stmt, follows bool, isFollowed map[ast.Stmt]bool) bool {
	for _, stmt := range slices.Backward(list) {
		if is[*ast.DeferStmt](stmt) {
			continue
		}
		follows = follows && !is[*ast.ReturnStmt](stmt)
		after := follows
		ast.Inspect(stmt, func(node ast.Node) bool {
			if loopBodyOf(node) != nil && m.countAnswers(node, true) > 0 {
				after, follows = true, true
			}
			inner := statementsOf(node)
			if len(inner) == 0 || is[*ast.CaseClause](inner[0]) || is[*ast.CommClause](inner[0]) {
				return !is[*ast.FuncLit](node)
			}
			follows = m.findAnswers(inner, after, isFollowed) || follows
			return false
		})
		if count := m.countAnswers(stmt, false); count > 0 {
			isFollowed[stmt], follows = follows || count > 1, true
		}
	}
	return follows
}

// countAnswers counts the calls that set a status, or that give a request to code which may.
func (m *messageEditor) countAnswers(stmt ast.Node, withBlocks bool) (count int) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		if call, ok := node.(*ast.CallExpr); ok && m.mayAnswer(call) {
			count++
		}
		return withBlocks || inHead(node, visit)
	}
	ast.Inspect(stmt, visit)
	return count
}

func (m *messageEditor) mayAnswer(call *ast.CallExpr) bool {
	if selector, ok := call.Fun.(*ast.SelectorExpr); ok && m.Selections[selector] != nil {
		if method, ok := m.Uses[selector.Sel].(*types.Func); ok && method.Pkg() != nil && method.Pkg().Path() == fasthttp {
			return statusSetter.MatchString(method.FullName()) || slices.ContainsFunc(call.Args, m.isServersResponse)
		}
		if hasRequestCtx(m.TypeOf(selector.X)) {
			return true
		}
	}
	return slices.ContainsFunc(call.Args, func(e ast.Expr) bool { return hasRequestCtx(m.TypeOf(e)) || m.isServersResponse(e) })
}

// isServersResponse reports whether an expression is &ctx.Response or &ctx.Response.Header.
func (m *messageEditor) isServersResponse(e ast.Expr) bool {
	address, ok := e.(*ast.UnaryExpr)
	if !ok {
		return false
	}
	field, ok := address.X.(*ast.SelectorExpr)
	if ok && field.Sel.Name == "Header" {
		field, ok = field.X.(*ast.SelectorExpr)
	}
	return ok && field.Sel.Name == "Response" && hasRequestCtx(m.TypeOf(field.X))
}

// hasRequestCtx reports whether a type is *fasthttp.RequestCtx, or has that in a field. fiber's failures are always reported once they are sent.
func hasRequestCtx(typ types.Type) bool {
	if !isKnown(typ) {
		return false
	}
	if pointer, ok := types.Unalias(typ).(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	fields, ok := typ.Underlying().(*types.Struct)
	for i := 0; ok && i < fields.NumFields(); i++ {
		if pointer, ok := fields.Field(i).Type().(*types.Pointer); ok && isNamed(pointer.Elem(), fasthttp, "RequestCtx") {
			return !strings.HasPrefix(typ.String(), "github.com/gofiber/")
		}
	}
	return isNamed(typ, fasthttp, "RequestCtx")
}

// countOnPanic counts the answers that a deferred call gives only if it has recovered.
func (m *messageEditor) countOnPanic(deferred *ast.DeferStmt) (count int) {
	literal, ok := deferred.Call.Fun.(*ast.FuncLit)
	if !ok {
		return 0
	}
	recovered := "recover()"
	for i, stmt := range literal.Body.List {
		test, isTest := stmt.(*ast.IfStmt)
		if isTest {
			stmt = test.Init
		}
		if declared, ok := stmt.(*ast.AssignStmt); ok && types.ExprString(declared.Rhs[0]) == "recover()" {
			recovered = types.ExprString(declared.Lhs[0])
		}
		switch {
		case !isTest:
		case types.ExprString(test.Cond) == recovered+" != nil":
			count += m.countAnswers(test.Body, true)
		case types.ExprString(test.Cond) == recovered+" == nil" && len(test.Body.List) == 1 && is[*ast.ReturnStmt](test.Body.List[0]):
			return count + m.countAnswers(&ast.BlockStmt{List: literal.Body.List[i+1:]}, true)
		}
	}
	return count
}
