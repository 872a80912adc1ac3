package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/lazy"
)

// errNotType says that an expression does not have the form of a type, or names something else.
var errNotType = errors.New("not a type")

// maxElements bounds the arrays that an expression can conjure out of memory.
const maxElements = 1 << 16

func (c *checker) parsedType(source string) (typ types.Type, err error) {
	_, err = c.parsed(source, func(root ast.Expr) (*node, error) {
		typ, err = c.mustType(root)
		return nil, err
	})
	return typ, err
}

func (c *checker) mustType(e ast.Expr) (types.Type, error) {
	typ, err := c.typeExpr(e)
	if errors.Is(err, errNotType) {
		return nil, fmt.Errorf("the build has no type %s", c.text(e))
	}
	return typ, err
}

// typeExpr resolves any spelling of a type, and also the linker's name for one in quotes.
func (c *checker) typeExpr(e ast.Expr) (types.Type, error) {
	typ, err := c.spelledType(e)
	if err == nil {
		err = checkWeight(typ)
	}
	return typ, err
}

func (c *checker) spelledType(e ast.Expr) (typ types.Type, err error) {
	part := func(e ast.Expr) types.Type {
		if err != nil {
			return intType
		}
		typ, failure := c.mustType(e)
		if err = failure; err != nil {
			return intType
		}
		return typ
	}
	switch e := e.(type) {
	case *ast.ParenExpr:
		return c.typeExpr(e.X)
	case *ast.Ident, *ast.SelectorExpr:
		found, err := c.typeName(e, "")
		if err == nil && found.typ == nil {
			err = errNotType
		}
		return found.typ, err
	case *ast.BasicLit:
		if name, err := strconv.Unquote(e.Value); err == nil && e.Kind == token.STRING {
			return c.Program.quotedType(name)
		}
	case *ast.StarExpr:
		if typ, err = c.typeExpr(e.X); err != nil {
			return nil, err
		}
		return types.NewPointer(typ), nil
	case *ast.IndexExpr:
		return c.instance(e.X, []ast.Expr{e.Index})
	case *ast.IndexListExpr:
		return c.instance(e.X, e.Indices)
	case *ast.ArrayType:
		if typ = part(e.Elt); e.Len == nil || err != nil {
			return types.NewSlice(typ), err
		}
		length, err := c.count(e.Len)
		if err != nil {
			return nil, err
		}
		return c.Program.array(typ, length)
	case *ast.MapType:
		typ = types.NewMap(part(e.Key), part(e.Value))
		return typ, err
	case *ast.ChanType:
		directions := map[ast.ChanDir]types.ChanDir{ast.SEND: types.SendOnly, ast.RECV: types.RecvOnly}
		typ = types.NewChan(directions[e.Dir], part(e.Value))
		return typ, err
	case *ast.FuncType:
		typ = signatureOf(e, part)
		return typ, err
	case *ast.StructType:
		typ, failure := c.structType(e, part)
		return typ, firstError(err, failure)
	case *ast.InterfaceType:
		typ, failure := c.interfaceType(e, part)
		return typ, firstError(err, failure)
	}
	return nil, errNotType
}

func (c *checker) typeName(e ast.Expr, instance string) (found meaning, err error) {
	switch e := e.(type) {
	case *ast.Ident:
		if c.variable(e.Name) == nil {
			found, err = c.lookup(e.Name, instance)
		}
	case *ast.SelectorExpr:
		found, _, err = c.qualified(e, instance)
	}
	return found, err
}

func (c *checker) instance(base ast.Expr, arguments []ast.Expr) (types.Type, error) {
	var names []string
	for _, argument := range arguments {
		typ, err := c.typeExpr(argument)
		if err != nil {
			return nil, err
		}
		names = append(names, speller{c.Package}.name(typ))
	}
	instance := "[" + strings.Join(names, ",") + "]"
	found, err := c.typeName(base, instance)
	if err != nil || found.instance == nil {
		return nil, firstError(err, errNotType)
	}
	return found.instance, nil
}

