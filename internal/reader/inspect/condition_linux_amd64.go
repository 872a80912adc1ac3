package inspect

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
)

// A test is the part of a condition that the agent evaluates. Delve searches all
// of a program's globals for each name that is not a local, even nil and true, so
// the logic and the tests for nil are done here, and other names are replaced.
type test struct {
	operator token.Token // LAND, LOR, NOT, EQL for "leaf == nil", or none for a boolean leaf
	operands []*test
	leaf     *expression
}

// compileCondition splits a condition at its outer && into the terms that the stub
// can test and the rest. Either may be nil.
func (c *compiler) compileCondition() (inStub *cond.Expr, rest *test, err error) {
	for _, term := range terms(c.root) {
		code, err := c.term(term, inStub)
		if err == nil {
			inStub = code
			continue
		}
		if !errors.Is(err, errNotInStub) {
			return nil, nil, fmt.Errorf("%s: %w", c.text(term), err)
		}
		t, err := c.plan(term)
		if err != nil {
			return nil, nil, err
		}
		if rest == nil {
			rest = &test{operator: token.LAND}
		}
		rest.operands = append(rest.operands, t)
	}
	return inStub, rest, nil
}

// scopeAt returns the scope that a goroutine would have at a site.
func (p *Process) scopeAt(s *symbols, at site) *scope {
	return p.newScope(s, nil, at.frame.Regs.CFA, at.frame)
}

func terms(node ast.Expr) []ast.Expr {
	if and, ok := ast.Unparen(node).(*ast.BinaryExpr); ok && and.Op == token.LAND {
		return append(terms(and.X), terms(and.Y)...)
	}
	return []ast.Expr{node}
}

// term returns the code for before && node.
func (c *compiler) term(node ast.Expr, before *cond.Expr) (*cond.Expr, error) {
	v, err := c.compile(node)
	if err != nil {
		return nil, err
	}
	code, err := truth(v)
	if err != nil {
		return nil, err
	}
	if before != nil {
		code = cond.And(before, code)
	}
	if _, err := cond.Compile(code, 0); err != nil {
		return nil, errNotInStub
	}
	return code, nil
}

func (c *compiler) plan(node ast.Expr) (*test, error) {
	switch node := ast.Unparen(node).(type) {
	case *ast.UnaryExpr:
		if node.Op == token.NOT {
			x, err := c.plan(node.X)
			return &test{operator: token.NOT, operands: []*test{x}}, err
		}
	case *ast.BinaryExpr:
		if node.Op == token.LAND || node.Op == token.LOR {
			x, errX := c.plan(node.X)
			y, errY := c.plan(node.Y)
			return &test{operator: node.Op, operands: []*test{x, y}}, errors.Join(errX, errY)
		}
		if (node.Op == token.EQL || node.Op == token.NEQ) && c.text(node.Y) == "nil" {
			leaf, err := c.leaf(node.X)
			t := &test{operator: token.EQL, leaf: leaf}
			if node.Op == token.NEQ {
				t = &test{operator: token.NOT, operands: []*test{t}}
			}
			return t, err
		}
	}
	leaf, err := c.leaf(node)
	if err != nil {
		return nil, err
	}
	// With no process, only some of Delve's complaints are sure to be mistakes.
	v, err := c.scope.evaluate(leaf, shallowLoad)
	switch {
	case err == nil && v.Unreadable == nil && v.Kind != reflect.Bool && !isShape(v.DwarfType):
		return nil, fmt.Errorf("%s: %w", c.text(node), errNotBool)
	case err != nil && isTypeError(err.Error()):
		return nil, fmt.Errorf("%s: %w", c.text(node), err)
	}
	return &test{leaf: leaf}, nil
}

func isTypeError(text string) bool {
	return !strings.Contains(text, "go.shape.") &&
		slices.ContainsFunc([]string{"mismatched types", " constant to ", "not implemented", "a shift may be"}, func(sign string) bool {
			return strings.Contains(text, sign)
		})
}

var builtins = []string{"len", "cap", "min", "max", "real", "imag", "complex"}

// leaf checks the names in an expression, and replaces those of globals.
func (c *compiler) leaf(node ast.Expr) (*expression, error) {
	var mistake error
	source := c.rewrite(node, func(part ast.Expr) (text string) {
		var err error
		if _, err = c.compile(part); errors.Is(err, errNotInStub) || err == nil {
			text, err = c.replacement(part)
		}
		if mistake == nil {
			mistake = err
		}
		return text
	})
	if mistake != nil {
		return nil, mistake
	}
	return parseExpression(source)
}

