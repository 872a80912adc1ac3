package expr

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
)

// lower turns a rewritten expression that go/types has accepted into a tree.
func (c *checker) lower(e ast.Expr, info *types.Info) (n *node, err error) {
	found := info.Types[e]
	if !found.IsValue() {
		return nil, fmt.Errorf("%s is not a value", c.text(e))
	}
	n = &node{typ: types.Default(found.Type), text: c.text(e), constant: found.Value}
	if found.Value != nil || found.IsNil() {
		return n, c.checkDoubts(e, info)
	}
	if tuple, ok := n.typ.(*types.Tuple); ok {
		return nil, fmt.Errorf("%s has %d values", n.text, tuple.Len())
	}
	parts := func(list ...ast.Expr) {
		for _, part := range list {
			var in *node
			if part != nil && err == nil {
				in, err = c.lower(part, info)
			}
			n.in = append(n.in, in)
		}
	}
	switch e := e.(type) {
	case *ast.Ident:
		return c.stands[e], nil
	case *ast.ParenExpr:
		return c.lower(e.X, info)
	case *ast.StarExpr:
		n.kind = deref
		parts(e.X)
	case *ast.IndexExpr:
		n.kind = index
		if parts(e.X, e.Index); err == nil {
			n.in[0] = throughPointer(n.in[0])
			if m, ok := n.in[0].typ.Underlying().(*types.Map); ok {
				n.in[1], err = c.converted(n.in[1], m.Key())
			}
		}
	case *ast.SliceExpr:
		n.kind = slice
		if parts(e.X, e.Low, e.High, e.Max); err == nil {
			n.in[0] = throughPointer(n.in[0])
		}
	case *ast.UnaryExpr:
		if n.kind, n.op = unary, e.Op; e.Op == token.AND {
			n.kind = address
		}
		parts(e.X)
	case *ast.BinaryExpr:
		n.kind, n.op = operation, e.Op
		parts(e.X, e.Y)
	case *ast.CallExpr:
		if parts(e.Args...); err == nil && info.Types[e.Fun].IsType() {
			return c.converted(n.in[0], n.typ)
		}
		n.kind, n.name = call, e.Fun.(*ast.Ident).Name
	}
	if err != nil {
		return nil, err
	}
	return n, c.checkOperands(n)
}

// checkOperands makes up for go/types taking all interfaces to be empty, and shapes to be types.
func (c *checker) checkOperands(n *node) error {
	for i, in := range n.in {
		switch {
		case in == nil || c.Image != nil && n.kind != operation:
		case n.kind == operation && HasMethods(in.typ):
			other := n.in[1-i].typ // either may be the one that is converted
			if err := c.checkImplements(other, in.typ); err != nil && (!types.IsInterface(other) || c.checkImplements(in.typ, other) != nil) {
				return err
			}
		case c.Image != nil:
		case n.kind == deref && is[*types.Named](in.typ) && IsShape(in.typ),
			n.kind == operation && types.IsInterface(in.typ) && IsShape(n.in[1-i].typ):
			return errNeedsValues
		}
	}
	return nil
}

// checkDoubts refuses a constant expression whose value depends on whether a constant has a type.
func (c *checker) checkDoubts(e ast.Expr, info *types.Info) error {
	var doubtful *node
	fraction := false
	ast.Inspect(e, func(part ast.Node) bool {
		switch part := part.(type) {
		case *ast.CallExpr:
			return !info.Types[part.Fun].IsType() // a conversion gives it a type
		case *ast.Ident:
			if n := c.stands[part]; n != nil && n.doubtful {
				doubtful = n
			}
		case *ast.BasicLit:
			fraction = fraction || part.Kind == token.FLOAT
		}
		return true
	})
	if doubtful != nil && fraction {
		return fmt.Errorf("the build does not say whether the constant %s has a type: convert it", doubtful.text)
	}
	return nil
}

func throughPointer(n *node) *node {
	if is[*types.Pointer](n.typ.Underlying()) {
		return &node{kind: deref, typ: elem(n.typ), text: n.text, in: []*node{n}}
	}
	return n
}

// converted returns a node as a type that it is convertible to.
func (c *checker) converted(n *node, typ types.Type) (*node, error) {
	switch {
	case isNil(n.typ):
		return &node{typ: typ, text: n.text}, nil
	case types.IsInterface(typ) && types.IsInterface(n.typ) && HasMethods(typ) != HasMethods(n.typ):
	case types.Identical(n.typ, typ):
		return n, nil
	}
	if err := c.checkImplements(n.typ, typ); err != nil {
		return nil, err
	}
	return &node{kind: conversion, typ: typ, text: n.text, in: []*node{n}}, nil
}

func integerNode(typ types.Type, n int64) *node {
	return &node{typ: typ, constant: constant.MakeInt64(n)}
}