// count evaluates a constant length or index.
func (c *checker) count(e ast.Expr) (int64, error) {
	n, err := c.operand(e, nil)
	if err != nil {
		return 0, err
	}
	if n.constant != nil {
		if count, exact := constant.Int64Val(constant.ToInt(n.constant)); exact && count >= 0 {
			return count, nil
		}
	}
	return 0, fmt.Errorf("%s is not a constant length", n.text)
}

func (p *Program) array(element types.Type, length int64) (types.Type, error) {
	typ := types.NewArray(element, length)
	total := float64(length)
	for inner, ok := element.(*types.Array); ok; inner, ok = inner.Elem().(*types.Array) {
		total *= float64(inner.Len())
	}
	if (total > maxElements || float64(length)*float64(p.Size(element)) > 1<<40) && p.Entry(typ) == nil {
		return nil, fmt.Errorf("an array type in an expression may have at most %d elements", maxElements)
	}
	return typ, nil
}

var typePrefix = lazy.Regexp(`^(\*|\[(\d*)\])`)

// quotedType finds a type by the linker's name for it, or by the name that TypeName gives it.
func (p *Program) quotedType(name string) (types.Type, error) {
	escaped := qualified().ReplaceAllStringFunc(name, func(word string) string {
		dot := strings.LastIndex(word, ".")
		return Symbol(word[:dot], word[dot+1:])
	})
	for _, name := range []string{name, escaped} {
		if entry := p.build.Type(name); entry != nil {
			return p.TypeOf(entry), nil
		}
	}
	prefix := typePrefix().FindStringSubmatch(name)
	if prefix == nil {
		if basic, ok := types.Universe.Lookup(name).(*types.TypeName); ok && is[*types.Basic](basic.Type()) {
			return basic.Type(), nil
		}
		return nil, errNotType
	}
	inner, err := p.quotedType(name[len(prefix[0]):])
	switch {
	case err != nil:
		return nil, err
	case prefix[0] == "*":
		return types.NewPointer(inner), nil
	case prefix[0] == "[]":
		return types.NewSlice(inner), nil
	}
	length, _ := strconv.ParseInt(prefix[2], 10, 64)
	return p.array(inner, length)
}

func signatureOf(e *ast.FuncType, part func(ast.Expr) types.Type) *types.Signature {
	variadic := false
	list := func(fields *ast.FieldList) (list []types.Type) {
		if fields == nil {
			return nil
		}
		for _, field := range fields.List {
			var typ types.Type
			if rest, ok := field.Type.(*ast.Ellipsis); ok {
				typ, variadic = types.NewSlice(part(rest.Elt)), true
			} else {
				typ = part(field.Type)
			}
			list = append(list, slices.Repeat([]types.Type{typ}, max(len(field.Names), 1))...)
		}
		return list
	}
	params, results := list(e.Params), list(e.Results)
	return newSignature(params, results, variadic)
}

// structType returns the build's own type if it has one, since that knows its runtime type.
func (c *checker) structType(e *ast.StructType, part func(ast.Expr) types.Type) (types.Type, error) {
	var fields []*types.Var
	var tags []string
	for _, field := range e.Fields.List {
		typ, names, tag := part(field.Type), field.Names, ""
		if len(names) == 0 {
			base, _, _ := strings.Cut(c.text(field.Type), "[")
			names = []*ast.Ident{ast.NewIdent(base[strings.LastIndexAny(base, "*.")+1:])}
		}
		if field.Tag != nil {
			tag, _ = strconv.Unquote(field.Tag.Value)
		}
		for _, name := range names {
			if name.Name != "_" && slices.ContainsFunc(fields, func(other *types.Var) bool { return other.Name() == name.Name }) {
				return nil, fmt.Errorf("the field %s is declared twice", name.Name)
			}
			fields, tags = append(fields, types.NewField(token.NoPos, everyone, name.Name, typ, len(field.Names) == 0)), append(tags, tag)
		}
	}
	typ := types.NewStruct(fields, tags)
	if err := checkWeight(typ); err != nil {
		return nil, err
	}
	if entry := c.Program.build.Type(speller{c.Package}.name(typ)); entry != nil {
		return c.Program.TypeOf(entry), nil
	}
	if c.Program.Size(typ) > MaxTemporaries {
		return nil, errTooLarge
	}
	return typ, nil
}

