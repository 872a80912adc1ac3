package places

import (
	"cmp"
	"go/ast"
	"go/token"
	"slices"

	"lull.example/lull/internal/reader/symbols"
)

// The compiler works out a statement's operands under the numbers of their own lines, so its first line may have
// only what comes last. A breakpoint there is placed as it would be if the whole statement were on that line.

// A statement is one that takes several lines.
type statement struct {
	file   string
	first  int
	others []Lines
	in     *Function
}

// has leaves out the literals and the loop's body that are written in it.
func (s *statement) has(call symbols.Call) bool {
	return call.File == s.file && (call.Line == s.first || slices.ContainsFunc(s.others, func(l Lines) bool { return l.Contain(call.Line) })) &&
		call.Func.DeclLine() < s.first
}

// onFirstLine changes nothing for a nil statement.
func (s *statement) onFirstLine(call symbols.Call) symbols.Call {
	if s != nil && s.has(call) {
		call.Line = s.first
	}
	return call
}

// joining returns a view of the function in which a statement has only its first line.
func (f *Function) joining(s statement) *Function {
	s.in = f
	view := &Function{Func: f.Func, Code: f.Code, flow: f.flow, aside: f.aside, body: f.body, entry: f.entry, firstLine: f.firstLine, marks: f.marks, joined: &s}
	for _, call := range f.innermost {
		view.innermost = append(view.innermost, s.onFirstLine(call))
	}
	return view
}

// statementSites is lineSites for the first line of a statement that takes several.
func (f Finder) statementSites(module *symbols.Module, s statement) (sites []Site, _ error) {
	functions := f.functionsOn(module, s.file, s.first)
	for _, lines := range s.others {
		for line := lines.First; line <= lines.Last; line++ {
			functions = append(functions, f.functionsOn(module, s.file, line)...)
		}
	}
	slices.SortFunc(functions, func(a, b *symbols.Func) int { return cmp.Compare(a.Entry, b.Entry) })
	for _, compiled := range slices.Compact(functions) {
		fn := f.Function(compiled)
		if fn == nil {
			return nil, errUndecoded
		}
		view, copies := fn.joining(s), map[*symbols.Func]bool{}
		for i := range view.Code {
			line, ok := view.siteWhere(i, s.has)
			if !ok || copies[line.Func] {
				continue
			}
			copies[line.Func] = true
			for _, at := range f.sitesOf(view, line.Call) {
				at.Ahead = at.Ahead || fn.lineIn(at.Func, "", fn.Code.Find(at.PC)) != s.first
				sites = append(sites, at)
			}
		}
	}
	if len(sites) == 0 {
		return nil, errNoCode
	}
	return sites, f.checkCopies(sites)
}

func (f *placingFinder) noteContinued(statement ast.Stmt, around []ast.Node) {
	first := f.lineOf(statement.Pos())
	isOwner := func(outer ast.Node) bool {
		return (isNode[*ast.FuncLit](outer) || isNode[*ast.FuncDecl](outer)) && f.lineOf(outer.Pos()) == first
	}
	if f.begun[first] != statement.Pos() || first == f.lineOf(statement.End()) || slices.ContainsFunc(around, isOwner) {
		return
	}
	var lines []int
	add := func(at token.Pos) {
		if line := f.lineOf(at); line > first {
			lines = append(lines, line)
		}
	}
	visit := func(node ast.Node) bool {
		switch node := node.(type) {
		case nil, *ast.BlockStmt:
			return false
		case *ast.IfStmt:
			return node == statement // and not its else
		case *ast.CallExpr:
			add(node.Lparen)
		case *ast.IndexExpr:
			add(node.Lbrack)
		case *ast.BinaryExpr:
			add(node.OpPos)
		}
		add(node.Pos())
		return true
	}
	ast.Inspect(statement, visit)
	if choice, ok := statement.(*ast.SelectStmt); ok { // it begins with the operands of all its cases
		for _, clause := range choice.Body.List {
			if operation := clause.(*ast.CommClause).Comm; operation != nil {
				ast.Inspect(operation, visit)
			}
		}
	}
	slices.Sort(lines)
	for _, line := range lines {
		if others := f.Continued[first]; len(others) > 0 && line <= others[len(others)-1].Last+1 {
			others[len(others)-1].Last = line
		} else {
			f.Continued[first] = append(others, Lines{line, line})
		}
	}
}