// replacement returns a quicker way to write part, or "" to leave it.
func (c *compiler) replacement(part ast.Expr) (string, error) {
	var name *ast.Ident
	switch part := part.(type) {
	case *ast.CallExpr:
		if _, err := c.scope.globals.EvalExpression("(*"+c.text(part.Fun)+")(0)", shallowLoad); err != nil && !slices.Contains(builtins, c.text(part.Fun)) {
			return "", fmt.Errorf("%s: %w", c.text(part), errCall)
		}
	case *ast.Ident:
		name = part
	case *ast.SelectorExpr:
		name, _ = part.X.(*ast.Ident)
	}
	if name == nil || c.scope.local(name.Name) != nil || c.aroundLoop(name.Name) {
		return "", nil
	}
	if _, err := c.scope.globals.EvalExpression(name.Name, shallowLoad); err == nil && part != ast.Expr(name) {
		return "", nil // a field of a global, which is replaced by itself
	}
	v, err := c.scope.globals.EvalExpression(c.text(part), shallowLoad)
	switch {
	case err != nil && c.text(part) != "runtime.curg":
		return "", c.scope.unknownName(c.text(part))
	case err != nil:
	case v.Flags&proc.VariableConstant != 0 && v.Kind == reflect.Bool:
		return map[bool]string{true: "(0 == 0)", false: "(0 != 0)"}[constant.BoolVal(v.Value)], nil
	case v.Flags&proc.VariableConstant != 0:
		return "(" + v.Value.ExactString() + ")", nil
	case v.Flags == 0 && v.Kind != reflect.Func && c.to.image.contains(v.Addr):
		return exprAt(v.TypeString(), v.Addr), nil
	}
	return c.text(part), nil
}

// isUnsure reports whether the condition uses a variable that is unsure, or may prove
// so: those around a range-over-func body are found only at a hit.
func (c *compiler) isUnsure(source digest) bool {
	unsure := c.scope.isUnsure(c.expression)
	if source.isMissing() && isOptimised(c.at.frame.Current.Fn) {
		c.walk(c.root, func(node ast.Expr) bool {
			root := rootName(node)
			unsure = unsure || root != nil && c.aroundLoop(root.Name)
			return root == nil
		})
	}
	return unsure
}

// aroundLoop reports whether the site is in a range-over-func body, and a function
// around it has a variable of the name.
func (c *compiler) aroundLoop(name string) bool {
	if !c.at.inLoopBody() {
		return false
	}
	parent := rangeParent(c.at.frame.Call.Fn.Name)
	for i := range c.scope.globals.BinInfo.Functions {
		if fn := &c.scope.globals.BinInfo.Functions[i]; strings.HasPrefix(fn.Name, parent) && rangeParent(fn.Name) == parent {
			around := *c.scope.globals
			around.Fn = fn
			if vars, _ := around.Locals(allLocals, name); len(vars) > 0 {
				return true
			}
		}
	}
	return false
}

// Test reports whether a parked hit meets the part of its condition that the stub
// could not test. As in the stub, a nil pointer or a missing element or key makes
// the condition false.
func (p *Process) Test(location *Location, hit trap.Hit) (met bool, err error) {
	st, err := p.stillAtHit(hit)
	if err != nil {
		return false, err
	}
	t, depth := location.tests[st.at.PC()], location.Depths[p.toProcess(st.at.PC())]
	if t == nil {
		return true, nil
	}
	read := st.readFrames
	if location.needsG {
		read = st.read
	}
	err = read(depth, func() (err error) {
		s := st.scope(depth)
		s.heap = nil // as in the stub, pointers are taken as they are: checking them would double the time
		met, err = t.run(s)
		return err
	})
	switch {
	case st.mem.refused > 0:
		return false, trap.ErrNotParked
	case err != nil && isFault(err.Error()):
		return false, nil
	}
	return met, err
}

// isFault reports whether Delve's error is one that Go would panic or give a zero for.
func isFault(text string) bool {
	signs := []string{"nil pointer", " is nil", "out of bounds", "key not found", "can not index", "can not slice", "interface conversion", "by zero", "(type void)"}
	return slices.ContainsFunc(signs, func(sign string) bool { return strings.Contains(text, sign) })
}

func (t *test) run(s *scope) (bool, error) {
	if t.leaf == nil {
		for _, operand := range t.operands {
			result, err := operand.run(s)
			if t.operator == token.NOT {
				return !result && err == nil, err
			}
			if err != nil || result == (t.operator == token.LOR) {
				return result, err
			}
		}
		return t.operator == token.LAND, nil
	}
	v, err := s.evaluate(t.leaf, shallowLoad)
	switch {
	case err != nil:
		return false, err
	case v.Unreadable != nil:
		return false, s.reword(v.Unreadable)
	case t.operator == token.EQL:
		return isNil(v)
	case v.Kind != reflect.Bool:
		return false, errNotBool
	}
	return constant.BoolVal(v.Value), nil
}

func isNil(v *proc.Variable) (bool, error) {
	switch v.Kind {
	case reflect.Pointer, reflect.UnsafePointer:
		return v.Children[0].Addr == 0, nil
	case reflect.Interface:
		return v.Children[0].Addr == 0 && v.Children[0].Kind == reflect.Invalid, nil
	case reflect.Slice, reflect.Map, reflect.Func, reflect.Chan:
		return v.Base == 0, nil
	}
	return false, fmt.Errorf("a value of type %s cannot be nil", v.TypeString())
}
