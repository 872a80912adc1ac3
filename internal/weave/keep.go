package weave

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/token"
	"slices"
	"strings"

	"lull.example/lull/internal/token/abi"
)

// The optimiser drops a variable after its last use, and its DWARF is vague about the
// rest. So in the program's own functions that make calls, each variable is given a stack
// slot of its own, by taking its address. Everything else stays optimised, and the collector
// frees what it would have freed. A function also notes how many collections had begun when
// it started, which tells a reader whether a pointer that it is done with still leads
// to its object.

// A keeper edits one file.
type keeper struct {
	*source
	survey *survey
	// These are by where a variable is declared. One that is busy must stay as the
	// optimiser wants it, and gets a copy in place of a slot if it never changes.
	busy, changed map[token.Pos]bool
	uses          map[token.Pos][]fileLine
	meanings      map[namedLine]token.Pos
	ambiguous     map[namedLine]bool // the names that mean two variables on one line
}

// keepVariables adds its edits to a file, and its marks to the survey.
func keepVariables(s *source, found *survey) {
	k := keeper{s, found, map[token.Pos]bool{}, map[token.Pos]bool{}, map[token.Pos][]fileLine{}, map[namedLine]token.Pos{}, map[namedLine]bool{}}
	for _, decl := range s.tree.Decls {
		fn, _ := decl.(*ast.FuncDecl)
		if fn != nil && (fn.Body == nil || hasPragma(fn) || found.optimised && !k.compileOnce(fn)) {
			continue
		}
		k.classify(decl)
		if fn != nil && k.isWorthKeeping(fn.Type, fn.Body, fn.Doc) {
			k.function(fn.Type, fn.Body, fn.Recv)
		}
		for node := range ast.Preorder(decl) {
			if literal, ok := node.(*ast.FuncLit); ok && found.has(calls, literal.Body) && k.isWorthKeeping(literal.Type, literal.Body, nil) {
				k.function(literal.Type, literal.Body, nil)
			}
		}
	}
}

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
		return k.survey.has(calls, body)
	}
	isNeverInlined := doc != nil && slices.ContainsFunc(doc.List, func(c *ast.Comment) bool { return c.Text == noInline })
	return servesRequest(signature) || isNeverInlined || k.alwaysCalls(body) || k.tree.Name.Name == "main" && k.survey.has(calls, body) ||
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
		return k.survey.has(calls, stmt)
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
// tight loops, those that a closure captures, and those through which calls are resolved.
func (k keeper) classify(decl ast.Decl) {
	ast.PreorderStack(decl, nil, func(node ast.Node, around []ast.Node) bool {
		var targets []ast.Expr
		switch node := node.(type) {
		case *ast.AssignStmt:
			targets = node.Lhs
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
	return slices.ContainsFunc(around, func(node ast.Node) bool {
		_, ok := node.(*ast.FuncLit)
		return ok && declared < node.Pos()
	})
}

// pin returns the statements that give a variable a slot, and mark it. Each has a semicolon before it.
func (k keeper) pin(v abi.Variable, lines, filled []fileLine) string {
	if !k.survey.optimised {
		return "; _ = &" + v.Name
	}
	m := mark{v, len(k.survey.marks), lines, filled}
	k.survey.marks = append(k.survey.marks, m)
	return fmt.Sprintf("; var %[1]s struct{}; _, _ = &%[2]s, %[1]s", m.Mark(m.number), v.Name)
}

// declare returns the statements for a new variable that has a slot.
func (k keeper) declare(name, value string, at token.Pos) string {
	line := k.survey.lineOf(at)
	return "; " + name + " := " + value + k.pin(abi.Variable{Name: name, Line: line.line}, []fileLine{line}, []fileLine{line})
}

func (k keeper) stamp(at token.Pos) string { return k.declare(abi.LullStampName, "lullCycles", at) }

// keep returns the statements that keep some variables, for a place in the file.
func (k keeper) keep(at token.Pos, copies bool, names ...ast.Expr) (code string) {
	for _, name := range names {
		id, _ := name.(*ast.Ident)
		if id == nil || id.Name == "_" || declaredAt(id) != id.Pos() || !k.survey.optimised {
			continue
		}
		v := abi.Variable{Name: id.Name, Line: k.survey.lineOf(id.Pos()).line}
		lines := slices.DeleteFunc(slices.Clone(k.uses[id.Pos()]), func(line fileLine) bool { return k.ambiguous[namedLine{line, id.Name}] })
		switch isClear := slices.Contains(lines, k.survey.lineOf(id.Pos())); {
		case k.survey.onHeap[namedLine{k.survey.lineOf(id.Pos()), id.Name}]:
			if isClear {
				code += k.declare(v.Copy(k.offset(id.Pos())), "&"+id.Name, at)
			}
		case !k.busy[id.Pos()] && isClear:
			filled := slices.DeleteFunc(slices.Clone(lines), func(line fileLine) bool {
				_, isParameter := id.Obj.Decl.(*ast.Field)
				return isParameter || line.line > k.survey.lineOf(at).line
			})
			code += k.pin(v, lines, filled)
		case copies && !k.changed[id.Pos()] && !isBuilt(id):
			code += k.declare(v.Copy(k.offset(id.Pos())), id.Name, at)
		}
	}
	return code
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

func (k keeper) insert(at token.Pos, code string) {
	k.edits = append(k.edits, edit{offset: k.offset(at), text: code})
}

// prepend keeps variables on the line of a block's first statement, so that the line which
// opens the block still has its code in one place.
func (k keeper) prepend(block []ast.Stmt, copies bool, names []ast.Expr) {
	if len(block) > 0 {
		k.insertBefore(block[0].Pos(), k.keep(block[0].Pos(), copies, names...))
	}
}

func (k keeper) insertBefore(at token.Pos, code string) {
	if code != "" {
		k.insert(at, code[1:]+"; ")
	}
}

func (k keeper) function(signature *ast.FuncType, body *ast.BlockStmt, receiver *ast.FieldList) {
	code := k.stamp(body.Lbrace)
	for _, list := range []*ast.FieldList{receiver, signature.Params, signature.Results} {
		for _, field := range cmp.Or(list, &ast.FieldList{}).List {
			for _, name := range field.Names {
				k.uses[name.Pos()] = append(k.uses[name.Pos()], k.survey.lineOf(signature.Pos())) // where it is first stored
				code += k.keep(body.Lbrace, list != signature.Results, name)                      // a return statement changes the results
			}
		}
	}
	k.insertBefore(body.Lbrace+1, code+k.copyCaptured(signature, body))
	ast.PreorderStack(body, nil, func(node ast.Node, around []ast.Node) bool {
		if stmt, ok := node.(ast.Stmt); ok && stmt != body {
			k.statement(stmt, around)
		}
		_, isLiteral := node.(*ast.FuncLit)
		return !isLiteral
	})
}

// copyCaptured returns the statements that keep what a literal captures by value.
func (k keeper) copyCaptured(signature *ast.FuncType, body *ast.BlockStmt) (code string) {
	seen := map[token.Pos]bool{}
	ast.PreorderStack(body, nil, func(node ast.Node, around []ast.Node) bool {
		id, ok := node.(*ast.Ident)
		if !ok {
			return true
		}
		pair, _ := around[len(around)-1].(*ast.KeyValueExpr) // whose key may be a field's name
		if at := declaredAt(id); at.IsValid() && at < signature.Pos() && !seen[at] && (pair == nil || pair.Key != id) &&
			k.survey.byValue[namedLine{k.survey.lineOf(at), id.Name}] && k.survey.optimised {
			v := abi.Variable{Name: id.Name, Line: k.survey.lineOf(signature.Pos()).line}
			seen[at], code = true, code+k.declare(v.Copy(k.offset(at)), id.Name, body.Lbrace)
		}
		return true
	})
	return code
}

func (k keeper) statement(stmt ast.Stmt, around []ast.Node) {
	copies := true // but not in a tight loop
	for _, node := range slices.Backward(append(around, stmt)) {
		if body := loopBody(node); body != nil {
			copies = k.survey.has(calls, body)
			break
		}
	}
	switch stmt := stmt.(type) {
	case *ast.AssignStmt, *ast.DeclStmt:
		switch parent := around[len(around)-1].(type) {
		case *ast.BlockStmt, *ast.CaseClause, *ast.LabeledStmt:
			k.insert(stmt.End(), k.keep(stmt.End(), copies, declaredBy(stmt)...))
		case *ast.CommClause:
			if parent.Comm != stmt {
				k.insert(stmt.End(), k.keep(stmt.End(), copies, declaredBy(stmt)...))
			}
		}
	case *ast.IfStmt:
		k.prepend(stmt.Body.List, copies, declaredBy(stmt.Init))
	case *ast.CommClause:
		k.prepend(stmt.Body, copies, declaredBy(stmt.Comm))
	case *ast.SwitchStmt:
		if len(stmt.Body.List) > 0 {
			k.prepend(stmt.Body.List[0].(*ast.CaseClause).Body, false, declaredBy(stmt.Init))
		}
	case *ast.ForStmt:
		if body := stmt.Body.List; copies && len(body) > 0 {
			k.insertBefore(body[0].Pos(), k.stamp(body[0].Pos()))
		}
	case *ast.RangeStmt:
		if at := stmt.Body.Lbrace; copies {
			k.insertBefore(at+1, k.stamp(at)+k.keep(at, true, stmt.Key, stmt.Value))
		}
	}
}

// declaredBy returns the names that a statement may declare.
func declaredBy(stmt ast.Stmt) (names []ast.Expr) {
	switch stmt := stmt.(type) {
	case *ast.AssignStmt:
		return stmt.Lhs
	case *ast.DeclStmt:
		for _, spec := range stmt.Decl.(*ast.GenDecl).Specs {
			if spec, ok := spec.(*ast.ValueSpec); ok {
				names = append(names, expressions(spec.Names)...)
			}
		}
	}
	return names
}

func expressions(names []*ast.Ident) (list []ast.Expr) {
	for _, name := range names {
		list = append(list, name)
	}
	return list
}
