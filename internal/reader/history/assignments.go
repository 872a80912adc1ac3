package history

import (
	"cmp"
	"go/ast"
	"go/token"
	"slices"
	"strings"

	"lull.example/lull/internal/base/goparse"
)

// A Part names what an assignment changes, as far as that shows without types: the
// whole variable, a field, or, with a dot after the field, something inside that.
type Part string

// The parts that are not fields.
const (
	Whole       Part = ""
	elementPart Part = "[]"
	// Start is the pointer of a string or slice, which v = v[:n] leaves alone.
	Start Part = "&"
)

// Inside is something within a field.
func (p Part) Inside() Part { return p + "." }

// An assignment is a statement that declares or changes a variable, or a part of one.
type assignment struct {
	Version
	node       ast.Node
	part       Part
	keepsStart bool
}

func (a *assignment) changes(p Part) bool {
	return a.part == Whole && (p != Start || !a.keepsStart) || a.part == p || a.part.Inside() == p
}

// A sourceVariable is one declaration's variable.
type sourceVariable struct {
	Variable
	name        string
	declaredOn  []int // the variable of a type switch is declared again by each case
	owner       *functionSource
	assignments []*assignment
	clauseEnds  map[int]int // for that variable, by the line of each clause
	isPointer   bool        // as far as its declaration shows
	// isPlainPointer says also that its type has no name, and so no method that could take its address.
	isPlainPointer bool
}

// changingParts lists the parts that may need a timeline.
func (v *sourceVariable) changingParts() (parts []Part) {
	for _, a := range v.assignments[1:] {
		if a.keepsStart {
			parts = append(parts, Start)
		}
		parts = append(parts, a.part)
	}
	slices.Sort(parts)
	return slices.Compact(parts)
}

// A functionSource is a declared function or a literal, without the literals in it.
type functionSource struct {
	files     *token.FileSet
	signature *ast.FuncType
	body      *ast.BlockStmt
	variables []*sourceVariable
	results   []*ast.Ident
	outer     *functionSource // nil unless it is a literal in a function
}

func (fn *functionSource) lineOf(at token.Pos) int { return fn.files.PositionFor(at, false).Line }

func (fn *functionSource) linesOf(node ast.Node) Lines {
	return Lines{fn.lineOf(node.Pos()), fn.lineOf(max(node.Pos(), node.End()-1))}
}

// An assignmentFinder collects the variables of one file.
type assignmentFinder struct {
	files     *token.FileSet
	functions []*functionSource
	variables map[any]*sourceVariable // by what the parser resolves their names to
}

func findFunctionSources(files *token.FileSet, file *ast.File) []*functionSource {
	finder := assignmentFinder{files: files, variables: map[any]*sourceVariable{}}
	finder.search(nil, file)
	return finder.functions
}

func (f *assignmentFinder) enter(outer *functionSource, receiver *ast.FieldList, signature *ast.FuncType, body *ast.BlockStmt) {
	if body == nil {
		return
	}
	fn := &functionSource{files: f.files, signature: signature, body: body, outer: outer}
	f.functions = append(f.functions, fn)
	for _, list := range []*ast.FieldList{receiver, signature.Params, signature.Results} {
		for _, field := range cmp.Or(list, &ast.FieldList{}).List {
			for _, name := range field.Names {
				a := &assignment{node: signature, Version: Version{Lines: fn.linesOf(signature), Kind: Passed}}
				if list == signature.Results {
					a.Kind, fn.results = Literal, append(fn.results, name)
				}
				f.declare(fn, name, field.Type, a)
			}
		}
	}
	f.search(fn, body)
}

func (f *assignmentFinder) search(fn *functionSource, root ast.Node) {
	ast.PreorderStack(root, nil, func(node ast.Node, around []ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			f.enter(fn, node.Recv, node.Type, node.Body)
			return false
		case *ast.FuncLit:
			f.enter(fn, nil, node.Type, node.Body)
			return false
		}
		if fn != nil {
			spellOut(node)
			f.note(fn, node, around)
			f.noteRead(fn, node, around)
			f.notePath(node, around)
		}
		return true
	})
}

