package keep

import (
	"cmp"
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"golang.org/x/tools/go/cfg"
)

// A step is an access to a variable, or a place where the function calls or waits, or nothing.
type step struct {
	access
	waits bool
	next  []int
}

// steps are those of one function and one variable. The first is the function's entry.
type steps []step

// A flow is a function's graph of control.
type flow struct {
	*cfg.CFG
	// waits has the calls and the operations on channels in each of the graph's nodes. A loop that waits in each turn is under itself.
	waits map[ast.Node][]ast.Node
}

func (e *editor) flowOf(f *function) *flow {
	if f.flow != nil {
		return f.flow
	}
	f.flow = &flow{cfg.New(f.body, func(call *ast.CallExpr) bool { return !e.isBuiltin(call, "panic") }), map[ast.Node][]ast.Node{}}
	for _, block := range f.flow.Blocks {
		if loop, ok := block.Stmt.(*ast.RangeStmt); ok {
			if typ := e.TypeOf(loop.X); !isKnown(typ) || is[*types.Chan](typ.Underlying()) || is[*types.Signature](typ.Underlying()) {
				f.flow.waits[loop] = []ast.Node{loop}
			}
		}
		for _, node := range block.Nodes {
			ast.Inspect(node, func(part ast.Node) bool {
				call, isCall := part.(*ast.CallExpr)
				operation, isOperation := part.(*ast.UnaryExpr)
				if isCall && e.mayTakeLong(call) || isOperation && operation.Op == token.ARROW || is[*ast.SendStmt](part) {
					f.flow.waits[node] = append(f.flow.waits[node], part)
				}
				return !is[*ast.FuncLit](part)
			})
		}
	}
	return f.flow
}

func (e *editor) mayTakeLong(call *ast.CallExpr) bool {
	return e.ofCall(call) >= callCost || e.callLeadsOn(call)
}

// with puts a variable's accesses among the waits.
func (f *flow) with(accesses []access) (all steps) {
	firsts := make([]int, len(f.Blocks)+1)
	for i, block := range f.Blocks {
		all = append(all, step{waits: block.Kind == cfg.KindRangeLoop && f.waits[block.Stmt] != nil})
		for _, a := range accesses {
			if a.at == block.Stmt && (block.Kind == cfg.KindRangeBody || block.Kind == cfg.KindSwitchCaseBody) {
				all = append(all, step{access: a})
			}
		}
		for _, node := range block.Nodes {
			all = append(all, f.stepsIn(node, accesses)...)
		}
		firsts[i+1] = len(all)
	}
	for i, block := range f.Blocks {
		last := firsts[i+1] - 1
		for j := firsts[i]; j < last; j++ {
			all[j].next = []int{j + 1}
		}
		for _, to := range block.Succs {
			all[last].next = append(all[last].next, firsts[to.Index])
		}
	}
	return all
}

// stepsIn orders those of a node by where they end. At one place, reads come first and writes last.
func (f *flow) stepsIn(node ast.Node, accesses []access) steps {
	var list, writes steps
	for _, a := range accesses {
		switch {
		case a.at.Pos() < node.Pos() || a.at.End() > node.End():
		case a.writes == 0:
			list = append(list, step{access: a})
		default:
			writes = append(writes, step{access: a})
		}
	}
	for _, wait := range f.waits[node] {
		list = append(list, step{access: access{at: wait}, waits: true})
	}
	list = append(list, writes...)
	slices.SortStableFunc(list, func(a, b step) int { return cmp.Compare(a.at.End(), b.at.End()) })
	return list
}

// live returns, for each step, the parts that may be read from there on, before they are written.
func (all steps) live(how method) []partSet {
	live := make([]partSet, len(all))
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for i, s := range slices.Backward(all) {
			a := s.asKept(how)
			set := a.reads
			for _, next := range s.next {
				set |= live[next] &^ a.writes
			}
			hasGrown, live[i] = hasGrown || set != live[i], set
		}
	}
	return live
}

// held returns, for each step, the parts that may have been given a value before it.
func (all steps) held(atEntry partSet) []partSet {
	held := make([]partSet, len(all))
	held[0] = atEntry
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for i, s := range all {
			set := held[i] | s.writes
			if s.isZero {
				set &^= s.writes
			}
			for _, next := range s.next {
				hasGrown, held[next] = hasGrown || set&^held[next] != 0, held[next]|set
			}
		}
	}
	return held
}
