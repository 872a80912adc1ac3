package keep

import (
	"fmt"
	"go/ast"
	"go/token"
	"slices"
	"strings"

	"lull.example/lull/internal/token/abi"
)

// An editor edits one file.
type editor struct {
	Package
	*costs
	edits          []Edit
	added          int // variables
	isGenerated    bool
	barsDirectives bool

	// These are of the declaration in hand.
	interests map[*function]interest
	// after has the statements that follow a simple statement, and first those that begin the block of a node.
	after, first map[ast.Node][]string
	barriers     map[ast.Node][]string // of which one is enough, behind the rest
	places       []mention             // of both, in order
}

func (e *editor) declaration(functions []*function, inMain bool) {
	e.interests, e.places = map[*function]interest{}, nil
	e.after, e.first, e.barriers = map[ast.Node][]string{}, map[ast.Node][]string{}, map[ast.Node][]string{}
	for _, f := range functions {
		if e.interests[f] = serving; e.Optimised {
			e.interests[f] = e.interestIn(f, inMain)
		}
		if e.interests[f] != ignored {
			e.function(f)
		}
		e.recordOwner(f)
	}
	for _, m := range e.places {
		e.write(m)
	}
}

func (e *editor) function(f *function) {
	own := mention{f.node, f.around, f}
	for _, call := range f.calls {
		if e.Optimised && e.mayLoseAStore(call) {
			f.stores = append(f.stores, call)
		}
	}
	if len(f.variables)+len(f.captures)+len(f.stores) > 0 {
		e.stamp(own)
	}
	// Returning the results as they are takes no code, so a breakpoint on that line would come after the deferred calls.
	for i := 0; i < len(f.returns) && !e.Optimised && f.hasDefer && len(f.variables) > 0; i++ {
		e.insert(f.returns[i].Pos(), keepAlive(abi.LullStampName)+"; ")
	}
	if e.Optimised {
		e.keepStores(f)
	}
	for _, v := range f.variables {
		if how := e.methodFor(v); how != notKept && !e.hasNamesake(v) {
			e.variable(v, how)
		}
	}
	// A loop's body sees the variables around it in their own frame.
	for i := 0; i < len(f.captures) && !f.isLoopBody(); i++ {
		switch v := f.captures[i]; {
		case !e.Optimised && !v.mayLoseItsType():
		case v.isShared() || e.methodFor(v) == pinned:
			name := abi.Variable{Name: v.Name()}
			e.add(e.first, own, e.address(name)+e.keepType(v, name, v.Name()))
		default:
			_, code := e.copy(v, abi.Variable{Name: v.Name()})
			e.add(e.first, own, code)
		}
	}
}

// mayLoseAStore reports whether a statement's call may be inlined, and the next statement overwrite what that stores.
func (e *editor) mayLoseAStore(call mention) bool {
	var block []ast.Stmt
	switch parent := call.parent().(type) {
	case *ast.BlockStmt:
		block = parent.List
	case *ast.CaseClause:
		block = parent.Body
	}
	statement := call.node.(*ast.ExprStmt)
	isLast := slices.Index(block, ast.Stmt(statement)) == len(block)-1
	return !isLast && e.mayInline(statement.X.(*ast.CallExpr))
}

// keepStores follows each assignment through a pointer with a barrier. The compiler would
// drop a store that another follows, and use what was stored in place of a load.
func (e *editor) keepStores(f *function) {
	for _, store := range f.stores {
		if loop := innermostLoop(store); is[*ast.BlockStmt](store.parent()) || is[*ast.CaseClause](store.parent()) {
			if (loop == nil || e.interests[f] == serving) && e.needsBarrier(store) {
				e.add(e.barriers, store, keepAlive(abi.LullStampName))
			}
		}
	}
}

// nameOf is what the DWARF calls a variable.
func (e *editor) nameOf(v *variable) abi.Variable {
	at := v.Pos()
	if clause, ok := v.declared.node.(*ast.CaseClause); ok {
		at = clause.Colon
	}
	return abi.Variable{Name: v.Name(), Line: e.Positions.Position(at).Line}
}

// hasNamesake reports whether a reader could not tell a variable from another that its line declares.
func (e *editor) hasNamesake(v *variable) bool {
	return slices.ContainsFunc(slices.Concat(v.owner.variables, v.owner.captures), func(other *variable) bool {
		return other != v && other.Name() == v.Name() && e.nameOf(other) == e.nameOf(v)
	})
}

func (e *editor) variable(v *variable, how method) {
	table, place, ok := e.placeFor(v)
	if !ok {
		return
	}
	if loop := innermostLoop(v.declared); loop != nil && hasPointers(v.Type()) && e.callsIn(loopBody(loop)) {
		e.stamp(mention{node: loop})
	}
	if e.needsOwnStamp(v) {
		e.add(table, place, "{"+stampCode+"}")
	}
	var code, update string
	barrier := v.Name()
	switch name := e.nameOf(v); {
	case how == copied:
		barrier, code = e.copy(v, name)
		update = barrier + " = " + v.Name()
	case e.Optimised && e.needsAddress(v), !e.Optimised && v.mayLoseItsType():
		code = e.address(name) + e.keepType(v, name, v.Name())
	default:
		mark := e.newName(abi.Mark, name)
		code = "var " + mark + " struct{}; _ = " + mark + "; " + keepAlive(v.Name()) + e.keepType(v, name, v.Name())
	}
	e.add(table, place, code)
	for _, a := range v.assignments {
		if how == copied && canBeFollowed(a) {
			e.add(e.after, a, update)
		}
		// One that nothing can follow ends its block of code, which is a barrier too.
		if canBeFollowed(a) && e.needsBarrier(a) {
			e.add(e.barriers, a, keepAlive(barrier))
		}
	}
}

