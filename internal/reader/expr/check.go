package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"strconv"
	"strings"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/interp"
)

// A Scope is a place in a program's source, and what its names mean there.
type Scope struct {
	Program *Program
	// Image is nil when there is no process, as for a condition that is being set.
	Image *Image
	// Package is the path of the package whose names need no prefix.
	Package string
	// File is nil if the source is not known. With no Frame, it is not needed.
	File *File
	Line int
	// FunctionLine is the first line of the function or literal, or zero.
	FunctionLine int
	// Frame is nil among the globals.
	Frame Frame
	// Doubted is the memory that may not be as the source has it. Only a reader can tell what to make of it.
	Doubted []cond.Span
	// Stale is the part of that where a line is short of a store. Even a term with no local does not read it.
	Stale []cond.Span
	// Unsettled is the memory that is only inferred to be as the source has it.
	Unsettled []cond.Span
}

// A Frame has a scope's local variables.
type Frame interface {
	// Variable returns nil if no local has the name. The name runtime.curg is the goroutine's g.
	Variable(name string) *Variable
	Names() []string
	// Unknown may say why a name that means nothing here does not.
	Unknown(name string) error
}

// A Variable is a local.
type Variable struct {
	Name string
	// Type is nil if it will be known only at a hit.
	Type types.Type
	Line int // of its declaration
	// Missing, if not nil, says why no part of it can be read here.
	Missing error
	// Inferred says that its place rests on assumptions about the optimiser.
	Inferred bool
	// Isolated says that it is a plain number or string to which nothing points, so that no call can change it.
	Isolated bool
	// Value is for a scope with an Image.
	Value func() (Value, error)
	// Code returns the stub's code for size bytes of it; higher bytes are rubbish. Addr is
	// for one that is whole in memory. Either fails with ErrNotInStub if only a reader can tell.
	Code func(offset, size int64) (*cond.Expr, error)
	Addr func() (*cond.Expr, error)
	// Private has its slots to which nothing points: see cond.Avoid.
	Private []cond.Span
}

// An Expr is an expression that has been checked in a scope.
type Expr struct {
	// Type is nil if it depends on values, and the scope has no Image. It is untyped only for nil.
	Type types.Type
	// Variables are the locals that it uses.
	Variables []*Variable

	scope *Scope
	root  *node
	// operands are the nodes that names and selectors gave, kept if root leaves some out.
	operands []*node
	// assigned says that it is the right side of an assignment, and result is what Eval last returned.
	assigned bool
	result   Value
}

// Check parses an expression, and finds its type.
func (s *Scope) Check(source string) (*Expr, error) { return s.CheckAs(source, nil) }

// CheckAs is Check for a value that is assigned to a variable of a type, and converted to it.
func (s *Scope) CheckAs(source string, typ types.Type) (*Expr, error) {
	e := &Expr{scope: s, assigned: typ != nil}
	c := &checker{Scope: s, shared: &shared{expr: e}}
	var err error
	if e.root, err = c.parsed(source, func(root ast.Expr) (*node, error) {
		c.whole = ast.Unparen(root)
		return c.operand(root, typ)
	}); errors.Is(err, errNeedsValues) {
		e.root, err = &node{kind: failed, text: source, err: err}, nil
	}
	if err != nil {
		return nil, err
	}
	if e.Type = e.root.typ; e.Type != nil && !c.deferred {
		e.operands = nil
	}
	return e, nil
}

// FirstInferred returns the name of a local that the expression uses and whose place is inferred, or "".
func (e *Expr) FirstInferred() string {
	for _, v := range e.Variables {
		if v.Inferred {
			return v.Name
		}
	}
	return ""
}

// IsAssignable reports whether the expression names a variable, or a part of one. That
// includes the parts of a map's element. It is called after Eval, since what a call has made or changed is only in a copy.
func (e *Expr) IsAssignable() bool {
	if interp.IsOwn(e.result.Addr) || e.scope.Image.isChanged() {
		return false
	}
	for n := e.root; ; n = n.in[0] {
		switch {
		case n.kind == local || n.kind == global || n.kind == deref:
			return true
		case n.kind == index && (is[*types.Slice](n.in[0].typ.Underlying()) || is[*types.Map](n.in[0].typ.Underlying())):
			return true
		case n.kind != field && (n.kind != index || !is[*types.Array](n.in[0].typ.Underlying())):
			return false
		}
	}
}

// errNeedsValues says that a type depends on what an interface holds, or on a call's type arguments.
var errNeedsValues = errors.New("its type is known only when the program gets there")

// shared is what all the checkers of one expression have in common.
type shared struct {
	expr *Expr
	// whole is its syntax. Only that may be a call with several results.
	whole ast.Expr
	// static has the runtime's types, if there is no process.
	static *Image
	// values counts the times that a value was needed, and work the pieces of source checked.
	values, work, rewrites int
	deferred               bool // see failing
}

