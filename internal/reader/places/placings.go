package places

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// Placings are what the machine code does not show about where a file's lines belong.
type Placings struct {
	// Tops begin the body of a loop that has no condition. The jump into the loop bears their number.
	Tops []int `json:"tops,omitempty"`
	// Guarded has the line of an if, and that of a statement in a body of it that only calculates.
	Guarded [][2]int `json:"guarded,omitempty"`
	Loops   []Lines  `json:"loops,omitempty"`
	// Clauses begin the cases that the compiler tests in an order of its own.
	Clauses []int `json:"clauses,omitempty"`
	// Empty have a switch with nothing to work out, whose number the compiler gives to stray code.
	Empty []int `json:"empty,omitempty"`
	// Literals begin a function literal, and no statement around it.
	Literals []int `json:"literals,omitempty"`
	// Joins have a jump or an assignment where paths meet. Its moves may be on only some of them.
	Joins []int `json:"joins,omitempty"`
	// Exits has the lines of an if whose body never goes on, of that body, and of the statement after the if.
	Exits [][3]int `json:"exits,omitempty"`
	// Wrapped has the lines of each statement, or head of one, that takes several before any function literal begins.
	Wrapped []Lines `json:"wrapped,omitempty"`
	// Continued has the other lines of each statement that takes several, by its first: all that have its operands, and none of a body.
	Continued map[int][]Lines `json:"continued,omitempty"`
	// Runs are the lines of statements that follow one another, and so run equally often.
	// Each line but the first is given by its distance from the one before.
	Runs [][]int `json:"runs,omitempty"`
	// Skippable have a call that a run of the line may leave out, such as one after an &&.
	Skippable []int `json:"skippable,omitempty"`
	CallGraph
}

// Lines are those from one to another of a file.
type Lines struct {
	First int `json:"f"`
	Last  int `json:"l"`
}

// Contain reports whether a line is among them.
func (l Lines) Contain(line int) bool { return l.First <= line && line <= l.Last }

// guardOf returns the line of the if that decides on a line with no need of a branch, or zero.
func (p Placings) guardOf(line int) int {
	if i := slices.IndexFunc(p.Guarded, func(pair [2]int) bool { return pair[1] == line }); i >= 0 {
		return p.Guarded[i][0]
	}
	return 0
}

// loopAt returns the lines of the loop that begins on one, if any does.
func (p Placings) loopAt(line int) (Lines, bool) {
	if i := slices.IndexFunc(p.Loops, func(loop Lines) bool { return loop.First == line }); i >= 0 {
		return p.Loops[i], true
	}
	return Lines{}, false
}

// companions returns the lines that run just when one does: those after it, then those before, each the nearest first.
func (p Placings) companions(line int) (others []int) {
	for _, steps := range p.Runs {
		run := slices.Clone(steps)
		for i := 1; i < len(run); i++ {
			run[i] += run[i-1]
		}
		if i := slices.Index(run, line); i >= 0 {
			slices.Reverse(run[:i])
			others = slices.Concat(run[i+1:], run[:i], others)
		}
	}
	return others
}

// runsWithHead reports whether a line runs in each call of the function that begins on another.
func (p Placings) runsWithHead(head, line int) bool {
	return line == head || slices.ContainsFunc(p.companions(head), func(other int) bool { return other == line || p.IsOneStatement(other, line) })
}

// followsStraight reports whether a line's statement comes after another of its run, and is not a jump or an assignment where paths meet.
func (p Placings) followsStraight(line int) bool {
	return !slices.Contains(p.Joins, line) && slices.ContainsFunc(p.companions(line), func(other int) bool { return other < line })
}

type placingFinder struct {
	Placings
	files *token.FileSet
	begun map[int]token.Pos // the first statement on each line
}

// lineOf is zero where a //line comment has given the code another place.
func (f *placingFinder) lineOf(at token.Pos) int {
	if written := f.files.PositionFor(at, false); f.files.Position(at).Line == written.Line && f.files.Position(at).Filename == written.Filename {
		return written.Line
	}
	return 0
}

// FindPlacings reads those of a file.
func FindPlacings(files *token.FileSet, file *ast.File) Placings {
	f := &placingFinder{Placings{Continued: map[int][]Lines{}, CallGraph: newCallGraph()}, files, map[int]token.Pos{}}
	for node := range ast.Preorder(file) {
		if _, isStatement := node.(ast.Stmt); isStatement && !isNode[*ast.BlockStmt](node) && !f.begun[f.lineOf(node.Pos())].IsValid() {
			f.begun[f.lineOf(node.Pos())] = node.Pos()
		}
	}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		if f.lineOf(node.Pos()) != 0 {
			f.note(node, around)
		}
		return true
	})
	return f.Placings
}