// needsBarrier reports whether the compiler could drop an assignment's store, or fold its value into the next lines. It cannot if
// that comes from a call, and is tested next. Each barrier takes the compiler some time.
func (e *editor) needsBarrier(a mention) bool {
	assignment, ok := a.node.(*ast.AssignStmt)
	if !ok || !e.Optimised || !is[*ast.CallExpr](assignment.Rhs[0]) || len(assignment.Rhs) > 1 || e.ofCall(assignment.Rhs[0].(*ast.CallExpr)) < callCost {
		return true
	}
	if block, ok := a.parent().(*ast.BlockStmt); ok {
		next := slices.Index(block.List, ast.Stmt(assignment)) + 1
		test, isTest := block.List[min(next, len(block.List)-1)].(*ast.IfStmt)
		return !isTest || test.Init != nil
	}
	return !is[*ast.IfStmt](a.parent())
}

// needsAddress reports whether the DWARF may not say where a pinned variable is. An argument's slot is the one that its
// register is stored in, unless the function is inlined.
func (e *editor) needsAddress(v *variable) bool {
	fn, isDeclared := v.declared.node.(*ast.FuncDecl)
	if isDeclared && !v.isResult && (isNeverInlined(fn) || e.ofFunction(fn) > 2*inlineBudget) && sizeOf(v.Type()) > 0 {
		return v.isShared() || v.mayComeOnStack()
	}
	return v.isShared() || !hasPointers(v.Type())
}

// mayLoseItsType reports whether a variable of generic code may move to the heap. The DWARF then has only
// its shape. A pointer to it that is declared in the source has the true type.
func (v *variable) mayLoseItsType() bool {
	outermost := v.owner
	for outermost.outer != nil {
		outermost = outermost.outer
	}
	return outermost.isGeneric && (v.isShared() || v.isCaptured())
}

// mayComeOnStack errs toward true. It counts a register for each part of the arguments up to this one, and one for a dictionary.
func (v *variable) mayComeOnStack() bool {
	const registers = 9
	taken := int64(1)
	for _, other := range v.owner.arguments {
		if other.Pos() <= v.Pos() {
			for _, part := range parts(other.Type()) {
				taken += (sizeOf(part) + wordSize - 1) / wordSize
			}
		}
	}
	return taken > registers || !fitsRegisters(v.Type()) || isOpen(v.Type())
}

// placeFor returns where the statements go that keep a variable.
func (e *editor) placeFor(v *variable) (table map[ast.Node][]string, place mention, ok bool) {
	switch m := v.declared; {
	case !is[*ast.AssignStmt](m.node) && !is[*ast.DeclStmt](m.node):
		return e.first, m, true
	case canBeFollowed(m):
		return e.after, m, true
	case is[*ast.ForStmt](m.parent()), is[*ast.CommClause](m.parent()):
		return e.first, mention{node: m.parent()}, true
	}
	return nil, place, false
}

// canBeFollowed reports whether a statement can be put right after a simple one.
func canBeFollowed(m mention) bool {
	if is[*ast.RangeStmt](m.node) {
		return false
	}
	switch parent := m.parent().(type) {
	case *ast.BlockStmt, *ast.CaseClause, *ast.LabeledStmt, *ast.IfStmt:
		return true
	case *ast.CommClause:
		return parent.Comm != m.node
	case *ast.SwitchStmt, *ast.TypeSwitchStmt: // a label must stay on the switch itself
		return !is[*ast.LabeledStmt](m.around[len(m.around)-2])
	}
	return false
}

func (e *editor) newName(k abi.Keeping, v abi.Variable) string {
	e.added++
	return k.Name(v, e.added)
}

func keepAlive(name string) string { return "lullRuntime.KeepAlive(lullUnsafe.Pointer(&" + name + "))" }

func (e *editor) address(v abi.Variable) string {
	pointer := e.newName(abi.Address, v)
	return pointer + " := &" + v.Name + "; " + keepAlive(pointer)
}

func (e *editor) copy(v *variable, of abi.Variable) (name, code string) {
	name = e.newName(abi.Copy, of)
	code = keepAlive(name)
	if !hasPointers(v.Type()) {
		code = e.address(abi.Variable{Name: name})
	}
	return name, name + " := " + v.Name() + "; " + code + e.keepType(v, of, name)
}