// spellOut rewrites a statement so that its graph has a node for each assignment
// and jump, at the point where that happens.
func spellOut(node ast.Node) {
	markJump := func(list []ast.Stmt) []ast.Stmt {
		if last := len(list) - 1; last >= 0 {
			if jump, ok := list[last].(*ast.BranchStmt); ok {
				return slices.Insert(list, last, ast.Stmt(&ast.EmptyStmt{Semicolon: jump.Pos()}))
			}
		}
		return list
	}
	switch node := node.(type) {
	case *ast.BlockStmt:
		node.List = markJump(node.List)
	case *ast.CaseClause:
		node.Body = markJump(node.Body)
	case *ast.CommClause:
		if receive, ok := node.Comm.(*ast.AssignStmt); ok {
			node.Comm, node.Body = &ast.ExprStmt{X: receive.Rhs[0]}, slices.Insert(node.Body, 0, node.Comm)
		}
		node.Body = markJump(node.Body)
	case *ast.RangeStmt:
		if targets := slices.DeleteFunc([]ast.Expr{node.Key, node.Value}, func(e ast.Expr) bool { return e == nil }); len(targets) > 0 {
			next := &ast.AssignStmt{Lhs: targets, Tok: node.Tok, Rhs: []ast.Expr{&ast.BadExpr{From: node.X.Pos(), To: node.X.End()}}}
			node.Body.List = slices.Insert(node.Body.List, 0, ast.Stmt(next))
		}
	}
}

// note records the assignments that one node makes.
func (f *assignmentFinder) note(fn *functionSource, node ast.Node, around []ast.Node) {
	var targets, values []ast.Expr
	var typ ast.Expr
	kind, declares, subtracts := Copied, false, false
	switch node := node.(type) {
	case *ast.IncDecStmt:
		targets, kind, subtracts = []ast.Expr{node.X}, Calculated, node.Tok == token.DEC
	case *ast.AssignStmt:
		targets, values, declares = node.Lhs, node.Rhs, node.Tok == token.DEFINE
		if !declares && node.Tok != token.ASSIGN {
			values, kind, subtracts = nil, Calculated, node.Tok == token.SUB_ASSIGN
		}
	case *ast.ValueSpec:
		targets, values, typ, declares = expressions(node.Names), node.Values, node.Type, true
		if values == nil {
			kind = Literal
		}
	case *ast.ReturnStmt:
		if values = node.Results; values != nil {
			targets = expressions(fn.results)
		}
	}
	for i, target := range targets {
		a := &assignment{node: node, Version: Version{Lines: fn.linesOf(node), Kind: kind, Several: len(targets) > 1, Subtracts: subtracts}}
		switch around[len(around)-1].(type) {
		case *ast.IfStmt, *ast.ForStmt, *ast.SwitchStmt, *ast.TypeSwitchStmt:
			a.Crowded = true
		}
		var name *ast.Ident
		if name, a.part = partOf(target); name == nil {
			continue
		}
		var value ast.Expr
		if len(values) == 1 && len(targets) > 1 {
			a.Kind = kindOf(values[0])
		} else if len(values) == len(targets) {
			value = ast.Unparen(values[i])
			if operation, ok := value.(*ast.BinaryExpr); ok {
				a.Subtracts = operation.Op == token.SUB
			}
			slice, _ := value.(*ast.SliceExpr)
			if a.Kind = kindOf(value); slice != nil && a.part == Whole && sameVariable(slice.X, name) {
				a.Kind, a.keepsStart = Calculated, slice.Low == nil
			}
		}
		switch v := f.variables[name.Obj]; {
		case v == nil && declares:
			v = f.declare(fn, name, cmp.Or(typ, value), a)
			if cases, ok := around[len(around)-1].(*ast.TypeSwitchStmt); ok && cases.Assign == node && v != nil {
				v.clauseEnds = map[int]int{}
				for _, clause := range cases.Body.List {
					v.clauseEnds[fn.lineOf(clause.(*ast.CaseClause).Colon)] = fn.linesOf(clause).Last
					v.declaredOn = append(v.declaredOn, fn.lineOf(clause.Pos()), fn.lineOf(clause.(*ast.CaseClause).Colon))
				}
				v.declaredOn = slices.Compact(v.declaredOn)
			} else if scope := innermostScope(around); v != nil && scope != ast.Node(fn.body) {
				v.Until, v.Tested = goparse.LastLineOfScope(fn.files, scope, around[max(slices.Index(around, scope)-1, 0)]), callsAfter(node, scope)
			}
		case v == nil, v.isPointer && a.part != Whole, a.part == Whole && sameVariable(value, name):
		case v.owner != fn && a.part == Whole:
			v.Opaque = true
		case v.owner != fn: // its place in the order is unknown, so nothing can stand for that part
			a.node, a.part = nil, Unordered
			fallthrough
		default:
			v.assignments = append(v.assignments, a)
		}
	}
}

