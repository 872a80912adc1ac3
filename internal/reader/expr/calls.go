package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"net/textproto"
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
		err = &Failure{c.text(e), ErrCall}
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
	if len(e.Args) == 0 {
		return c.method(x, fun.Sel.Name, nil, 0)
	}
	owner := linkName(x.typ)
	if len(e.Args) > 1 || fun.Sel.Name != "Get" || libraryGetters[owner+".Get"].Value == "" {
		return nil, ErrCall
	}
	key, err := c.operand(e.Args[0], stringType)
	if err != nil {
		return nil, err
	}
	if owner == "net/http.Header" {
		if key.constant == nil {
			return nil, fmt.Errorf("%s: the header's name must be a constant", c.text(e))
		}
		key.constant = constant.MakeString(textproto.CanonicalMIMEHeaderKey(constant.StringVal(key.constant)))
	}
	return c.callGetter(x, fun.Sel.Name, key)
}

// method works out a call, whose argument may be nil, from the source of a getter. Like Go, it
// looks among embedded fields, the shallowest first.
func (c *checker) method(x *node, name string, argument *node, depth int) (*node, error) {
	var interfaces []*node // whose methods are not known
	for level := []*node{x}; len(level) > 0 && depth < maxNesting; depth++ {
		var owners, next []*node
		for _, x := range level {
			typ := x.typ
			if pointer, ok := typ.(*types.Pointer); ok {
				typ = pointer.Elem()
			}
			structure, _ := typ.Underlying().(*types.Struct)
			switch d, _, known := c.Program.methodOf(typ, name); {
			case types.IsInterface(x.typ):
				interfaces = append(interfaces, x)
			case d != nil:
				owners = append(owners, x)
			case !known:
				return nil, ErrCall
			case structure != nil:
				for i := range structure.NumFields() {
					if structure.Field(i).Name() == name {
						return nil, ErrCall
					} else if structure.Field(i).Embedded() {
						next = append(next, fieldNode(throughPointer(x), i))
					}
				}
			}
		}
		if len(owners) == 1 && !slices.ContainsFunc(interfaces, func(x *node) bool { return !slices.Contains(level, x) }) {
			return c.callGetter(owners[0], name, argument)
		} else if len(owners) > 0 || len(next) > maxWork {
			return nil, ErrCall
		}
		level = next
	}
	if len(interfaces) != 1 || depth >= maxNesting {
		return nil, ErrCall
	}
	inner, err := c.inside(interfaces[0])
	if err != nil {
		return nil, err
	}
	return c.method(inner, name, argument, depth)
}

// methodOf finds a method that a type declares, and reports whether its source is known.
func (p *Program) methodOf(typ types.Type, name string) (d *Declaration, scope *Scope, known bool) {
	named, ok := typ.(*types.Named)
	if !ok {
		return nil, nil, true
	}
	owner, _, _ := strings.Cut(named.Obj().Name(), "[")
	dot := max(strings.LastIndex(owner, "."), 0)
	path, member := Unescape(owner[:dot]), strings.TrimPrefix(owner[dot:], ".")+"."+name
	if stated, ok := libraryGetters[path+"."+member]; ok {
		return &stated, &Scope{Program: p, Package: path}, true
	}
	d, scope = p.declaration(path, member)
	declared, _ := p.declaration(path, strings.TrimSuffix(member, "."+name))
	return d, scope, declared != nil
}

func (c *checker) callGetter(x *node, name string, argument *node) (*node, error) {
	pointer := &node{kind: address, typ: types.NewPointer(x.typ), text: x.text, in: []*node{x}}
	if is[*types.Pointer](x.typ) {
		pointer, x = x, throughPointer(x)
	}
	if name == "Load" && strings.HasPrefix(linkName(x.typ), "sync/atomic.Pointer[") { // its first field is a [0]*T
		word, err := selectField(x, "v")
		return &node{kind: reinterpret, typ: elem(fieldNode(x, 0).typ), in: []*node{word}}, err
	}
	d, scope, _ := c.Program.methodOf(x.typ, name)
	if d.Value == "" || (d.Parameter == "") != (argument == nil) {
		return nil, ErrCall
	}
	if scope.File != nil && scope.File.Unverified {
		return nil, unverified(d)
	}
	name, byPointer := strings.CutPrefix(d.Receiver, "*")
	if scope.Image = c.Image; byPointer {
		x = pointer
	}
	x = &node{kind: receiver, typ: x.typ, text: x.text, in: []*node{x}}
	body, err := c.getter(d, scope, map[string]*node{name: x, d.Parameter: argument})
	if err != nil {
		return nil, err
	}
	return &node{kind: getter, typ: body.typ, in: []*node{x, body}}, nil
}

func (c *checker) getter(d *Declaration, scope *Scope, bound map[string]*node) (*node, error) {
	var result types.Type
	check := func(source string, typ types.Type) (*node, error) {
		inner, before := c.within(scope, bound), c.values
		n, err := inner.parsed(source, func(root ast.Expr) (*node, error) { return inner.operand(root, typ) })
		if err != nil && !errors.Is(err, errNeedsValues) && c.values == before {
			err = &Failure{source, ErrCall}
		}
		if err != nil && typ != nil && len(d.Guards) > 0 { // it may never be reached
			c.deferred = true
			return &node{kind: failed, typ: typ, err: err}, nil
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

// stated makes the declaration of a getter that stands for a method of the standard library.
func stated(receiver, typ string, parts ...string) Declaration {
	return Declaration{Kind: token.FUNC, Receiver: receiver, Type: typ, Guards: parts[:len(parts)-1], Value: parts[len(parts)-1]}
}
