package inspect

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/scanner"
	"strconv"
	"strings"
)

// MaxExpression is the most bytes in an expression or a logpoint's message.
const MaxExpression = 4096

// An expression is parsed Go. It is immutable.
type expression struct {
	source string
	root   ast.Expr
}

func parseExpression(source string) (*expression, error) {
	if len(source) > MaxExpression {
		return nil, fmt.Errorf("the expression has %d bytes, and the limit is %d", len(source), MaxExpression)
	}
	root, err := parser.ParseExpr(source)
	var list scanner.ErrorList
	if errors.As(err, &list) {
		return nil, fmt.Errorf("%q is not a Go expression: %s at column %d", source, list[0].Msg, list[0].Pos.Column)
	}
	if err != nil {
		return nil, err
	}
	ast.Inspect(root, func(node ast.Node) bool {
		if array, ok := node.(*ast.ArrayType); ok && elements(array) > maxElements {
			err = fmt.Errorf("an array type in an expression may have at most %d elements", maxElements)
		}
		return err == nil
	})
	return &expression{source, root}, err
}

// maxElements bounds the arrays that a conversion can conjure out of memory.
const maxElements = 1 << 16

func elements(typ ast.Expr) float64 {
	switch typ := ast.Unparen(typ).(type) {
	case *ast.StarExpr:
		return elements(typ.X)
	case *ast.ArrayType:
		if length, ok := typ.Len.(*ast.BasicLit); ok {
			n, _ := strconv.ParseUint(length.Value, 0, 64)
			return float64(n) * elements(typ.Elt)
		}
	}
	return 1
}

func (e *expression) part(node ast.Expr) *expression { return &expression{e.source, node} }

func (e *expression) text(node ast.Node) string { return e.source[node.Pos()-1 : node.End()-1] }

// operand returns the expression in a form that a selector or index can follow.
func (e *expression) operand() string {
	switch e.root.(type) {
	case *ast.UnaryExpr, *ast.BinaryExpr, *ast.StarExpr:
		return "(" + e.text(e.root) + ")"
	}
	return e.text(e.root)
}

// walk visits the parts of node that are values, from left to right. It goes into
// those for which visit returns true.
func (e *expression) walk(node ast.Expr, visit func(ast.Expr) bool) {
	if node == nil || !visit(node) {
		return
	}
	var parts []ast.Expr
	switch node := node.(type) {
	case *ast.ParenExpr:
		parts = []ast.Expr{node.X}
	case *ast.SelectorExpr:
		parts = []ast.Expr{node.X}
	case *ast.TypeAssertExpr:
		parts = []ast.Expr{node.X}
	case *ast.StarExpr:
		parts = []ast.Expr{node.X}
	case *ast.UnaryExpr:
		parts = []ast.Expr{node.X}
	case *ast.BinaryExpr:
		parts = []ast.Expr{node.X, node.Y}
	case *ast.IndexExpr:
		parts = []ast.Expr{node.X, node.Index}
	case *ast.SliceExpr:
		parts = []ast.Expr{node.X, node.Low, node.High}
	case *ast.KeyValueExpr:
		parts = []ast.Expr{node.Value}
	case *ast.CallExpr:
		parts = node.Args
	case *ast.CompositeLit:
		parts = node.Elts
	}
	for _, part := range parts {
		e.walk(part, visit)
	}
}

// rewrite returns the text of node, with the parts that replace gives text for
// replaced.
func (e *expression) rewrite(node ast.Expr, replace func(ast.Expr) string) string {
	var out strings.Builder
	copied := node.Pos()
	e.walk(node, func(part ast.Expr) bool {
		text := replace(part)
		if text != "" {
			out.WriteString(e.source[copied-1:part.Pos()-1] + text)
			copied = part.End()
		}
		return text == ""
	})
	return out.String() + e.source[copied-1:node.End()-1]
}

// rootName returns v for a path such as v or v.a.b, and otherwise nil.
func rootName(node ast.Expr) *ast.Ident {
	switch node := node.(type) {
	case *ast.Ident:
		return node
	case *ast.SelectorExpr:
		return rootName(ast.Unparen(node.X))
	}
	return nil
}

// fieldNames returns a and b for the path v.a.b.
func fieldNames(path ast.Expr) []string {
	if selector, ok := ast.Unparen(path).(*ast.SelectorExpr); ok {
		return append(fieldNames(selector.X), selector.Sel.Name)
	}
	return nil
}