func (c *checker) interfaceType(e *ast.InterfaceType, part func(ast.Expr) types.Type) (types.Type, error) {
	var methods []string
	names := speller{c.Package}
	for _, field := range e.Methods.List {
		signature, isMethod := field.Type.(*ast.FuncType)
		if !isMethod || len(field.Names) != 1 {
			return nil, fmt.Errorf("%s embeds a type: write out its methods", c.text(e))
		}
		methods = append(methods, field.Names[0].Name+names.signature(signatureOf(signature, part)))
	}
	if len(methods) == 0 {
		return emptyInterface, nil
	}
	slices.Sort(methods)
	for i, text := range methods {
		methods[i] = names.member(text)
	}
	return c.Program.quotedType("interface { " + strings.Join(methods, "; ") + " }")
}

// composite checks a literal. One inside another may leave out its type, which is then implied.
func (c *checker) composite(e *ast.CompositeLit, implied types.Type) (n *node, err error) {
	n = &node{kind: composite, typ: implied, text: c.text(e)}
	array, counted := e.Type.(*ast.ArrayType)
	switch counted = counted && is[*ast.Ellipsis](array.Len); {
	case counted:
		n.typ, err = c.mustType(&ast.ArrayType{Lbrack: array.Lbrack, Elt: array.Elt})
	case e.Type != nil:
		n.typ, err = c.mustType(e.Type)
	case implied == nil:
		err = fmt.Errorf("%s has no type", n.text)
	case is[*types.Pointer](implied.Underlying()) && !is[*types.Pointer](elem(implied).Underlying()):
		inner, err := c.composite(e, elem(implied))
		return &node{kind: address, typ: implied, text: n.text, in: []*node{inner}}, err
	}
	if err != nil {
		return nil, err
	}
	if is[*types.Map](n.typ.Underlying()) {
		return nil, errors.New("lull makes no maps: use one that the service has")
	}
	next := 0
	for _, element := range e.Elts {
		var key ast.Expr
		if pair, ok := element.(*ast.KeyValueExpr); ok {
			key, element = pair.Key, pair.Value
		}
		at, typ, err := c.partOf(n.typ, key, next, len(e.Elts))
		if err != nil {
			return nil, err
		}
		if slices.Contains(n.parts, at) {
			return nil, fmt.Errorf("%s sets one part twice", n.text)
		}
		var in *node
		if inner, ok := element.(*ast.CompositeLit); ok && inner.Type == nil {
			in, err = c.composite(inner, typ)
		} else {
			in, err = c.operand(element, typ)
		}
		if err != nil {
			return nil, err
		}
		next = at + 1
		n.in, n.parts, n.index = append(n.in, in), append(n.parts, at), max(n.index, next)
	}
	switch n.typ.Underlying().(type) {
	case *types.Struct, *types.Array, *types.Slice:
	default:
		return nil, fmt.Errorf("%s has no literals", TypeName(n.typ))
	}
	if counted {
		n.typ = types.NewArray(elem(n.typ), int64(n.index))
	}
	return n, nil
}

// partOf finds the field or element that a literal's key means or, with none, the next.
func (c *checker) partOf(typ types.Type, key ast.Expr, next, given int) (int, types.Type, error) {
	limit := int64(maxElements)
	switch under := typ.Underlying().(type) {
	case *types.Struct:
		if key == nil && given == under.NumFields() && next < given {
			return next, under.Field(next).Type(), nil
		} else if key == nil {
			return 0, nil, fmt.Errorf("%s has %d fields", TypeName(typ), under.NumFields())
		}
		for i := range under.NumFields() {
			if under.Field(i).Name() == c.text(key) {
				return i, under.Field(i).Type(), nil
			}
		}
		return 0, nil, noField(typ, c.text(key))
	case *types.Array:
		limit = under.Len()
	case *types.Slice:
	default:
		return 0, nil, fmt.Errorf("%s has no literals", TypeName(typ))
	}
	at, err := int64(next), error(nil)
	if key != nil {
		at, err = c.count(key)
	}
	if err == nil && at >= limit {
		err = fmt.Errorf("the index %d is out of bounds", at)
	}
	return int(at), elem(typ), err
}