// IsOneStatement reports whether two lines are parts of the same.
func (p Placings) IsOneStatement(a, b int) bool {
	return slices.ContainsFunc(p.Wrapped, func(l Lines) bool { return l.Contain(a) && l.Contain(b) })
}

func (f *placingFinder) noteWrapped(statement ast.Stmt) {
	end := statement.End()
	ast.Inspect(statement, func(node ast.Node) bool {
		if isNode[*ast.BlockStmt](node) {
			end = min(end, node.Pos())
		}
		return node != nil && node.Pos() < end
	})
	if first, last := f.lineOf(statement.Pos()), f.lineOf(end); first < last {
		f.Wrapped = append(f.Wrapped, Lines{first, last})
	}
}

func (f *placingFinder) note(node ast.Node, around []ast.Node) {
	if statement, ok := node.(ast.Stmt); ok && !isNode[*ast.CaseClause](node) && !isNode[*ast.CommClause](node) && !isNode[*ast.LabeledStmt](node) {
		f.noteWrapped(statement)
		f.noteContinued(statement, around)
	}
	switch line := f.lineOf(node.Pos()); node := node.(type) {
	case *ast.ForStmt:
		f.Loops = append(f.Loops, Lines{line, f.lineOf(node.Body.Rbrace)})
		if body := node.Body.List; node.Cond == nil && len(body) > 0 && f.lineOf(body[0].Pos()) > line {
			f.Tops = append(f.Tops, f.lineOf(body[0].Pos()))
		}
	case *ast.RangeStmt:
		f.Loops = append(f.Loops, Lines{line, f.lineOf(node.Body.Rbrace)})
	case *ast.IfStmt:
		f.noteGuarded(line, node.Body)
		f.noteGuarded(line, node.Else)
	case *ast.BlockStmt:
		if fn, ok := around[len(around)-1].(*ast.FuncDecl); ok {
			f.noteRuns(f.lineOf(fn.Pos()), node.List)
		} else if len(node.List) > 0 && !isNode[*ast.CaseClause](node.List[0]) && !isNode[*ast.CommClause](node.List[0]) {
			f.noteRuns(0, node.List)
		}
	case *ast.CaseClause:
		choice, ok := around[len(around)-2].(*ast.SwitchStmt)
		f.noteClause(line, node.Body, !ok || choice.Tag != nil || node.List == nil)
	case *ast.CommClause:
		f.noteClause(line, node.Body, true)
	case *ast.SwitchStmt:
		if node.Init == nil && node.Tag == nil {
			f.Empty = append(f.Empty, line)
			if cases := node.Body.List; len(cases) > 0 && cases[0].(*ast.CaseClause).List != nil && f.lineOf(cases[0].Pos()) > line {
				f.Runs = append(f.Runs, []int{line, f.lineOf(cases[0].Pos()) - line})
			}
		}
	case *ast.FuncLit:
		if !f.begun[line].IsValid() || f.begun[line] > node.Pos() {
			f.Literals = append(f.Literals, line)
		}
	case *ast.CallExpr:
		f.noteCall(node, around)
		f.noteSkippable(node, around)
		f.noteValues(node.Args, around)
	case *ast.Ident:
		f.noteBound(node, around)
	case *ast.AssignStmt:
		f.noteValues(node.Rhs, around)
	case *ast.ValueSpec:
		f.noteValues(node.Values, around)
	case *ast.ReturnStmt:
		f.noteValues(node.Results, around)
	}
}

// noteGuarded takes a body of an if, which may be nil or another if.
func (f *placingFinder) noteGuarded(guard int, body ast.Stmt) {
	if body == nil || mayLeave(body) {
		return
	}
	list := []ast.Stmt{body}
	if block, ok := body.(*ast.BlockStmt); ok {
		list = block.List
	}
	for _, statement := range list {
		if !assigns(statement) && !isNode[*ast.IfStmt](statement) {
			return
		}
	}
	for _, statement := range list {
		if line := f.lineOf(statement.Pos()); line > guard && f.begun[line] == statement.Pos() {
			f.Guarded = append(f.Guarded, [2]int{guard, line})
		}
	}
}

func (f *placingFinder) noteClause(line int, body []ast.Stmt, reordered bool) {
	if !reordered || len(body) > 0 && f.lineOf(body[0].Pos()) == line {
		line = 0
	} else {
		f.Clauses = append(f.Clauses, line)
	}
	f.noteRuns(line, body)
}

