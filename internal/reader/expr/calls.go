package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// ErrCall refuses what would need code to run in the service.
var ErrCall = errors.New("lull calls no functions and allocates nothing in a service, as that would change it: " +
	"use fields, plain getters and existing values")

var builtins = []string{"len", "cap", "min", "max", "real", "imag", "complex"}

// call rewrites a conversion, or a call of something that is worked out here.
func (c *checker) call(e *ast.CallExpr) (ast.Expr, error) {
	typ, err := c.typeExpr(e.Fun)
	switch {
	case e.Ellipsis.IsValid():
		return nil, ErrCall
	case err == nil && len(e.Args) == 1:
		return c.conversion(e, typ)
	case err == nil:
		return nil, fmt.Errorf("%s: a conversion takes one value", c.text(e))
	case !errors.Is(err, errNotType):
		return nil, err
	}
	var n *node
	switch fun := ast.Unparen(e.Fun).(type) {
	case *ast.Ident:
		if found, err := c.lookup(fun.Name, ""); err == nil && !found.exists() && slices.Contains(builtins, fun.Name) {
			return c.builtin(e, fun)
		}
		err = ErrCall
	case *ast.SelectorExpr:
		if paths, _ := c.packagesNamed(fun.X); len(paths) > 0 {
			n, err = c.libraryCall(e, paths, fun.Sel.Name)
		} else {
			n, err = c.methodCall(e, fun)
		}
	case *ast.StarExpr, *ast.BasicLit:
		_, err = c.mustType(fun)
	default:
		err = ErrCall
	}
	if errors.Is(err, ErrCall) {
		err = fmt.Errorf("%s: %w", c.text(e), ErrCall)
	}
	if err != nil {
		return nil, err
	}
	return c.standIn(e, n), nil
}

func (c *checker) builtin(e *ast.CallExpr, name *ast.Ident) (_ ast.Expr, err error) {
	out := &ast.CallExpr{Fun: name}
	for _, argument := range e.Args {
		rewritten, failure := c.rewrite(argument)
		out.Args, err = append(out.Args, rewritten), graver(err, failure)
	}
	c.origins[out] = e
	return out, err
}

// conversion also allows those between integers and pointers, which Go allows by way of unsafe.Pointer.
func (c *checker) conversion(e *ast.CallExpr, typ types.Type) (ast.Expr, error) {
	x, err := c.rewrite(e.Args[0])
	if err != nil {
		return nil, err
	}
	out := &ast.CallExpr{Fun: c.typeStandIn(e.Fun, typ), Args: []ast.Expr{x}}
	c.origins[out] = e
	if !isPointer(typ) && (!has(typ, types.IsInteger) || c.Program.Size(typ) != wordSize) {
		return out, nil
	}
	info, err := c.infer(x)
	if err != nil {
		return out, nil // it may be a shift, which gets its type from the conversion
	}
	from := info.Types[x].Type
	if !isPointer(from) && (!isPointer(typ) || !has(from, types.IsInteger)) {
		return out, nil
	}
	n, err := c.finish(x, nil)
	if err != nil {
		return nil, err
	}
	return c.standIn(e, &node{kind: reinterpret, typ: typ, in: []*node{n}}), nil
}

// libraryCall checks a call of a function of the standard library that is worked out here.
func (c *checker) libraryCall(e *ast.CallExpr, paths []string, name string) (*node, error) {
	if paths[0] == "unsafe" && name == "Sizeof" && len(e.Args) == 1 {
		x, err := c.operand(e.Args[0], nil)
		if err != nil {
			return nil, err
		}
		return integerNode(uintptrType, int64(c.Program.Size(x.typ))), nil
	}
	i := slices.IndexFunc(paths, func(path string) bool { return library[path+"."+name].params != nil })
	if i < 0 {
		return nil, ErrCall
	}
	n := &node{kind: call, name: paths[i] + "." + name}
	fn := library[n.name]
	if n.typ = fn.result; len(e.Args) != len(fn.params) {
		return nil, fmt.Errorf("%s takes %d arguments", n.name, len(fn.params))
	}
	var err error
	for i, argument := range e.Args {
		in, failure := c.operand(argument, fn.params[i])
		n.in, err = append(n.in, in), graver(err, failure)
	}
	return n, err
}

