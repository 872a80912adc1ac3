package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

// Generic code is compiled once for all type arguments of one shape. It gets the true types in a
// dictionary, which is an extra argument after any receiver. So an instance can be called if the binary has both.

// dictionaries returns the address of the dictionary of each instance of a generic function or type, by its type arguments in brackets.
func (p *Program) dictionaries(path, name string) map[string]uint64 {
	code, err := p.build.Code()
	if err != nil {
		return nil
	}
	prefix, all := Symbol(path, ".dict."+name), map[string]uint64{}
	for symbol, addr := range code.Symbols(prefix + "[") {
		all[symbol[len(prefix):]] = addr + p.build.Bias(0)
	}
	return all
}

// typeArguments finds the types in the first list in brackets that a name has. Those that the build lacks are nil.
func (p *Program) typeArguments(name string) (list []types.Type) {
	depth, start, inTag := 0, 0, false
	for i := 0; i < len(name); i++ {
		switch b := name[i]; {
		case inTag && b == '\\':
			i++
		case b == '"' || inTag:
			inTag = inTag != (b == '"')
		case start == 0 && b == '[':
			start = i + 1
		case start == 0:
		case depth == 0 && (b == ',' || b == ']'):
			if list, start = append(list, p.Lookup(name[start:i])), i+1; b == ']' {
				return list
			}
		case strings.IndexByte("[({", b) >= 0:
			depth++
		case strings.IndexByte("])}", b) >= 0:
			depth--
		}
	}
	return nil
}

func hasShape(typ, shape types.Type) bool {
	if typ == nil || shape == nil {
		return false
	}
	return types.Identical(typ.Underlying(), shape.Underlying()) || is[*types.Pointer](typ.Underlying()) && linkName(shape) == shapePrefix+"*uint8"
}

// instanceOf finds the code of an instance, given a generic function's name with no type arguments. The code's only operand is the dictionary.
func (c *checker) instanceOf(path, symbol, declared, arguments string, dictionary uint64) (callee, error) {
	wanted := c.Program.typeArguments(arguments)
	shaped := slices.DeleteFunc(c.Program.build.Shaped(Symbol(path, symbol)), func(name string) bool {
		return !slices.EqualFunc(wanted, c.Program.typeArguments(name), hasShape)
	})
	if len(shaped) != 1 || dictionary == 0 {
		return callee{}, errNoCode
	}
	fn, im := c.Program.build.Function(shaped[0]), c.runtimeTypes()
	if fn == nil || fn.Entry == 0 {
		return callee{}, errNoCode
	}
	var err error
	var inDictionary []int64
	s, errSignature := c.signatureOf(fn, path, declared, func(entry godwarf.Type) types.Type {
		typ := c.Program.TypeOf(entry)
		inDictionary = append(inDictionary, notGeneric)
		if parameter, ok := entry.(*godwarf.ParametricType); ok {
			inDictionary[len(inDictionary)-1] = parameter.DictIndex
			descriptor, failure := im.Word(im.toProcess(dictionary) + uint64(parameter.DictIndex)*wordSize)
			if failure == nil {
				typ, failure = im.TypeAt(descriptor)
			}
			if failure != nil {
				err = failure
				return intType
			}
		}
		return typ
	})
	if err = firstError(err, errSignature); err == nil && IsShape(s.Signature) {
		err = fmt.Errorf("the build does not say all the types of %s%s", declared, readable(arguments))
	}
	table := &node{kind: address, typ: types.NewPointer(byteType), in: []*node{{kind: global, typ: byteType, addr: dictionary}}}
	return callee{signature: s, inDictionary: inDictionary, code: &node{kind: run, addr: fn.Entry, in: []*node{table}}}, err
}

// genericMethod finds the code of a method of an instance of a generic type.
func (c *checker) genericMethod(owner *node, d definition, name string) (callee, error) {
	dictionary := c.Program.dictionaries(d.path, d.name)[d.arguments]
	f, err := c.instanceOf(d.path, "(*"+d.name+")."+name, d.name+"."+name, d.arguments, dictionary)
	byPointer := !errors.Is(err, errNoCode)
	if !byPointer {
		f, err = c.instanceOf(d.path, d.name+"."+name, d.name+"."+name, d.arguments, dictionary)
	}
	if err != nil {
		return callee{}, err
	}
	x, err := receiverFor(owner, byPointer)
	f.code.in = append([]*node{x}, f.code.in...)
	return f, err
}