// A checker checks one piece of source. It resolves all that go/types cannot, such as names,
// types and fields, and puts an identifier that has the same text in its place.
type checker struct {
	*Scope
	*shared
	source  string
	bound   map[string]*node // names that hide all others, such as a getter's receiver
	pkg     *types.Package
	stands  map[*ast.Ident]*node
	origins map[ast.Expr]ast.Expr // of each rewritten node
}

// maxWork bounds the constants, aliases and getters that one expression leads to.
const maxWork = 1000

// searchWork is what a search of the whole binary counts as.
const searchWork = 20

var errTooManyDeclarations = errors.New("the expression leads to too many declarations")

// parsed runs check on the syntax of some source.
func (c *checker) parsed(source string, check func(ast.Expr) (*node, error)) (*node, error) {
	if c.work++; c.work > maxWork {
		return nil, errTooManyDeclarations
	}
	root, err := Parse(source)
	if err != nil {
		return nil, err
	}
	c.source, c.pkg = source, types.NewPackage(everyone.Path(), everyone.Name())
	c.stands, c.origins = map[*ast.Ident]*node{}, map[ast.Expr]ast.Expr{}
	return check(root)
}

func (c *checker) text(e ast.Expr) string {
	if origin := c.origins[e]; origin != nil {
		e = origin
	}
	return textOf(c.source, e)
}

// operand checks an expression whose type nothing around it decides but the target, which may be nil.
func (c *checker) operand(e ast.Expr, target types.Type) (*node, error) {
	rewritten, err := c.rewrite(e)
	if err != nil {
		return nil, err
	}
	return c.finish(rewritten, target)
}

// finish is operand for an expression that has been rewritten.
func (c *checker) finish(e ast.Expr, target types.Type) (*node, error) {
	if target == nil {
		info, err := c.infer(e)
		if err != nil {
			return nil, err
		}
		found := info.Types[e]
		if !has(found.Type, types.IsUntyped) || isNil(found.Type) {
			return c.lower(e, info)
		}
		if target = types.Default(found.Type); isOnlyUnsigned(found.Value) {
			target = types.Typ[types.Uint64]
		}
	}
	const context = "assignment"
	name := ast.NewIdent(context + " to " + linkName(target))
	c.pkg.Scope().Insert(types.NewVar(token.NoPos, c.pkg, name.Name, newSignature([]types.Type{target}, nil, false)))
	info, err := c.infer(&ast.CallExpr{Fun: name, Args: []ast.Expr{e}})
	if errors.Is(err, errNeedsValues) {
		return nil, err
	} else if err != nil {
		return nil, errors.New(strings.Replace(err.Error(), " in argument to "+readable(name.Name), "", 1))
	}
	n, err := c.lower(e, info)
	if err != nil {
		return nil, err
	}
	return c.converted(n, target)
}

// isOnlyUnsigned reports whether a constant, such as an address, is too large for int but not for uint64.
func isOnlyUnsigned(value constant.Value) bool {
	if value == nil || value.Kind() != constant.Int {
		return false
	}
	_, signed := constant.Int64Val(value)
	_, unsigned := constant.Uint64Val(value)
	return unsigned && !signed
}

var noFiles = token.NewFileSet()

// infer has go/types check a rewritten expression.
func (c *checker) infer(e ast.Expr) (*types.Info, error) {
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	err := types.CheckExpr(noFiles, c.pkg, token.NoPos, e, info)
	var mistake types.Error
	switch {
	case !errors.As(err, &mistake):
		return info, err
	case c.Image == nil && c.usesShape(e):
		return nil, errNeedsValues
	}
	return nil, errors.New(readable(mistake.Msg))
}

func (c *checker) usesShape(e ast.Expr) (found bool) {
	ast.Inspect(e, func(part ast.Node) bool {
		name, _ := part.(*ast.Ident)
		found = found || c.stands[name] != nil && IsShape(c.stands[name].typ)
		return !found
	})
	return found
}

// standIn returns an identifier that go/types takes for a node.
func (c *checker) standIn(e ast.Expr, n *node) ast.Expr {
	name := ast.NewIdent(c.text(e))
	if n.text == "" {
		n.text = name.Name
	}
	var object types.Object = types.NewVar(token.NoPos, c.pkg, name.Name, n.typ)
	if n.constant != nil {
		object = types.NewConst(token.NoPos, c.pkg, name.Name, n.typ, n.constant)
	}
	c.declare(name, object)
	c.stands[name], c.origins[name], c.expr.operands = n, e, append(c.expr.operands, n)
	return name
}

func (c *checker) typeStandIn(e ast.Expr, typ types.Type) ast.Expr {
	name := ast.NewIdent(c.text(e))
	c.declare(name, types.NewTypeName(token.NoPos, c.pkg, name.Name, typ))
	c.origins[name] = e
	return name
}