func (c *checker) methodCall(e *ast.CallExpr, fun *ast.SelectorExpr) (*node, error) {
	x, err := c.operand(fun.X, nil)
	if err != nil {
		return nil, err
	}
	if len(e.Args) > 0 {
		return nil, ErrCall
	}
	return c.method(x, fun.Sel.Name, 0)
}

// method works out a call with no arguments from the source of a getter.
func (c *checker) method(x *node, name string, depth int) (_ *node, err error) {
	if depth > maxNesting {
		return nil, errTooDeep
	}
	if types.IsInterface(x.typ) {
		if x, err = c.inside(x); err != nil {
			return nil, err
		}
	}
	pointer := &node{kind: address, typ: types.NewPointer(x.typ), text: x.text, in: []*node{x}}
	if is[*types.Pointer](x.typ) {
		pointer, x = x, throughPointer(x)
	}
	if named, ok := x.typ.(*types.Named); ok {
		owner, _, _ := strings.Cut(named.Obj().Name(), "[")
		dot := max(strings.LastIndex(owner, "."), 0)
		path, member := Unescape(owner[:dot]), strings.TrimPrefix(owner[dot:], ".")+"."+name
		d, scope := c.Program.declaration(path, member)
		if stated, ok := libraryGetters[path+"."+member]; ok {
			d, scope = &stated, &Scope{Program: c.Program, Package: path}
		}
		if d != nil {
			name, byPointer := strings.CutPrefix(d.Receiver, "*")
			if scope.Image = c.Image; byPointer {
				x = pointer
			}
			x = &node{kind: receiver, typ: x.typ, text: x.text, in: []*node{x}}
			body, err := c.getter(d, scope, map[string]*node{name: x})
			if err != nil {
				return nil, err
			}
			return &node{kind: getter, typ: body.typ, in: []*node{x, body}}, nil
		}
		if c.Program.mayHaveMethod(path, member) {
			return nil, ErrCall
		}
	}
	return c.promoted(x, name, depth)
}

// mayHaveMethod reports whether a type may declare a method that is not a getter.
func (p *Program) mayHaveMethod(path, member string) bool {
	d, _ := p.declaration(path, member+hidesEmbedded)
	return d != nil || p.build.Source(path) == nil
}

// promoted finds a method in an embedded field, if there is only one that it can be in.
func (c *checker) promoted(x *node, name string, depth int) (*node, error) {
	structure, ok := x.typ.Underlying().(*types.Struct)
	if !ok {
		return nil, ErrCall
	}
	var embedded []*node
	for i := range structure.NumFields() {
		if structure.Field(i).Name() == name {
			return nil, ErrCall
		}
		if structure.Field(i).Embedded() {
			embedded = append(embedded, fieldNode(x, i))
		}
	}
	if len(embedded) != 1 {
		return nil, ErrCall
	}
	return c.method(embedded[0], name, depth+1)
}

func (c *checker) getter(d *Declaration, scope *Scope, bound map[string]*node) (*node, error) {
	var result types.Type
	check := func(source string, typ types.Type) (*node, error) {
		inner, before := c.within(scope, bound), c.values
		n, err := inner.parsed(source, func(root ast.Expr) (*node, error) { return inner.operand(root, typ) })
		if err != nil && typ != nil && c.Image != nil && c.values > before { // it may never be reached
			return &node{kind: failed, typ: typ, err: err}, nil
		}
		if err != nil && !errors.Is(err, errNeedsValues) && c.values == before {
			err = ErrCall
		}
		return n, err
	}
	if d.Type != "" {
		var err error
		if result, err = c.within(scope, nil).parsedType(d.Type); err != nil {
			return nil, ErrCall
		}
	}
	n, err := check(d.Value, result)
	for i := len(d.Guards) - 2; i >= 0 && err == nil; i -= 2 {
		condition, errCondition := check(d.Guards[i], boolType)
		value, errValue := check(d.Guards[i+1], result)
		n, err = &node{kind: choice, typ: result, in: []*node{condition, value, n}}, graver(errCondition, errValue)
	}
	return n, err
}

// hidesEmbedded ends the name of a declaration that says only that a type has such a method.
const hidesEmbedded = "()"

// stated makes the declaration of a getter that stands for a method of the standard library.
func stated(receiver, typ string, parts ...string) Declaration {
	return Declaration{Kind: token.FUNC, Receiver: receiver, Type: typ, Guards: parts[:len(parts)-1], Value: parts[len(parts)-1]}
}
