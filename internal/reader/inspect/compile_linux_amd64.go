package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/inject/trap/cond"
)

// errNotInStub says that an expression is beyond the stub, but may be right.
var errNotInStub = errors.New("the stub cannot evaluate this")

// A value is what the compiler knows of an expression. Exactly one of constant,
// read and isNil is set.
type value struct {
	typ      godwarf.Type // nil for an untyped constant and for nil
	constant constant.Value
	// read returns the code for size bytes of the value. Higher bytes are rubbish.
	read  func(offset, size int64) (*cond.Expr, error)
	isNil bool
}

func inMemory(typ godwarf.Type, addr *cond.Expr) value {
	return value{typ: typ, read: func(offset, size int64) (*cond.Expr, error) {
		return cond.Load(cond.Offset(addr, offset), int(size)), nil
	}}
}

func computed(typ godwarf.Type, word *cond.Expr) value {
	return value{typ: typ, read: func(int64, int64) (*cond.Expr, error) { return word, nil }}
}

func (v value) underlying() godwarf.Type {
	if v.typ == nil {
		return nil
	}
	return godwarf.ResolveTypedef(v.typ)
}

// part is the value of a field or an element that lies inside v.
func (v value) part(typ godwarf.Type, at int64) value {
	return value{typ: typ, read: func(offset, size int64) (*cond.Expr, error) { return v.read(at+offset, size) }}
}

// A compiler turns Go expressions at one site into the stub's language.
type compiler struct {
	*expression
	scope *scope
	to    relocation
	at    site
}

func (c *compiler) compile(node ast.Expr) (value, error) {
	switch node := node.(type) {
	case *ast.ParenExpr:
		return c.compile(node.X)
	case *ast.BasicLit:
		return value{constant: constant.MakeFromLiteral(node.Value, node.Kind, 0)}, nil
	case *ast.Ident:
		return c.name(node.Name)
	case *ast.SelectorExpr:
		if pkg, ok := node.X.(*ast.Ident); ok && c.scope.local(pkg.Name) == nil {
			if _, err := c.global(pkg.Name); err != nil {
				return c.global(c.text(node))
			}
		}
		return c.then(node.X, func(x value) (value, error) { return selectField(x, node.Sel.Name) })
	case *ast.StarExpr:
		return c.then(node.X, dereference)
	case *ast.UnaryExpr:
		return c.then(node.X, func(x value) (value, error) { return unary(node.Op, x) })
	case *ast.BinaryExpr:
		return c.both(node.X, node.Y, func(x, y value) (value, error) { return operate(node.Op, x, y) })
	case *ast.IndexExpr:
		return c.both(node.X, node.Index, index)
	case *ast.CallExpr:
		if name, ok := node.Fun.(*ast.Ident); ok && name.Name == "len" && len(node.Args) == 1 {
			return c.then(node.Args[0], length)
		}
	}
	return value{}, errNotInStub
}

func (c *compiler) then(node ast.Expr, f func(value) (value, error)) (value, error) {
	x, err := c.compile(node)
	if err != nil {
		return value{}, err
	}
	return f(x)
}

// both prefers an operand's mistake to the other's being beyond the stub.
func (c *compiler) both(left, right ast.Expr, f func(x, y value) (value, error)) (value, error) {
	x, errX := c.compile(left)
	y, errY := c.compile(right)
	switch {
	case errY != nil && (errX == nil || errors.Is(errX, errNotInStub)):
		return value{}, errY
	case errX != nil:
		return value{}, errX
	}
	return f(x, y)
}

func (c *compiler) name(name string) (value, error) {
	// In a range-over-func body, the function around the loop may still have a
	// variable that the body has lost.
	if v := c.scope.local(name); v != nil && (!v.captured || v.found() || !c.at.inLoopBody()) {
		return inFrame(v.binding)
	}
	switch {
	case c.at.inLoopBody() && name != "nil" && name != "true" && name != "false":
		return value{}, errNotInStub // it may be in the frame of the function around the loop
	case name == "nil":
		return value{isNil: true}, nil
	case name == "true", name == "false":
		return value{constant: constant.MakeBool(name == "true")}, nil
	}
	return c.global(name)
}