// keepType returns a statement to append, or "" if a variable needs none. Holder names the variable, or its copy.
// An optimised literal drops its dictionary of types, and an inlined loop body has no places in one.
func (e *editor) keepType(v *variable, of abi.Variable, holder string) string {
	isInLiteral := v.owner.outer != nil || of.Line == 0
	if !e.Optimised || !isInLiteral || !namesTypeParameter(v.Type()) {
		return ""
	}
	name := e.newName(abi.Type, of)
	return "; var " + name + " interface{} = &" + holder + "; " + keepAlive(name)
}

// stamp lets a reader tell whether a pointer that a function is done with still leads to its object.
func (e *editor) stamp(block mention) { e.add(e.first, block, stampCode) }

var stampCode = abi.LullStampName + " := lullCycles; " + keepAlive(abi.LullStampName)

// needsOwnStamp reports whether collections may have run between the last stamp and the end of a variable's declaration.
// It notes the new stamp. A reader ties a stamp to the variables whose declarations end on its line or later.
func (e *editor) needsOwnStamp(v *variable) bool {
	statement, f := v.declared.node, v.owner
	isSimple := is[*ast.AssignStmt](statement) || is[*ast.DeclStmt](statement)
	if !isSimple || !canBeFollowed(v.declared) || !hasPointers(v.Type()) || e.interests[f] <= hot {
		return false
	}
	lineOf := func(at token.Pos) int { return e.Positions.Position(at).Line }
	line := lineOf(statement.End())
	sharesLine := line == lineOf(f.body.Lbrace) || slices.ContainsFunc(f.variables, func(other *variable) bool {
		earlier := other.declared.node
		return earlier != statement && other.Pos() < v.Pos() && (lineOf(other.Pos()) == line || lineOf(earlier.End()) == line)
	})
	if sharesLine || !e.callsBetween(f.body, f.lastStamp, statement.End()) {
		return false
	}
	if v.declared.parent() == f.body { // one in an inner block does not run on every way to what follows
		f.lastStamp = statement.End()
	}
	return true
}

func (e *editor) add(table map[ast.Node][]string, m mention, code string) {
	if e.after[m.node] == nil && e.first[m.node] == nil && e.barriers[m.node] == nil {
		e.places = append(e.places, m)
	}
	if !slices.Contains(table[m.node], code) {
		table[m.node] = append(table[m.node], code)
	}
}

func (e *editor) insert(at token.Pos, text string) {
	e.edits = append(e.edits, Edit{At: at, Text: text})
}

func (e *editor) write(m mention) {
	if statements, barriers := e.after[m.node], e.barriers[m.node]; statements != nil || barriers != nil {
		statements = append(statements, barriers[:min(len(barriers), 1)]...)
		e.writeAfter(m, strings.Join(statements, "; "))
		return
	}
	var at token.Pos
	switch node := m.node.(type) {
	case *ast.FuncDecl:
		at = node.Body.Lbrace + 1
	case *ast.FuncLit:
		at = node.Body.Lbrace + 1
	case *ast.RangeStmt:
		at = node.Body.Lbrace + 1
	case *ast.CaseClause:
		at = node.Colon + 1
	case *ast.CommClause:
		at = node.Colon + 1
	case *ast.ForStmt: // on the next statement's line, so that the loop's own line has no more code than it had
		if at = node.Body.Rbrace; len(node.Body.List) > 0 {
			at = node.Body.List[0].Pos()
		}
	}
	code := strings.Join(e.first[m.node], "; ") + "; "
	if is[*ast.FuncDecl](m.node) || is[*ast.FuncLit](m.node) || is[*ast.RangeStmt](m.node) {
		code = e.onLineOf(m.node, at, code)
	}
	// It goes before an edit of the statement that begins at the same place.
	e.edits = slices.Insert(e.edits, 0, Edit{At: at, Text: code})
}

// onLineOf gives code the first line of a head that takes several. Steps would otherwise stop at the head's brace.
func (e *editor) onLineOf(head ast.Node, at token.Pos, code string) string {
	first, here := e.Positions.Position(head.Pos()), e.Positions.Position(at)
	if first.Line == here.Line || first.Filename != here.Filename || e.barsDirectives {
		return code
	}
	return fmt.Sprintf("/*line :%d:1*/%s/*line :%d:%d*/", first.Line, code, here.Line, max(here.Column, 1))
}

// writeAfter turns if a; b {} into { a; code; if b {} }, and likewise a switch.
func (e *editor) writeAfter(m mention, code string) {
	var keyword token.Token
	var rest token.Pos
	switch parent := m.parent().(type) {
	case *ast.IfStmt:
		keyword, rest = token.IF, parent.Cond.Pos()
	case *ast.TypeSwitchStmt:
		keyword, rest = token.SWITCH, parent.Assign.Pos()
	case *ast.SwitchStmt:
		if keyword, rest = token.SWITCH, parent.Body.Lbrace; parent.Tag != nil {
			rest = parent.Tag.Pos()
		}
	default:
		e.insert(m.node.End(), "; "+code)
		return
	}
	e.edits = append(e.edits, Edit{m.parent().Pos(), len(keyword.String()), "{"})
	e.insert(rest, code+"; "+keyword.String()+" ")
	e.insert(m.parent().End(), "}")
}
