package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/types"
	"strings"

	"lull.example/lull/internal/base/suggest"
)

func (c *checker) selector(e *ast.SelectorExpr) (*node, error) {
	if found, isPackage, err := c.qualified(e, ""); isPackage {
		return c.valueOf(e, found, err)
	}
	if name, ok := e.X.(*ast.Ident); ok {
		if found, err := c.lookup(name.Name, ""); err == nil && !found.exists() {
			return nil, c.unknown(e)
		}
	}
	x, err := c.operand(e.X, nil)
	if err != nil {
		return nil, err
	}
	return c.field(x, e.Sel.Name)
}

// field selects as Go does. Beyond that, it looks inside an interface, a channel and any number of pointers.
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
		default:
			return selectField(x, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errTooDeep
}

func selectField(x *node, name string) (*node, error) {
	object, path, _ := types.LookupFieldOrMethod(x.typ, true, everyone, name)
	switch {
	case object == nil && path != nil:
		return nil, fmt.Errorf("%s.%s is ambiguous: name the embedded field too", x.text, name)
	case object == nil:
		return nil, noField(x.typ, name)
	}
	for _, i := range path {
		x = fieldNode(throughPointer(x), i)
	}
	return x, nil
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

// inside returns what an interface holds now.
func (c *checker) inside(x *node) (*node, error) {
	v, err := c.now(x)
	if err == nil {
		v, err = v.Dynamic()
	}
	if err == nil && v.Type == nil {
		err = panics("%s is nil", x.text)
	}
	return &node{kind: known, typ: v.Type, text: x.text, value: v}, about(x, err)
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
		if _, err := c.inside(x); err == nil { // only the value may know its type
			typ, errType = c.mustType(e.Type)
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
	if HasMethods(x.typ) && !types.IsInterface(typ) {
		return n, checkImplements(n, x.typ)
	}
	return n, nil
}
