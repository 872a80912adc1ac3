package keep

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"golang.org/x/tools/go/types/typeutil"
)

// An interest is how much speed a function gives up for its variables.
type interest int

const (
	ignored interest = iota // it is inlined, or only computes
	hot                     // it may return with no call, so its variables stay in registers and have copies
	calling                 // those outside its loops are pinned, so that they can be set
	serving                 // it is where an engineer stops, and its loops are over a request's items, not its bytes
)

// A method is how one variable is kept.
type method int

const (
	notKept method = iota
	pinned
	copied
)

func (e *editor) interestIn(f *function, inMain bool) interest {
	calls, isServing := e.callsIn(f.body), inMain || f.outer != nil && e.interests[f.outer] == serving
	switch node := f.node.(type) {
	case *ast.FuncDecl:
		declared, _ := e.Defs[node.Name].(*types.Func)
		isHandler := declared != nil && servesRequest(declared.Signature())
		if e.mayBeInlined(node, inMain) && (!e.alwaysCalls(f.body) || !isHandler && !e.passesOn(f.body)) {
			return ignored
		}
		if isHandler || isNeverInlined(node) {
			return serving
		}
	case *ast.FuncLit:
		signature, _ := e.TypeOf(node).(*types.Signature)
		if isServing || signature != nil && servesRequest(signature) || len(f.around) > 1 && is[*ast.GoStmt](f.around[len(f.around)-2]) {
			return serving
		}
	case *ast.RangeStmt:
		calls = calls || isServing
	}
	switch {
	case !calls:
		return ignored
	case isServing:
		return serving
	case e.isGenerated: // as are the encoders of messages
		return ignored
	case e.alwaysCalls(f.body), slices.ContainsFunc(f.body.List, func(stmt ast.Stmt) bool { return loopBody(stmt) != nil && e.alwaysCalls(loopBody(stmt)) }):
		return calling
	case e.leadsOn(f.body):
		return hot
	}
	return ignored
}

// passesOn reports whether a small function only wraps a call that takes long, so that inlining it would gain
// little. One that makes an object is left alone, since its caller may then keep that in its frame.
func (e *editor) passesOn(body *ast.BlockStmt) bool {
	for node := range ast.Preorder(body) {
		switch node := node.(type) {
		case *ast.FuncLit:
			return false
		case *ast.UnaryExpr:
			if node.Op == token.AND && !is[*ast.SelectorExpr](node.X) {
				return false
			}
		case *ast.CallExpr:
			if e.isBuiltin(node, "new") || e.isBuiltin(node, "make") {
				return false
			}
		}
	}
	return e.leadsOn(body)
}

func (e *editor) methodFor(v *variable) method {
	level := e.interests[v.owner]
	if !e.Optimised {
		if v.isCounter() && !v.isCaptured() { // its address would make the compiler copy it for each turn
			return notKept
		}
		return pinned
	}
	if loop := innermostLoop(v.declared); level == ignored || level < serving && loop != nil && !e.alwaysCalls(loopBody(loop)) && !e.leadsOn(loopBody(loop)) {
		return notKept
	}
	switch {
	case v.isShared(), !fitsRegisters(v.Type()) && !v.isCaptured(), v.isResult && v.owner.hasDefer: // in memory anyway
		return pinned
	case level < serving && (e.mayGrowInFrame(v) || e.isAssignedInTightLoop(v)), level == hot && v.isResult && !hasPointers(v.Type()):
		return notKept
	case (level > hot || v.isParameter()) && !e.isBusy(v) && !e.keepsGarbage(v, pinned) && !e.mayBeFused(v):
		return pinned
	case v.canBeCopied() && !e.keepsGarbage(v, copied):
		return copied
	case e.keepsGarbage(v, pinned), e.mayBeFused(v):
		return notKept
	}
	return pinned
}

