package inspect

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
)

// lines is a range of source lines, with both its ends.
type lines struct{ first, last int }

func (l lines) contain(line int) bool { return l.first <= line && line <= l.last }

// An assignment is a statement that changes a variable, or a part of one.
type assignment struct {
	lines
	within lines   // its function
	block  lines   // the innermost around it
	loops  []lines // all around it
	alone  bool    // it changes nothing else
	toPart bool    // as v.field or v[i] does, which leaves v alone if v is a pointer
}

// findAssignments lists a file's assignments, in order, by the name of their
// variable. It takes no notice of scopes, so some belong to a namesake.
func findAssignments(source string) map[string][]assignment {
	found := map[string][]assignment{}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "", source, parser.SkipObjectResolution)
	if err != nil {
		return found
	}
	linesOf := func(node ast.Node) lines {
		return lines{files.PositionFor(node.Pos(), false).Line, files.PositionFor(node.End(), false).Line}
	}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		targets := targetsOf(node, around)
		for _, target := range targets {
			a := assignment{lines: linesOf(node), alone: len(targets) == 1}
			for _, outer := range around {
				switch outer.(type) {
				case *ast.FuncDecl:
					a.within = linesOf(outer)
				case *ast.ForStmt, *ast.RangeStmt:
					a.loops = append(a.loops, linesOf(outer))
				case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
					a.block = linesOf(outer)
				}
			}
			if loop, ok := around[len(around)-1].(*ast.ForStmt); ok && loop.Post == node {
				a.block = lines{} // it comes before the loop's body, but does not always run before it
			}
			if element, ok := ast.Unparen(target).(*ast.IndexExpr); ok {
				target, a.toPart = element.X, true
			}
			if name := rootName(ast.Unparen(target)); name != nil {
				a.toPart = a.toPart || name != target
				found[name.Name] = append(found[name.Name], a)
			}
		}
		return true
	})
	return found
}

// targetsOf returns what a statement may assign to.
func targetsOf(node ast.Node, around []ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	case *ast.AssignStmt:
		if node.Tok != token.DEFINE {
			return node.Lhs
		}
		// In the head of an if, for or switch, or with one name, := only declares.
		switch around[len(around)-1].(type) {
		case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
			if len(node.Lhs) > 1 {
				return node.Lhs
			}
		}
	}
	return nil
}

// A history is what the source says about a variable's value on one line.
type history struct {
	assignments []assignment // those that may have given it
	// latest, if not zero, is the line of the last assignment that is sure to have run.
	latest int
	// varies says that further assignments may or may not have run.
	varies bool
	// constant says that nothing assigns to it, before or after.
	constant bool
}

func historyOf(all []assignment, declared, line int) (h history) {
	all = slices.DeleteFunc(all, func(a assignment) bool {
		return !a.within.contain(line) || a.first < declared || a.first == declared && a.block != lines{}
	})
	for _, a := range all {
		if a.last < line && a.block.contain(line) {
			h.latest = a.first
		}
	}
	for _, a := range all {
		// Each turn of a loop around the latest assignment runs that one again.
		inLoop := slices.ContainsFunc(a.loops, func(loop lines) bool { return loop.contain(line) && loop.first >= max(declared, h.latest) })
		if a.first >= h.latest && (a.last < line || inLoop) {
			h.assignments, h.varies = append(h.assignments, a), h.varies || a.first != h.latest
		}
	}
	h.constant = len(all) == 0
	return h
}

// gave returns the assignment on a line that may have given the value, or nil.
func (h history) gave(line int) *assignment {
	if i := slices.IndexFunc(h.assignments, func(a assignment) bool { return a.contain(line) }); i >= 0 {
		return &h.assignments[i]
	}
	return nil
}

// maxSourceFiles bounds the files whose assignments one build remembers.
const maxSourceFiles = 256

// assignmentsIn finds none in a library, or in a file that this host lacks.
func (p *Process) assignmentsIn(s *symbols, file string) map[string][]assignment {
	found, ok := s.assignments[file]
	if !ok && !s.libraries.contains(file) {
		if text, err := readSource(file, p.sourcePlaces(s, file)); err == nil {
			found = findAssignments(text)
		}
		if len(s.assignments) >= maxSourceFiles {
			clear(s.assignments)
		}
		s.assignments[file] = found
	}
	return found
}