// callsAfter reports whether the rest of a statement's first line has a call.
func callsAfter(declaration, statement ast.Node) (found bool) {
	switch statement.(type) {
	case *ast.IfStmt, *ast.ForStmt, *ast.SwitchStmt:
		ast.Inspect(statement, func(node ast.Node) bool {
			call, isCall := node.(*ast.CallExpr)
			found = found || isCall && call.Pos() > declaration.End() && !isBuiltin(call.Fun, "len")
			_, isBlock := node.(*ast.BlockStmt)
			_, isElse := node.(*ast.IfStmt)
			return !isBlock && (!isElse || node == statement)
		})
	}
	return found
}

// innermostScope picks it from the nodes around a declaration.
func innermostScope(around []ast.Node) ast.Node {
	for _, node := range slices.Backward(around) {
		switch node.(type) {
		case *ast.GenDecl, *ast.DeclStmt, *ast.LabeledStmt:
		default:
			return node
		}
	}
	return nil
}

// Unordered is any part that a closure changes.
const Unordered Part = "?"

// declare returns nil for a name that is no variable. Its form is its type, or else its first value.
func (f *assignmentFinder) declare(fn *functionSource, name *ast.Ident, form ast.Expr, first *assignment) *sourceVariable {
	if name.Obj == nil || name.Obj.Kind != ast.Var || name.Name == "_" {
		return nil
	}
	v := &sourceVariable{name: name.Name, declaredOn: []int{fn.lineOf(name.Pos())}, owner: fn, assignments: []*assignment{first}}
	switch form := form.(type) {
	case *ast.StarExpr:
		_, isStatement := first.node.(*ast.AssignStmt)
		spec, _ := first.node.(*ast.ValueSpec)
		v.isPointer = !isStatement && (spec == nil || spec.Type != nil) // and not a value that is read through one
	case *ast.UnaryExpr:
		v.isPointer = form.Op == token.AND
	case *ast.MapType:
		v.isPointer = true
	case *ast.ArrayType:
		v.isPointer = form.Len == nil
	case *ast.CallExpr:
		v.isPointer = isBuiltin(form.Fun, "new") || isBuiltin(form.Fun, "make")
	}
	_, isMade := form.(*ast.CallExpr)
	v.isPlainPointer = v.isPointer && !isMade
	f.variables[name.Obj], fn.variables = v, append(fn.variables, v)
	return v
}

func expressions(names []*ast.Ident) (list []ast.Expr) {
	for _, name := range names {
		list = append(list, name)
	}
	return list
}

// partOf returns the variable that a target may lie in, or nil.
func partOf(target ast.Expr) (*ast.Ident, Part) {
	var outer ast.Expr
	var step Part
	switch target := ast.Unparen(target).(type) {
	case *ast.Ident:
		return target, Whole
	case *ast.SelectorExpr:
		outer, step = target.X, Part(target.Sel.Name)
	case *ast.IndexExpr:
		outer, step = target.X, elementPart
	default:
		return nil, Whole
	}
	name, first := partOf(outer)
	if first == Whole {
		return name, step
	}
	return name, first.Field().Inside()
}

// Field is the inverse of Inside.
func (p Part) Field() Part { return Part(strings.TrimSuffix(string(p), ".")) }

func kindOf(value ast.Expr) Kind {
	switch value := value.(type) {
	case *ast.BasicLit:
		return Literal
	case *ast.BinaryExpr:
		return Calculated
	case *ast.CallExpr:
		return Called
	case *ast.UnaryExpr:
		if _, ok := value.X.(*ast.BasicLit); ok {
			return Literal
		}
	}
	if isBuiltin(value, "nil") || isBuiltin(value, "true") || isBuiltin(value, "false") {
		return Literal
	}
	return Copied
}

func isBuiltin(e ast.Expr, name string) bool {
	id, ok := e.(*ast.Ident)
	return ok && id.Name == name && id.Obj == nil
}

func sameVariable(e ast.Expr, name *ast.Ident) bool {
	id, ok := e.(*ast.Ident)
	return ok && id.Obj == name.Obj
}