// mayBeFused reports whether a variable may be part of a sum that takes a product unrounded. With an operand in memory, the compiler would round it.
func (e *editor) mayBeFused(v *variable) bool {
	return e.FusesProducts && slices.ContainsFunc(parts(v.Type()), func(part types.Type) bool {
		basic, isBasic := part.Underlying().(*types.Basic)
		return isBasic && basic.Info()&(types.IsFloat|types.IsComplex) != 0
	})
}

// isAssignedInTightLoop reports whether a copy would cost a store in each turn of a loop that only computes. Such a
// variable is usually in use all along, so a reader finds it.
func (e *editor) isAssignedInTightLoop(v *variable) bool {
	return slices.ContainsFunc(v.assignments, func(a mention) bool {
		loop := innermostLoop(a)
		return loop != nil && !v.isAdvancedBy(a) && !e.leadsOn(loopBody(loop))
	})
}

// innermostLoop returns the one that runs a mention on each turn, within its function, or nil.
func innermostLoop(m mention) ast.Node {
	for _, node := range slices.Backward(append(slices.Clip(m.around), m.node)) {
		switch node := node.(type) {
		case *ast.FuncLit:
			return nil
		case *ast.ForStmt:
			return node
		case *ast.RangeStmt:
			if m.node == node || m.node.Pos() > node.Body.Pos() {
				return node
			}
		}
	}
	return nil
}

// canBeCopied reports whether a statement can follow each assignment. A counter is copied afresh in each turn.
func (v *variable) canBeCopied() bool {
	if v.isCounter() && !fitsRegisters(v.Type()) { // a reader follows only the simplest of moves
		return false
	}
	return !slices.ContainsFunc(v.assignments, func(a mention) bool { return !canBeFollowed(a) && !v.isAdvancedBy(a) })
}

func (v *variable) isAdvancedBy(a mention) bool {
	return v.isCounter() && a.parent() == v.declared.parent()
}

// isBusy reports whether pinning a variable would slow a tight loop, or change what is allocated or inlined.
func (e *editor) isBusy(v *variable) bool {
	if v.isCounter() || v.isCaptured() {
		return true
	}
	return slices.ContainsFunc(v.uses, func(use mention) bool {
		if loop := innermostLoop(use); loop != nil && e.interests[v.owner] < serving && (v.Pos() < loop.Pos() || !e.alwaysCalls(loopBody(loop))) {
			return true
		}
		switch parent := use.parent().(type) {
		case *ast.SelectorExpr: // the compiler may know the type in an interface, and keep its value in the frame
			return types.IsInterface(v.Type()) && !v.isParameter() && v.Type() != errorType && typeName(v.Type()) != "Context"
		case *ast.CallExpr:
			return parent.Fun == use.node && !v.isParameter() || e.isBuiltin(parent, "append") && parent.Args[0] == use.node ||
				e.isBuiltin(parent, "make") && !v.isParameter()
		}
		return false
	})
}

func (v *variable) isParameter() bool {
	return is[*ast.FuncDecl](v.declared.node) || is[*ast.FuncLit](v.declared.node)
}

func (e *editor) isBuiltin(call *ast.CallExpr, name string) bool {
	builtin, ok := typeutil.Callee(e.Info, call).(*types.Builtin)
	return ok && builtin.Name() == name
}

// mayGrowInFrame reports whether a slice may be built in the frame, and moved to the heap once it is
// done. The compiler does that only if no other variable or function has it meanwhile.
func (e *editor) mayGrowInFrame(v *variable) (appended bool) {
	if assignment, ok := v.declared.node.(*ast.AssignStmt); v.isParameter() && !v.isResult || ok && !is[*ast.CompositeLit](assignment.Rhs[0]) {
		return false
	}
	for _, use := range v.uses {
		if call, ok := use.parent().(*ast.CallExpr); ok && e.isBuiltin(call, "append") {
			appended = appended || call.Args[0] == use.node
		} else if ok && !e.Types[call.Fun].IsBuiltin() || use.in != v.owner {
			return false
		}
	}
	return appended
}