// genericCall checks a call of a generic function, or returns nil if it is not one. The
// type arguments are those that are written, and then those of the instance that fits the arguments.
func (c *checker) genericCall(e *ast.CallExpr) (*node, error) {
	fun, written := ast.Unparen(e.Fun), []ast.Expr(nil)
	switch indexed := fun.(type) {
	case *ast.IndexExpr:
		fun, written = indexed.X, []ast.Expr{indexed.Index}
	case *ast.IndexListExpr:
		fun, written = indexed.X, indexed.Indices
	}
	paths, name := []string{c.Package}, c.text(fun)
	if selector, ok := fun.(*ast.SelectorExpr); ok {
		paths, _ = c.packagesNamed(selector.X)
		name = selector.Sel.Name
	} else if found, _ := c.lookup(name, ""); found.exists() {
		return nil, nil
	}
	var fitting []*node
	var others []string
	for _, path := range paths {
		if c.work += searchWork; c.work > maxWork {
			return nil, errTooManyDeclarations
		}
		all := c.Program.dictionaries(path, name)
		for _, arguments := range slices.Sorted(maps.Keys(all)) {
			others = append(others, name+readable(arguments))
			if n := c.callOfInstance(e, written, path, name, arguments, all[arguments]); n != nil {
				fitting = append(fitting, n)
			}
		}
	}
	switch {
	case len(others) == 0:
		return nil, nil
	case len(fitting) == 1:
		return fitting[0], nil
	case len(fitting) > 1:
		return nil, fmt.Errorf("%s fits several instances: write its type arguments", c.text(e))
	}
	advice := ""
	if slices.ContainsFunc(e.Args, func(argument ast.Expr) bool { return c.untypedKindOf(argument) != nil }) {
		advice = "; to choose one, give each constant its type, as in int64(5)"
	}
	return nil, fmt.Errorf("%s: the binary has code for no instance that fits; it has at most %.300s%s", c.text(e), strings.Join(others, ", "), advice)
}

// callOfInstance returns nil unless Go would infer that instance. Each type argument must be written, or be a part of one that is, or of an argument's type.
func (c *checker) callOfInstance(e *ast.CallExpr, written []ast.Expr, path, name, arguments string, dictionary uint64) *node {
	wanted := c.Program.typeArguments(arguments)
	if len(written) > len(wanted) || slices.Contains(wanted, nil) {
		return nil
	}
	for i, e := range written {
		if typ, err := c.mustType(e); err != nil || !types.Identical(typ, wanted[i]) {
			return nil
		}
	}
	own := slices.Clone(wanted[:len(written)])
	for _, argument := range e.Args {
		if n, err := c.operand(argument, nil); err == nil {
			own = append(own, n.typ)
		}
	}
	for _, typ := range wanted[len(written):] {
		if !slices.ContainsFunc(own, func(whole types.Type) bool { return isPartOf(typ, whole) }) {
			return nil
		}
	}
	f, err := c.instanceOf(path, name, name, arguments, dictionary)
	if err != nil || !c.constantsInfer(e, f, wanted, len(written), c.Program.mentions(path, name, len(wanted), f.Params().Len())) {
		return nil
	}
	n, _ := c.callOf(f, c.written(e))
	return n
}

const notGeneric = -1

// constantsInfer reports whether a call's untyped arguments lead Go to an instance, whose first type arguments may be written.
// A type parameter that nothing else settles gets the default type of the widest of its constants. The declaration may be nil.
func (c *checker) constantsInfer(e *ast.CallExpr, f callee, wanted []types.Type, written int, declared *Mentions) bool {
	widest, targets, settled := map[int64]*types.Basic{}, map[int64]types.Type{}, map[int64]bool{}
	known, paramOf := slices.Clone(wanted[:written]), map[int64]int{}
	var typed []int
	for i, argument := range e.Args {
		at := min(i, f.Params().Len()-1)
		if at < 0 || f.inDictionary[at] == notGeneric {
			continue
		}
		index, target := f.inDictionary[at], f.Params().At(at).Type()
		switch untyped := c.untypedKindOf(argument); {
		case untyped == nil:
			known, typed, settled[index] = append(known, target), append(typed, at), true
		case !isNil(untyped) && (widest[index] == nil || untyped.Kind() > widest[index].Kind()):
			if slice, isVariadic := target.(*types.Slice); isVariadic {
				target = slice.Elem()
			}
			widest[index], targets[index], paramOf[index] = untyped, target, at
		}
	}
	for index, target := range targets {
		// Only the declaration says which type parameter is which. With none, another argument counts only if there is just one.
		isWritten := !slices.ContainsFunc(wanted[written:], func(typ types.Type) bool { return types.Identical(typ, target) })
		isKnown := len(wanted) == 1 && slices.ContainsFunc(known, func(whole types.Type) bool { return isPartOf(target, whole) })
		if declared != nil {
			isKnown = declared.settles(paramOf[index], written, typed)
		}
		if !settled[index] && !isWritten && !isKnown && !types.Identical(target, types.Default(widest[index])) {
			return false
		}
	}
	return true
}

// untypedKindOf returns nil for an expression that has a type, or that is wrong.
func (c *checker) untypedKindOf(e ast.Expr) *types.Basic {
	rewritten, err := c.rewrite(e)
	if err != nil {
		return nil
	}
	info, err := c.infer(rewritten)
	if err != nil || !has(info.Types[rewritten].Type, types.IsUntyped) {
		return nil
	}
	untyped, _ := info.Types[rewritten].Type.(*types.Basic)
	return untyped
}

func isPartOf(part, whole types.Type) bool {
	parts := partsOf(whole.Underlying())
	if is[*types.Struct](whole.Underlying()) {
		parts = nil
	}
	return types.Identical(part, whole) || slices.ContainsFunc(parts, func(inner types.Type) bool {
		return types.Identical(part, inner) || !is[*types.Named](inner) && isPartOf(part, inner)
	})
}
