package weave

import (
	"fmt"
	"go/ast"
	"go/token"
	"slices"
	"strings"
)

// This file decides which functions and variables can be kept at little cost.

// hasPragma reports whether a function may have limits on its frame.
func hasPragma(fn *ast.FuncDecl) bool {
	return fn.Doc != nil && slices.ContainsFunc(fn.Doc.List, func(c *ast.Comment) bool {
		return strings.HasPrefix(c.Text, "//go:") && c.Text != noInline
	})
}

// compileOnce reports false for generic functions and those that are inlined. The one has many
// frames, and the other would be slowed most, unless it only passes a request on.
func (k keeper) compileOnce(fn *ast.FuncDecl) bool {
	if fn.Type.TypeParams != nil || fn.Recv != nil && len(fn.Recv.List) == 1 && lastName(fn.Recv.List[0].Type) == "" {
		return false
	}
	mayBeInlined := k.survey.inlined[fn.Name.Name] || fn.Name.IsExported() && k.tree.Name.Name != "main"
	if !mayBeInlined || !k.survey.hasAt(inlinable, fn.Name.Pos()) {
		return true
	}
	if !servesRequest(fn.Type) || !k.alwaysCalls(fn.Body) {
		return false
	}
	k.insert(fn.Pos(), fmt.Sprintf("\n%s\n//line :%d:1\n", noInline, k.survey.lineOf(fn.Pos()).line))
	return true
}

// isNearRequests guesses that a declaration's loops are over a request's items, and not its bytes.
func (k keeper) isNearRequests(decl ast.Node) bool {
	fn, ok := decl.(*ast.FuncDecl)
	return k.tree.Name.Name == "main" || ok && servesRequest(fn.Type)
}

func servesRequest(signature *ast.FuncType) bool {
	return slices.ContainsFunc(signature.Params.List, func(field *ast.Field) bool {
		return lastName(field.Type) == "Context" || strings.HasSuffix(lastName(field.Type), "Request")
	})
}

// isWorthKeeping leaves out the functions that seldom call, which are the hottest and are seldom
// on a stack. It does not if they look like what an engineer stops in.
func (k keeper) isWorthKeeping(signature *ast.FuncType, body *ast.BlockStmt, doc *ast.CommentGroup) bool {
	if !k.survey.optimised {
		return k.survey.callsIn(body)
	}
	isNeverInlined := doc != nil && slices.ContainsFunc(doc.List, func(c *ast.Comment) bool { return c.Text == noInline })
	return servesRequest(signature) || isNeverInlined || k.alwaysCalls(body) || k.tree.Name.Name == "main" && k.survey.callsIn(body) ||
		slices.ContainsFunc(body.List, func(stmt ast.Stmt) bool { return loopBody(stmt) != nil && k.alwaysCalls(loopBody(stmt)) })
}

const noInline = "//go:noinline"

// alwaysCalls reports whether a block has a call that is under no condition.
func (k keeper) alwaysCalls(block *ast.BlockStmt) bool {
	return slices.ContainsFunc(block.List, func(stmt ast.Stmt) bool {
		switch stmt := stmt.(type) {
		case *ast.IfStmt:
			return k.survey.hasIn(calls, stmt.Pos(), stmt.Body.Lbrace)
		case *ast.SwitchStmt:
			return k.survey.hasIn(calls, stmt.Pos(), stmt.Body.Lbrace)
		case *ast.TypeSwitchStmt:
			return k.survey.hasIn(calls, stmt.Pos(), stmt.Body.Lbrace)
		case *ast.ForStmt, *ast.RangeStmt, *ast.LabeledStmt:
			return false
		}
		return k.survey.callsIn(stmt)
	})
}

func loopBody(node ast.Node) *ast.BlockStmt {
	switch node := node.(type) {
	case *ast.ForStmt:
		return node.Body
	case *ast.RangeStmt:
		return node.Body
	}
	return nil
}

// declaredAt returns where the local variable that a name means is declared.
func declaredAt(name ast.Expr) token.Pos {
	if id, ok := ast.Unparen(name).(*ast.Ident); ok && id.Obj != nil && id.Obj.Kind == ast.Var {
		return id.Obj.Pos()
	}
	return token.NoPos
}

