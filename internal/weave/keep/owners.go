package keep

import (
	"go/ast"
	"go/types"

	"lull.example/lull/internal/token/abi"
)

// recordOwner has a range-over-func body note which frame its loop is in, if that frame's variables are kept.
// It must be called for outer functions first, since a body that has a loop of its own hides the mark that it has captured.
func (e *editor) recordOwner(f *function) {
	loop, isLoop := f.node.(*ast.RangeStmt)
	if !isLoop || e.interests[f.outer] == ignored {
		return
	}
	if typ := e.TypeOf(loop.X); isKnown(typ) && !is[*types.Signature](typ.Underlying()) { // a type parameter, which is nearly always a slice or a map
		return
	}
	e.add(e.first, mention{f.outer.node, f.outer.around, f.outer}, abi.LullFrameName+" := lullMarkFrame()")
	e.add(e.first, mention{f.node, f.around, f}, abi.LullOwnerName+" := "+abi.LullFrameName+"; "+keepAlive(abi.LullOwnerName))
}
