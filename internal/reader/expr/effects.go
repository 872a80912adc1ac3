package expr

import (
	"slices"
	"strings"
)

// effects are what the calls in a condition's earlier terms may have done. The stub runs no calls, so it would test a later term
// on the memory as it was before them.
type effects struct{ runsCode, takesAddress bool }

func (e *effects) add(n *node) {
	switch n.kind {
	case run, dispatch:
		e.runsCode = true
	case either:
		if model, err := n.model(); err == nil { // a getter, or the like
			e.add(model)
			return
		}
	case address:
		e.takesAddress = true
	case failed: // it can be checked only at a hit
		e.runsCode = e.runsCode || strings.Contains(n.text, "(")
		e.takesAddress = e.takesAddress || strings.Contains(n.text, "&")
	}
	for _, part := range n.in {
		if part != nil {
			e.add(part)
		}
	}
}

// mayChange reports whether a node may have another value after those calls.
func (e *effects) mayChange(n *node) bool {
	switch {
	case !e.runsCode || n.kind == literal:
		return false
	case n.kind == local:
		return e.takesAddress || !n.variable.Isolated
	case n.kind == unary || n.kind == operation || n.kind == conversion || n.kind == call:
		return slices.ContainsFunc(n.in, e.mayChange)
	}
	return true
}
