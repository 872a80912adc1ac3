package inspect

import (
	"cmp"
	"go/ast"
	"go/token"
	"maps"
	"slices"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/values"
)

// A condition may follow a pointer that its function is done with, so the collector may have freed the object. Refusing such
// passes loses true hits: see journal/bugs/condition-reads-freed-object.md. The verdict therefore stands, and is labelled.
// A program from lull build keeps such objects while the condition is armed (see package trap), but one may have been freed before.

var alwaysMayBeFreed = cond.Const(1)

// mayBeFreedCode returns the stub's test of whether a condition may have read freed memory, or nil if it never can.
func (s *scope) mayBeFreedCode(condition string) (code *cond.Expr) {
	root, err := expr.Parse(condition)
	if err != nil {
		return nil
	}
	for _, name := range followedNames(root) {
		b := s.local(name)
		if b == nil || b.Type == nil {
			continue
		}
		offsets := s.forgottenPointers(b)
		if len(offsets) > 0 {
			code = either(code, s.mayBeStale(b, offsets))
		}
	}
	return code
}

// either is x || y, where nil is false.
func either(x, y *cond.Expr) *cond.Expr {
	if x == nil || y == nil {
		return cmp.Or(x, y)
	}
	if x == alwaysMayBeFreed || y == alwaysMayBeFreed {
		return alwaysMayBeFreed
	}
	return cond.Or(x, y)
}

// followedNames returns the names whose pointers an expression may follow. Comparing with nil, len and cap follow none.
func followedNames(root ast.Expr) []string {
	names := map[string]bool{}
	isName := func(e ast.Expr, among ...string) bool {
		id, ok := ast.Unparen(e).(*ast.Ident)
		return ok && (among == nil || slices.Contains(among, id.Name))
	}
	var visit func(n ast.Node) bool
	visit = func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.Ident:
			names[n.Name] = true
		case *ast.SelectorExpr:
			ast.Inspect(n.X, visit)
			return false
		case *ast.BinaryExpr:
			isEquality := n.Op == token.EQL || n.Op == token.NEQ
			return !isEquality || !isName(n.X) || !isName(n.Y) || !isName(n.X, "nil") && !isName(n.Y, "nil")
		case *ast.CallExpr:
			return !isName(n.Fun, "len", "cap") || len(n.Args) != 1 || !isName(n.Args[0])
		}
		return true
	}
	ast.Inspect(root, visit)
	return slices.Sorted(maps.Keys(names))
}

// forgottenPointers returns the offsets of a variable's pointers that the collector may have passed over.
func (s *scope) forgottenPointers(b *binding) (offsets []uint64) {
	pointers := []uint64{0}
	if !b.Escaped && b.InClosure == 0 {
		pointers = values.PointerWords(s.tables.programFor(s.process), s.typeOf(b), maxJudged)
	}
	for _, piece := range b.Pieces {
		for _, offset := range pointers {
			isKept := func(c machine.Cell) bool {
				c.At += int64(offset - piece.Start)
				return b.frame.keeps(c)
			}
			if piece.Contains(offset) && s.isSpent(b, int64(offset)) && !slices.ContainsFunc(piece.Cells, isKept) {
				offsets = append(offsets, offset)
			}
		}
	}
	return offsets
}

// mayBeStale is the stub's test of whether some of a variable's pointers may no longer lead to their objects. It is always
// true in a plain build, which does not record the stacks that a goroutine has left, and for more pointers than the stub has room to test.
func (s *scope) mayBeStale(b *binding, offsets []uint64) *cond.Expr {
	const mostTested = 4
	cycles, phase := s.tables.table.Global("runtime.lullCycles"), s.tables.table.Global("runtime.gcphase")
	if cycles == nil || phase == nil || len(offsets) > mostTested {
		return alwaysMayBeFreed
	}
	code := s.collectedSince(b, cycles.Addr, phase.Addr)
	for _, offset := range offsets {
		if pointer, err := b.code(int64(offset), wordSize); err == nil {
			code = cond.Or(code, cond.Let(pointer, s.mayBeLost))
		}
	}
	return code
}

// collectedSince is the stub's test of whether a collection has both begun and ended since a variable was set. With no stamp, any counts.
func (s *scope) collectedSince(b *binding, cycles, phase uint64) *cond.Expr {
	counter := func(addr uint64) *cond.Expr { return cond.Load(cond.Global(addr-s.tables.exe.Bias), 4) }
	begun := counter(cycles)
	if stamp := b.stamp(); stamp != nil {
		before, err := stamp.code(0, 4)
		if err == nil {
			begun = cond.BitAnd(cond.Sub(begun, before), cond.Const(1<<32-1))
		}
	}
	underWay := cond.If(counter(phase), cond.Const(1), cond.Const(0))
	return cond.Less(underWay, begun, false)
}
