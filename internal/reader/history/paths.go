package history

import (
	"go/ast"
	"go/token"
	"slices"
	"strings"
)

// A Path leads from a variable, by steps with dots between them, to something whose address may be taken.
// A step is the name of a field or a method, or one of those below. Only the types can tell which it is.
type Path string

// The steps that are not names.
const (
	ElementStep = "[]"
	AddressStep = "&"
)

// Steps splits the path.
func (p Path) Steps() []string { return strings.Split(string(p), ".") }

func (f *assignmentFinder) notePath(node ast.Node, around []ast.Node) {
	name, ok := node.(*ast.Ident)
	if !ok || f.variables[name.Obj] == nil {
		return
	}
	v, steps := f.variables[name.Obj], stepsFrom(name, around)
	for len(steps) > 0 && steps[len(steps)-1] == ElementStep {
		steps = steps[:len(steps)-1]
	}
	if len(steps) == 0 || v.isPlainPointer && steps[0] != AddressStep {
		return
	}
	if path := Path(strings.Join(steps, ".")); !slices.Contains(v.Paths, path) {
		v.Paths = append(v.Paths, path)
	}
}

func stepsFrom(value ast.Expr, around []ast.Node) (steps []string) {
	for _, node := range slices.Backward(around) {
		switch outer := node.(type) {
		case *ast.ParenExpr:
		case *ast.SelectorExpr:
			steps = append(steps, outer.Sel.Name)
		case *ast.IndexExpr:
			if outer.X != value {
				return steps
			}
			steps = append(steps, ElementStep)
		case *ast.SliceExpr:
			if outer.X == value {
				steps = append(steps, ElementStep, AddressStep)
			}
			return steps
		case *ast.UnaryExpr:
			if outer.Op == token.AND {
				steps = append(steps, AddressStep)
			}
			return steps
		default:
			return steps
		}
		value = node.(ast.Expr)
	}
	return steps
}