// classify finds the variables that a slot would slow down or move to the heap: those of
// tight loops, those that a closure copies, and those through which calls are resolved.
func (k keeper) classify(decl ast.Decl) {
	ast.PreorderStack(decl, nil, func(node ast.Node, around []ast.Node) bool {
		var targets []ast.Expr
		switch node := node.(type) {
		case *ast.AssignStmt:
			targets = node.Lhs
		case *ast.SelectorExpr:
			k.selected[declaredAt(node.X)] = true
		case *ast.IncDecStmt:
			targets = []ast.Expr{node.X}
		case *ast.RangeStmt:
			targets = []ast.Expr{node.Key, node.Value}
		case *ast.UnaryExpr:
			if node.Op == token.AND {
				targets = []ast.Expr{node.X}
			}
		case *ast.Ident:
			if at := declaredAt(node); at.IsValid() {
				k.busy[at] = k.busy[at] || k.isBusyUse(node, at, around)
				k.noteUse(node, at)
			}
		}
		for _, target := range targets {
			if at := declaredAt(target); at.IsValid() && at != target.Pos() {
				k.changed[at] = true
			}
		}
		return true
	})
}

func (k keeper) noteUse(use *ast.Ident, declared token.Pos) {
	lines := []fileLine{k.survey.lineOf(use.Pos())}
	if stmt, ok := use.Obj.Decl.(ast.Node); ok && use.Pos() == declared { // its first value may be stored on any of these
		for line := k.survey.lineOf(stmt.Pos()); line.line <= k.survey.lineOf(stmt.End()).line; line.line++ {
			lines = append(lines, line)
		}
	}
	for _, line := range lines {
		key := namedLine{line, use.Name}
		if other := k.meanings[key]; other.IsValid() && other != declared {
			k.ambiguous[key] = true
		}
		k.meanings[key], k.uses[declared] = declared, append(k.uses[declared], line)
	}
}

func (k keeper) isBusyUse(use *ast.Ident, declared token.Pos, around []ast.Node) bool {
	switch parent := around[len(around)-1].(type) {
	case *ast.SelectorExpr:
		if k.survey.hasAt(devirtualised, use.Pos()) {
			return true
		}
	case *ast.CallExpr:
		if parent.Fun == use || lastName(parent.Fun) == "append" && parent.Args[0] == use { // which can then begin on the stack
			return true
		}
	}
	for _, node := range slices.Backward(around) {
		if _, isLiteral := node.(*ast.FuncLit); isLiteral {
			break
		}
		if loop, ok := node.(*ast.ForStmt); ok && loop.Pos() < declared && declared < loop.Body.Pos() {
			return true // its address would make the compiler copy it for each turn
		}
		if body := loopBody(node); body != nil && use.Pos() > body.Pos() && (!k.alwaysCalls(body) || declared < node.Pos() && !k.isNearRequests(around[0])) {
			return true
		} else if body != nil {
			break
		}
	}
	return k.survey.byValue[namedLine{k.survey.lineOf(declared), use.Name}] && slices.ContainsFunc(around, func(node ast.Node) bool {
		_, ok := node.(*ast.FuncLit)
		return ok && declared < node.Pos()
	})
}

// isBuilt reports whether a variable begins as a zero or an array, which may be large and is
// usually filled in later, or as a function, which a copy would keep from being inlined.
func isBuilt(name *ast.Ident) bool {
	var values []ast.Expr
	switch decl := name.Obj.Decl.(type) {
	case *ast.Field:
		array, ok := decl.Type.(*ast.ArrayType)
		return ok && array.Len != nil
	case *ast.ValueSpec:
		values = decl.Values
	case *ast.AssignStmt:
		values = decl.Rhs
	}
	return values == nil || slices.ContainsFunc(values, func(value ast.Expr) bool {
		switch value := value.(type) {
		case *ast.CompositeLit:
			array, ok := value.Type.(*ast.ArrayType)
			return ok && array.Len != nil
		case *ast.FuncLit:
			return true
		}
		return false
	})
}