func (c *compiler) global(name string) (value, error) {
	v, err := c.scope.globals.EvalExpression(name, shallowLoad)
	switch {
	case err != nil:
		return value{}, errNotInStub
	case v.Flags&proc.VariableConstant != 0:
		return value{constant: v.Value}, nil // the DWARF gives untyped constants a type
	case v.Flags == 0 && c.to.image.contains(v.Addr) && v.DwarfType.Size() > 0:
		return inMemory(v.DwarfType, cond.Const(c.to.toProcess(v.Addr))), nil
	}
	return value{}, errNotInStub
}

func inFrame(b *binding) (value, error) {
	switch {
	case b.entering:
		return value{}, errNotInStub
	case !b.found():
		return value{}, missingValue(b.name, errOptimised)
	case b.escaped:
		addr, err := b.code(0, wordSize)
		return inMemory(b.typ, addr), err
	}
	return value{typ: b.typ, read: b.code}, nil
}

// isShape reports whether a type only stands for those that generic code is used with.
func isShape(typ godwarf.Type) bool {
	return typ != nil && strings.Contains(typ.Common().Name, "go.shape.")
}

func dereference(x value) (value, error) {
	pointer, ok := x.underlying().(*godwarf.PtrType)
	if !ok || x.read == nil || isShape(x.typ) && !strings.HasPrefix(x.typ.Common().Name, "*") {
		return value{}, errNotInStub
	}
	addr, err := x.read(0, wordSize)
	return inMemory(pointer.Type, addr), err
}

func selectField(x value, name string) (_ value, err error) {
	if _, ok := x.underlying().(*godwarf.PtrType); ok {
		if x, err = dereference(x); err != nil {
			return value{}, err
		}
	}
	structure, ok := x.underlying().(*godwarf.StructType)
	if !ok {
		return value{}, errNotInStub
	}
	var names []string
	var promoted []value
	embeds := false
	for _, field := range structure.Field {
		if field.Name == name {
			return x.part(field.Type, field.ByteOffset), nil
		}
		names, embeds = append(names, field.Name), embeds || field.Embedded
		if inner := x.part(field.Type, field.ByteOffset); field.Embedded && hasField(field.Type, name) {
			promoted = append(promoted, inner)
		}
	}
	switch {
	case len(promoted) == 1:
		return selectField(promoted[0], name)
	case embeds:
		return value{}, errNotInStub
	}
	return value{}, fmt.Errorf("%s has no field %s%s", x.typ.Common().Name, name, suggest.Hint(name, names))
}

func hasField(typ godwarf.Type, name string) bool {
	if pointer, ok := godwarf.ResolveTypedef(typ).(*godwarf.PtrType); ok {
		typ = pointer.Type
	}
	return fieldOf(typ, name) != nil
}

var (
	intType  = godwarf.FakeBasicType("int", 64)
	byteType = godwarf.FakeBasicType("uint", 8)
	boolType = &godwarf.BoolType{BasicType: godwarf.BasicType{CommonType: godwarf.CommonType{ByteSize: 1, Name: "bool"}}}
)

func length(x value) (value, error) {
	switch x.underlying().(type) {
	case *godwarf.StringType, *godwarf.SliceType:
		return x.part(intType, wordSize), nil
	}
	return value{}, errNotInStub
}

func index(x, i value) (value, error) {
	var element godwarf.Type
	switch typ := x.underlying().(type) {
	case *godwarf.StringType:
		element = byteType
	case *godwarf.SliceType:
		element = typ.ElemType
	default:
		return value{}, errNotInStub
	}
	if i.typ == nil {
		i.typ = intType
	}
	at, errIndex := integer(i)
	data, errData := x.read(0, wordSize)
	count, errCount := x.read(wordSize, wordSize)
	if err := cmp.Or(errIndex, errData, errCount); err != nil {
		return value{}, err
	}
	// An index out of range divides by zero, which makes the condition false.
	inRange := cond.Rem(cond.Const(0), cond.Less(at, count, false), false)
	return inMemory(element, cond.Add(cond.Add(data, inRange), cond.Mul(at, cond.Const(uint64(element.Size()))))), nil
}

func unary(operator token.Token, x value) (value, error) {
	switch operator {
	case token.NOT:
		word, err := truth(x)
		if err != nil {
			return value{}, err
		}
		return computed(boolType, cond.Not(word)), nil
	case token.SUB:
		return operate(token.SUB, value{constant: constant.MakeInt64(0)}, x)
	}
	return value{}, errNotInStub
}
