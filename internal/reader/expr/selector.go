package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/types"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/suggest"
)

func (c *checker) selector(e *ast.SelectorExpr) (*node, error) {
	if found, isPackage, err := c.qualified(e, ""); isPackage {
		return c.valueOf(e, found, err)
	}
	if resultName().MatchString(e.Sel.Name) {
		defer func(whole ast.Expr) { c.whole = whole }(c.whole)
		c.whole = ast.Unparen(e.X)
	}
	x, err := c.base(e)
	if err != nil {
		return nil, err
	}
	if IsResults(x.typ) {
		i, _ := strconv.Atoi(e.Sel.Name[1:]) // or else base has refused it
		if i >= x.typ.Underlying().(*types.Struct).NumFields() {
			return nil, fmt.Errorf("%s has no result %s", x.text, e.Sel.Name)
		}
		return fieldNode(x, i), nil
	}
	return c.field(x, e.Sel.Name)
}

// resultName().MatchString matches r0, r1 and so on, which select one of a call's several results.
var resultName = lazy.Regexp(`^r[0-9]{1,4}$`)

// base checks the left side of a selector, which is not a package.
func (c *checker) base(e *ast.SelectorExpr) (*node, error) {
	if name, ok := e.X.(*ast.Ident); ok {
		if found, err := c.lookup(name.Name, ""); err == nil && !found.exists() {
			return nil, c.unknown(e)
		}
	}
	return c.operand(e.X, nil)
}

// field selects as Go does. Beyond that, it looks inside an interface, a channel, a function value and any number of pointers.
func (c *checker) field(x *node, name string) (_ *node, err error) {
	for range maxNesting {
		if c.Image == nil && strings.HasPrefix(linkName(x.typ), shapePrefix) && !is[*types.Struct](x.typ.Underlying()) {
			return nil, errNeedsValues
		}
		switch x.typ.Underlying().(type) {
		case *types.Interface:
			x, err = c.inside(x)
		case *types.Pointer:
			x = throughPointer(x)
		case *types.Chan:
			header, failure := c.Program.quotedType("*" + chanHeader)
			x, err = &node{kind: reinterpret, typ: header, text: x.text, in: []*node{x}}, failure
		case *types.Signature:
			return c.capturedBy(x, name)
		default:
			return c.selectField(x, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errTooDeep
}

func (c *checker) selectField(x *node, name string) (*node, error) {
	switch s, err := c.selectMember(x, name); {
	case err != nil:
		return nil, err
	case s.found == nil:
		return nil, noField(x.typ, name)
	case !s.found.isField:
		return nil, fmt.Errorf("%s.%s is a method: call it", x.text, name)
	default:
		return s.found.follow(x), nil
	}
}

func fieldNode(x *node, i int) *node {
	found := x.typ.Underlying().(*types.Struct).Field(i)
	return &node{kind: field, typ: found.Type(), text: x.text + "." + found.Name(), in: []*node{x}, index: i}
}

func noField(typ types.Type, name string) error {
	var names []string
	if structure, ok := typ.Underlying().(*types.Struct); ok {
		for field := range structure.Fields() {
			names = append(names, field.Name())
		}
	}
	return fmt.Errorf("%s has no field %s%s", TypeName(typ), name, suggest.Hint(name, names))
}

func (c *checker) noMethod(typ types.Type, name string) error {
	all, _ := c.runtimeTypes().methodsOf(typ)
	var names []string
	for _, m := range all {
		names = append(names, m.name)
	}
	return fmt.Errorf("%s has no method %s%s", TypeName(typ), name, suggest.Hint(name, names))
}

// inside asserts the type that an interface holds now.
func (c *checker) inside(x *node) (*node, error) {
	n := &node{kind: assertion, text: x.text, in: []*node{x}}
	return n, c.now(x, func(v Value) error {
		v, err := v.Dynamic()
		if n.typ = v.Type; err == nil && v.Type == nil {
			err = panics("%s is nil", x.text)
		}
		return err
	})
}

// assertion checks x.(T), and x.(data) for whatever x holds.
func (c *checker) assertion(e *ast.TypeAssertExpr) (*node, error) {
	if e.Type == nil {
		return nil, errors.New("write x.(data) for whatever x holds")
	}
	x, errX := c.operand(e.X, nil)
	typ, errType := c.mustType(e.Type)
	anything := errType != nil && c.text(e.Type) == "data"
	if anything {
		errType = nil
	}
	if errType != nil && errX == nil && types.IsInterface(x.typ) && (c.Image != nil || errors.Is(errType, errUndescribed)) {
		before := c.values
		if _, err := c.inside(x); err == nil { // only the value may know its type
			if typ, errType = c.mustType(e.Type); errType == nil {
				c.values = before // it is the type that is written, so a mistake with it is one whatever the value
			}
		} else if errors.Is(errType, errUndescribed) {
			errType = err
		}
	}
	switch err := graver(errX, errType); {
	case err != nil:
		return nil, err
	case !types.IsInterface(x.typ):
		return nil, fmt.Errorf("%s, of type %s, is not an interface", x.text, TypeName(x.typ))
	case anything:
		return c.inside(x)
	}
	n := &node{kind: assertion, typ: typ, text: c.text(e), in: []*node{x}}
	if !types.IsInterface(typ) {
		return n, c.checkImplements(typ, x.typ)
	}
	return n, nil
}
