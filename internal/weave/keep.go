package weave

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/token"
	"slices"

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
	busy, changed, selected map[token.Pos]bool
	uses                    map[token.Pos][]fileLine
	meanings                map[namedLine]token.Pos
	ambiguous               map[namedLine]bool // the names that mean two variables on one line
}

// keepVariables adds its edits to a file, and its marks to the survey.
func keepVariables(s *source, found *survey) {
	k := keeper{
		source: s, survey: found, busy: map[token.Pos]bool{}, changed: map[token.Pos]bool{}, selected: map[token.Pos]bool{},
		uses: map[token.Pos][]fileLine{}, meanings: map[namedLine]token.Pos{}, ambiguous: map[namedLine]bool{},
	}
	for _, decl := range s.tree.Decls {
		fn, _ := decl.(*ast.FuncDecl)
		if fn != nil && (fn.Body == nil || hasPragma(fn) || found.optimised && !k.compileOnce(fn)) {
			continue
		}
		k.classify(decl)
		if fn != nil && k.isWorthKeeping(fn.Type, fn.Body, fn.Doc) {
			k.function(fn.Type, fn.Body, fn.Recv)
		}
		ast.Inspect(decl, func(node ast.Node) bool {
			literal, ok := node.(*ast.FuncLit)
			if ok && found.hasAt(inlinedHere, literal.Pos()) {
				return false
			}
			if ok && found.callsIn(literal.Body) && k.isWorthKeeping(literal.Type, literal.Body, nil) {
				k.function(literal.Type, literal.Body, nil)
			}
			return true
		})
	}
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
				code += k.declare(v.Copy(k.offset(id.Pos()), false), "&"+id.Name, at)
			}
		case !k.busy[id.Pos()] && isClear:
			filled := slices.DeleteFunc(slices.Clone(lines), func(line fileLine) bool {
				_, isParameter := id.Obj.Decl.(*ast.Field)
				return isParameter || line.line > k.survey.lineOf(at).line
			})
			code += k.pin(v, lines, filled)
		case copies && !k.changed[id.Pos()] && !isBuilt(id):
			code += k.declare(v.Copy(k.offset(id.Pos()), k.selected[id.Pos()]), id.Name, at)
		}
	}
	return code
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
			seen[at], code = true, code+k.declare(v.Copy(k.offset(at), false), id.Name, body.Lbrace)
		}
		return true
	})
	return code
}

func (k keeper) statement(stmt ast.Stmt, around []ast.Node) {
	copies := true // but not in a tight loop
	for _, node := range slices.Backward(append(around, stmt)) {
		if body := loopBody(node); body != nil {
			copies = k.survey.callsIn(body)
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
	case *ast.TypeSwitchStmt:
		for _, name := range declaredBy(stmt.Assign) {
			for _, clause := range stmt.Body.List {
				k.keepInClause(name.(*ast.Ident), clause.(*ast.CaseClause))
			}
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

// keepInClause takes the variable of a type switch, which each clause declares again.
func (k keeper) keepInClause(name *ast.Ident, clause *ast.CaseClause) {
	first, last := k.survey.lineOf(clause.Colon), k.survey.lineOf(clause.End())
	if !k.survey.optimised || k.busy[name.Pos()] || k.survey.onHeap[namedLine{first, name.Name}] || len(clause.Body) == 0 {
		return
	}
	lines := slices.DeleteFunc(append(slices.Clone(k.uses[name.Pos()]), first), func(line fileLine) bool {
		return line.line < first.line || line.line > last.line || k.ambiguous[namedLine{line, name.Name}]
	})
	k.insertBefore(clause.Colon+1, k.pin(abi.Variable{Name: name.Name, Line: first.line}, lines, []fileLine{first}))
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
