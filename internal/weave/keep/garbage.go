package keep

import (
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"math/bits"
	"slices"
)

// The compiler tracks the words of a small variable one by one, so that each of its pointers dies by itself. A pinned
// variable lives and dies as a whole, and so may keep an object that a plain build frees.

// A partSet has a bit for each pointer in a variable, and otherParts for the rest.
type partSet uint8

const (
	otherParts partSet = 1 << 7
	allParts           = ^partSet(0)
)

// pointersOf takes a type that fits registers.
func pointersOf(typ types.Type) (set partSet) {
	for _, part := range parts(typ) {
		if hasPointers(part) {
			set = set<<1 | 1
		}
	}
	return set
}

// An access is what the source does to a variable at one place.
type access struct {
	at            ast.Node // the access is done by this node's end
	reads, writes partSet
	isZero        bool // it writes no pointer but nil
}

// asKept returns what the edited code does. Writing a part is followed by a barrier on the whole, or by a copy of the whole.
func (a access) asKept(how method) access {
	switch isPartial := a.writes != 0 && a.writes != allParts; {
	case how == pinned && (isPartial || a.reads != 0):
		a.reads = allParts
	case how == copied && isPartial:
		a.reads |= ^a.writes
	}
	return a
}

// keepsGarbage reports whether a method would keep one of a variable's pointers through a call or a wait, though the program is done with it.
func (e *editor) keepsGarbage(v *variable, how method) bool {
	if isOpen(v.Type()) || !fitsRegisters(v.Type()) || sizeOf(v.Type()) <= wordSize || !hasPointers(v.Type()) {
		return false
	}
	var accesses []access
	for _, use := range v.uses {
		accesses = append(accesses, e.accessBy(v, use))
	}
	if !slices.ContainsFunc(accesses, func(a access) bool { return a != a.asKept(how) }) {
		return false
	}
	var atEntry partSet
	switch declared := v.declared.node.(type) {
	case *ast.FuncDecl, *ast.FuncLit:
		if !v.isResult {
			atEntry = allParts
		}
	case *ast.DeclStmt:
		for _, spec := range declared.Decl.(*ast.GenDecl).Specs {
			if spec.Pos() <= v.Pos() && v.Pos() < spec.End() {
				accesses = append(accesses, access{at: spec, writes: allParts, isZero: spec.(*ast.ValueSpec).Values == nil})
			}
		}
	default:
		if accesses = append(accesses, access{at: declared, writes: allParts}); declared == v.owner.node {
			atEntry = allParts
		}
	}
	for _, exit := range v.owner.returns {
		if v.isResult && exit.Results == nil {
			accesses = append(accesses, access{at: exit, reads: allParts})
		}
	}
	f := e.flowOf(v.owner).with(accesses)
	held, needed, kept := f.held(atEntry), f.live(notKept), f.live(how)
	for i, s := range f {
		if s.waits && held[i]&kept[i]&^needed[i]&pointersOf(v.Type()) != 0 {
			return true
		}
	}
	return false
}

func (e *editor) accessBy(v *variable, use mention) access {
	if use.in.declaration() != v.owner.declaration() { // a literal captures all of it
		return access{at: use.node, reads: allParts}
	}
	named, around, set := e.partNamed(v, use)
	user := around[len(around)-1]
	switch user := user.(type) {
	case *ast.AssignStmt:
		if (user.Tok == token.ASSIGN || user.Tok == token.DEFINE) && slices.Contains(user.Lhs, named) {
			return access{at: user, writes: set}
		}
		if i := slices.Index(user.Rhs, named); i >= 0 && isBlank(user.Lhs[i]) {
			return access{at: named}
		}
		if slices.Contains(user.Lhs, named) {
			return access{at: user, reads: set, writes: set}
		}
	case *ast.IncDecStmt:
		return access{at: user, reads: set, writes: set}
	case *ast.RangeStmt:
		if user.X != named {
			return access{at: user, writes: set}
		}
	}
	if e.ignoresPointer(user, named) {
		set = otherParts
	}
	return access{at: named, reads: set}
}

// partNamed widens a use to the field that it selects within the variable's own bytes.
func (e *editor) partNamed(v *variable, use mention) (named ast.Expr, around []ast.Node, set partSet) {
	named, around, set = use.node.(ast.Expr), use.around, allParts
	for typ, before := v.Type(), 0; ; {
		selector, _ := around[len(around)-1].(*ast.SelectorExpr)
		selection := e.Selections[selector]
		if selection == nil || selection.Kind() != types.FieldVal {
			return named, around, set
		}
		for _, index := range selection.Index() {
			fields, isStruct := typ.Underlying().(*types.Struct)
			if !isStruct {
				return named, around, set
			}
			for i := range index {
				before += bits.OnesCount8(uint8(pointersOf(fields.Field(i).Type())))
			}
			typ = fields.Field(index).Type()
			set = pointersOf(typ)<<before | otherParts
		}
		named, around = selector, around[:len(around)-1]
	}
}

// ignoresPointer reports whether a node needs only the length of its operand, or only the type in it.
func (e *editor) ignoresPointer(user ast.Node, operand ast.Expr) bool {
	typ := e.TypeOf(operand)
	if !isKnown(typ) {
		return false
	}
	switch user := user.(type) {
	case *ast.CallExpr:
		return (e.isBuiltin(user, "len") || e.isBuiltin(user, "cap")) && hasOwnLength(typ)
	case *ast.RangeStmt:
		return is[*types.Slice](typ.Underlying()) && (user.Value == nil || isBlank(user.Value))
	case *ast.BinaryExpr:
		return (user.Op == token.EQL || user.Op == token.NEQ) && slices.ContainsFunc([]ast.Expr{user.X, user.Y}, func(side ast.Expr) bool {
			other := e.Types[side]
			return other.IsNil() && types.IsInterface(typ) || other.Value != nil && other.Value.Kind() == constant.String && constant.StringVal(other.Value) == ""
		})
	}
	return false
}

func isBlank(e ast.Expr) bool {
	name, ok := e.(*ast.Ident)
	return ok && name.Name == "_"
}

// hasOwnLength is false of a map or a channel, whose length is behind its pointer.
func hasOwnLength(typ types.Type) bool {
	return isKnown(typ) && (is[*types.Slice](typ.Underlying()) || is[*types.Basic](typ.Underlying()))
}

// callsBetween reports whether a body has a call that lies wholly between two places.
func (e *editor) callsBetween(body *ast.BlockStmt, from, to token.Pos) (found bool) {
	ast.Inspect(body, func(node ast.Node) bool {
		if node == nil || found || node.End() < from || node.Pos() > to {
			return false
		}
		if call, ok := node.(*ast.CallExpr); ok && call.Pos() >= from && call.End() <= to {
			found = e.ofCall(call) >= callCost
		}
		return true
	})
	return found
}
