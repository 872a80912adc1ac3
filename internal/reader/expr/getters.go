package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"net/textproto"
	"strings"
)

// A getter is a method so plain that its source, which lull build records, is an expression. That serves where its
// code cannot: in a condition that the process tests, on a copy that lacks what the code reads, and if it is always inlined.

// getterOf returns a getter's declaration.
func (p *Program) getterOf(owner definition, name string) (*Declaration, *Scope, error) {
	d, scope := p.methodDeclaration(owner, name)
	switch {
	case d == nil || d.Value == "":
		return nil, nil, errNoCode
	case scope.File != nil && scope.File.Unverified:
		return nil, nil, unverified(d)
	}
	return d, scope, nil
}

// getterSignature is for a method whose code cannot be used, perhaps for a reason. Its result stands for that of the getter's body.
func (c *checker) getterSignature(owner definition, name string, why error) (*types.Signature, error) {
	d, scope, err := c.Program.getterOf(owner, name)
	if err != nil {
		return nil, firstError(why, err)
	}
	var params []types.Type
	if d.Parameter != "" {
		takes, err := c.within(scope, nil).parsedType(d.Takes)
		if err != nil {
			return nil, errNoCode
		}
		params = append(params, takes)
	}
	return newSignature(params, []types.Type{emptyInterface}, false), nil
}

// callGetter takes the value that has the method, or a pointer to it.
func (c *checker) callGetter(x *node, owner definition, name string, arguments []*node) (*node, error) {
	d, scope, err := c.Program.getterOf(owner, name)
	if err != nil {
		return nil, err
	}
	receiver, byPointer := strings.CutPrefix(d.Receiver, "*")
	if x, err = receiverFor(x, byPointer); err != nil {
		return nil, err
	}
	bound := map[string]*node{receiver: x}
	switch whole := owner.path + "." + owner.name + "." + name; {
	case whole == "sync/atomic.Pointer.Load": // its first field is a [0]*T
		word, err := c.field(x, d.Value)
		return &node{kind: reinterpret, typ: elem(fieldNode(throughPointer(x), 0).typ), in: []*node{word}}, err
	case whole == "net/http.Header.Get":
		key := arguments[0].in[0].constant
		if key == nil {
			return nil, fmt.Errorf("%w, so the header's name must be a constant", errNoCode)
		}
		bound[d.Parameter] = &node{typ: stringType, constant: constant.MakeString(textproto.CanonicalMIMEHeaderKey(constant.StringVal(key)))}
	case len(arguments) == 1:
		bound[d.Parameter] = arguments[0]
	}
	scope.Image = c.Image
	return c.getter(d, scope, bound)
}

func (c *checker) getter(d *Declaration, scope *Scope, bound map[string]*node) (*node, error) {
	var result types.Type
	check := func(source string, typ types.Type) (*node, error) {
		inner, before := c.within(scope, bound), c.values
		n, err := inner.parsed(source, func(root ast.Expr) (*node, error) { return inner.operand(root, typ) })
		if err != nil && !errors.Is(err, errNeedsValues) && c.values == before {
			err = errNoCode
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
			return nil, errNoCode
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