// declare relies on the same text always having the same meaning.
func (c *checker) declare(name *ast.Ident, object types.Object) {
	if c.pkg.Scope().Lookup(name.Name) == nil {
		c.pkg.Scope().Insert(object)
	}
}

// rewrite returns a copy of an expression in which go/types has only operators left to check.
func (c *checker) rewrite(e ast.Expr) (out ast.Expr, err error) {
	const maxRewrites = 50 * MaxSource
	if c.rewrites++; c.rewrites > maxRewrites {
		return nil, errTooDeep
	}
	part := func(e ast.Expr) ast.Expr {
		if e == nil {
			return nil
		}
		rewritten, failure := c.rewrite(e)
		err = graver(err, failure)
		return rewritten
	}
	var n *node
	switch e := e.(type) {
	case *ast.BasicLit:
		return e, nil
	case *ast.ParenExpr:
		out = &ast.ParenExpr{X: part(e.X)}
	case *ast.StarExpr:
		out = &ast.StarExpr{X: part(e.X)}
	case *ast.IndexExpr:
		out = &ast.IndexExpr{X: part(e.X), Index: part(e.Index)}
	case *ast.SliceExpr:
		out = &ast.SliceExpr{X: part(e.X), Low: part(e.Low), High: part(e.High), Max: part(e.Max), Slice3: e.Slice3}
	case *ast.UnaryExpr:
		if e.Op == token.ARROW {
			return nil, errors.New("lull does not receive from a channel, as that would change the service")
		}
		out = &ast.UnaryExpr{Op: e.Op, X: part(e.X)}
	case *ast.BinaryExpr:
		var y ast.Expr
		x := part(e.X)
		if e.Op == token.LAND || e.Op == token.LOR {
			x, y, err = c.logic(e, x, err)
		} else {
			y = part(e.Y)
		}
		out = &ast.BinaryExpr{X: x, Op: e.Op, Y: y}
	case *ast.CallExpr:
		return c.call(e)
	case *ast.Ident:
		if e.Name == "nil" && c.variable(e.Name) == nil {
			return e, nil
		}
		n, err = c.named(e)
	case *ast.SelectorExpr:
		n, err = c.selector(e)
	case *ast.TypeAssertExpr:
		n, err = c.assertion(e)
	case *ast.CompositeLit:
		n, err = c.composite(e, nil)
	case *ast.FuncLit:
		err = errors.New("a function literal would have to be compiled: call a function that the build has")
	default:
		err = fmt.Errorf("%s is not a value", c.text(e))
	}
	switch {
	case err != nil:
		return nil, err
	case n != nil:
		return c.standIn(e, n), nil
	}
	c.origins[out] = e
	return out, nil
}

// graver prefers a mistake to the mere need for values.
func graver(first, second error) error {
	if first == nil || second != nil && errors.Is(first, errNeedsValues) {
		return second
	}
	return first
}

// logic rewrites the operands of && or ||. The right one may have a type only if it is
// reached, as in err != nil && err.Code == 5, so what depends on values fails only then.
func (c *checker) logic(e *ast.BinaryExpr, left ast.Expr, errLeft error) (x, y ast.Expr, err error) {
	before := c.values
	right, errRight := c.rewrite(e.Y)
	if errRight == nil && c.values > before {
		_, errRight = c.infer(right)
	}
	if errors.Is(errLeft, errNeedsValues) {
		left, errLeft = c.failing(e.X, errLeft), nil
	}
	if errors.Is(errRight, errNeedsValues) || errRight != nil && c.Image != nil && c.values > before {
		right, errRight = c.failing(e.Y, errRight), nil
	}
	return left, right, graver(errLeft, errRight)
}

// failing stands for a boolean of any type that fails if it is evaluated.
func (c *checker) failing(e ast.Expr, err error) ast.Expr {
	c.deferred = true
	name := c.standIn(e, &node{kind: failed, typ: boolType, err: err})
	untyped := &ast.BinaryExpr{X: name, Op: token.EQL, Y: name}
	c.origins[untyped] = e
	return untyped
}

// now evaluates a node whose value decides a type, and has find say which. What its calls do is then forgotten.
func (c *checker) now(n *node, find func(Value) error) error {
	if c.values++; c.Image == nil {
		c.expr.operands = append(c.expr.operands, n)
		return errNeedsValues
	}
	return c.Image.aside(func() error {
		v, err := c.Image.eval(n)
		if err == nil {
			err = find(v)
		}
		return about(n, err)
	})
}

// packageName is how an expression can name the scope's own package.
func (s *Scope) packageName() string {
	if s.Package == "main" {
		return s.Package
	}
	return strconv.Quote(s.Package)
}