// noteRuns cuts a list of statements where a path can leave or join it. The head, if not zero, is a line that leads into it.
func (f *placingFinder) noteRuns(head int, list []ast.Stmt) {
	var run []int
	last := 0
	add := func(line int) {
		if line > last {
			run, last = append(run, line-last), line
		}
	}
	cut := func() {
		if len(run) > 1 {
			f.Runs = append(f.Runs, run)
		}
		run, last = nil, 0
	}
	add(head)
	for i, statement := range list {
		if i+1 < len(list) {
			f.noteExit(statement, list[i+1])
			if (assigns(list[i+1]) || isNode[*ast.BranchStmt](list[i+1])) && branches(statement) {
				f.Joins = append(f.Joins, f.lineOf(list[i+1].Pos()))
			}
		}
		if labelled, ok := statement.(*ast.LabeledStmt); ok {
			cut()
			statement = labelled.Stmt
		}
		if line := f.lineOf(statement.Pos()); f.begun[line] == statement.Pos() {
			add(line)
		}
		if mayLeave(statement) {
			cut()
		}
	}
	cut()
}

func (f *placingFinder) noteExit(statement, after ast.Stmt) {
	test, ok := statement.(*ast.IfStmt)
	if !ok || test.Else != nil || len(test.Body.List) == 0 || isNode[*ast.LabeledStmt](after) {
		return
	}
	first, last := test.Body.List[0], test.Body.List[len(test.Body.List)-1]
	exit := [3]int{f.lineOf(test.Pos()), f.lineOf(first.Pos()), f.lineOf(after.Pos())}
	if (isNode[*ast.ReturnStmt](last) || isNode[*ast.BranchStmt](last)) && f.begun[exit[0]] == test.Pos() && f.begun[exit[1]] == first.Pos() && f.begun[exit[2]] == after.Pos() {
		f.Exits = append(f.Exits, exit)
	}
}

// mayLeave reports whether a statement shows a way not to go on to the next.
func mayLeave(statement ast.Stmt) (leaves bool) {
	ast.PreorderStack(statement, nil, func(node ast.Node, around []ast.Node) bool {
		switch node := node.(type) {
		case *ast.ReturnStmt:
			leaves = true
		case *ast.CallExpr:
			leaves = leaves || isPanic(node.Fun)
		case *ast.BranchStmt:
			leaves = leaves || node.Label != nil || !slices.ContainsFunc(around, func(outer ast.Node) bool {
				return isLoop(outer) || node.Tok != token.CONTINUE && (isNode[*ast.CaseClause](outer) || isNode[*ast.CommClause](outer))
			})
		}
		return !leaves && !isNode[*ast.FuncLit](node)
	})
	return leaves
}

// noteSkippable takes a call.
func (f *placingFinder) noteSkippable(call *ast.CallExpr, around []ast.Node) {
	line := f.lineOf(call.Lparen)
	if name, ok := call.Fun.(*ast.Ident); ok && name.Obj == nil && types.Universe.Lookup(name.Name) != nil && !isPanic(name) {
		return
	}
	for _, outer := range slices.Backward(around) {
		isSkippable := false
		switch outer := outer.(type) {
		case *ast.FuncLit, *ast.FuncDecl:
			return
		case *ast.BinaryExpr:
			isSkippable = (outer.Op == token.LAND || outer.Op == token.LOR) && call.Pos() > outer.OpPos
		case *ast.IfStmt:
			isSkippable = call.Pos() > outer.Body.Lbrace && line == f.lineOf(outer.Body.Lbrace)
		}
		if isSkippable {
			if !slices.Contains(f.Skippable, line) {
				f.Skippable = append(f.Skippable, line)
			}
			return
		}
	}
}

func branches(statement ast.Stmt) bool {
	switch statement.(type) {
	case *ast.AssignStmt, *ast.IncDecStmt, *ast.ExprStmt, *ast.DeclStmt, *ast.SendStmt, *ast.GoStmt, *ast.DeferStmt:
		return false
	}
	return true
}

func isLoop(node ast.Node) bool { return isNode[*ast.ForStmt](node) || isNode[*ast.RangeStmt](node) }

func assigns(statement ast.Stmt) bool {
	return isNode[*ast.AssignStmt](statement) || isNode[*ast.IncDecStmt](statement)
}

func isNode[Kind ast.Node](node ast.Node) bool {
	_, ok := node.(Kind)
	return ok
}

func isPanic(callee ast.Expr) bool {
	name, ok := callee.(*ast.Ident)
	return ok && name.Name == "panic" && name.Obj == nil
}
