package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

var builtins = []string{"len", "cap", "min", "max", "real", "imag", "complex"}

var (
	errNoCode   = errors.New("the binary has no code for it: every call of it was inlined, or nothing calls it")
	errNoResult = errors.New("it has no result, and what it changes is only a copy of the service")
)

// call rewrites a conversion or a call.
func (c *checker) call(e *ast.CallExpr) (ast.Expr, error) {
	typ, err := c.typeExpr(e.Fun)
	switch {
	case err == nil && len(e.Args) == 1 && !e.Ellipsis.IsValid():
		return c.conversion(e, typ)
	case err == nil:
		return nil, fmt.Errorf("%s: a conversion takes one value", c.text(e))
	case !errors.Is(err, errNotType) && !errors.Is(err, errNoCode):
		return nil, err
	}
	var n *node
	switch fun := ast.Unparen(e.Fun).(type) {
	case *ast.Ident:
		if found, err := c.lookup(fun.Name, ""); err == nil && !found.exists() && is[*types.Builtin](types.Universe.Lookup(fun.Name)) {
			return c.builtin(e, fun)
		}
		n, err = c.functionCall(e)
	case *ast.SelectorExpr:
		if paths, _ := c.packagesNamed(fun.X); len(paths) > 0 {
			n, err = c.packageCall(e, fun, paths)
		} else {
			n, err = c.methodCall(e, fun)
		}
	case *ast.BasicLit:
		_, err = c.mustType(fun)
	default:
		n, err = c.functionCall(e)
	}
	if errors.Is(err, errNoCode) || errors.Is(err, errNoResult) {
		err = about(&node{text: c.text(e)}, err)
	}
	if err != nil {
		return nil, err
	}
	if IsResults(n.typ) && e != c.whole {
		return nil, fmt.Errorf("%s has several results, so it can only be printed by itself", c.text(e))
	}
	return c.standIn(e, n), nil
}

func (c *checker) builtin(e *ast.CallExpr, name *ast.Ident) (_ ast.Expr, err error) {
	if !slices.Contains(builtins, name.Name) || e.Ellipsis.IsValid() {
		return nil, fmt.Errorf("%s: of Go's builtins, there are only %s", c.text(e), strings.Join(builtins, ", "))
	}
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

// A signature is a function's type, without a receiver.
type signature struct {
	*types.Signature
	// mayBeVariadic says that its last parameter is a slice, and that the build does not say how that was declared.
	mayBeVariadic bool
}

// IsResults reports whether a type is that of a call with several results. It is a struct of them.
func IsResults(typ types.Type) bool {
	named, ok := typ.(*types.Named)
	return ok && strings.HasPrefix(named.Obj().Name(), "(")
}

// result returns the type of a call.
func (s signature) result() (types.Type, error) {
	switch results := s.Results(); results.Len() {
	case 0:
		return nil, errNoResult
	case 1:
		return results.At(0).Type(), nil
	}
	var fields []*types.Var
	var names []string
	for v := range s.Results().Variables() {
		fields, names = append(fields, types.NewField(token.NoPos, everyone, fmt.Sprint("~r", len(fields)), v.Type(), false)), append(names, linkName(v.Type()))
	}
	return newNamed("("+strings.Join(names, ", ")+")", types.NewStruct(fields, nil)), nil
}

// signatureOf completes what the DWARF says of a function with its declaration. A method's name is Type.Method.
func (c *checker) signatureOf(fn *Function, path, name string, typeOf func(godwarf.Type) types.Type) (s signature, _ error) {
	var params, results []types.Type
	for i, entry := range fn.Params {
		if i > 0 || !strings.Contains(name, ".") {
			params = append(params, typeOf(entry))
		}
	}
	for _, entry := range fn.Results {
		results = append(results, typeOf(entry))
	}
	endsWithSlice := len(params) > 0 && is[*types.Slice](params[len(params)-1])
	var d *Declaration
	var scope *Scope
	if endsWithSlice || fn.MayLackResults {
		d, scope = c.Program.declaration(path, name)
	}
	switch {
	case !fn.MayLackResults:
	case d != nil && d.Results != "" && !scope.File.Unverified:
		stated, err := c.within(scope, nil).parsedType(d.Results)
		if err != nil {
			return s, err
		}
		results = nil
		for v := range stated.(*types.Signature).Results().Variables() {
			results = append(results, v.Type())
		}
	case d != nil && d.Results != "" || len(c.Program.build.Source(path)) == 0:
		return s, fmt.Errorf("the debug information may leave out results of %s: build with `lull build`", name)
	}
	return signature{newSignature(params, results, d != nil && d.Variadic), endsWithSlice && d == nil}, nil
}

// functionValue returns the node of a function of a package, which has no address if it has no code.
func (c *checker) functionValue(path, name string, fn *Function) *node {
	s, err := c.signatureOf(fn, path, name, c.Program.TypeOf)
	if fn.Entry == 0 {
		err = &Failure{name, errNoCode}
	}
	if err != nil {
		return &node{kind: function, typ: newSignature(nil, nil, false), err: err}
	}
	return &node{kind: function, typ: s.Signature, addr: fn.Entry, doubtful: s.mayBeVariadic}
}

// A supply gives a call's arguments, once the function's type is known.
type supply func(signature) ([]*node, error)

// written checks the arguments that a call has in its source.
func (c *checker) written(e *ast.CallExpr) supply {
	return func(s signature) ([]*node, error) {
		dots := e.Ellipsis.IsValid()
		switch {
		case dots && !s.Variadic() && !s.mayBeVariadic:
			return nil, fmt.Errorf("%s is not variadic", c.text(e.Fun))
		case !s.mayBeVariadic || dots:
			return c.arguments(e, s, s.Variadic() && !dots)
		}
		whole, errWhole := c.arguments(e, s, false)
		packed, errPacked := c.arguments(e, s, true)
		switch {
		case errWhole == nil && errPacked == nil:
			return nil, fmt.Errorf("the build does not say whether %s is variadic: put ... after its last argument to pass that as the slice", c.text(e.Fun))
		case errPacked == nil:
			return packed, nil
		}
		return whole, errWhole
	}
}

// arguments converts each to its parameter's type. If it packs, those that are left over make the last parameter.
func (c *checker) arguments(e *ast.CallExpr, s signature, packs bool) (list []*node, err error) {
	fixed := s.Params().Len()
	if packs {
		fixed--
	}
	if len(e.Args) < fixed || len(e.Args) > fixed && !packs {
		return nil, fmt.Errorf("%s is a %s, and has %d arguments here", c.text(e.Fun), TypeName(s.Signature), len(e.Args))
	}
	for i, argument := range e.Args {
		typ := s.Params().At(min(i, fixed)).Type()
		if i >= fixed {
			typ = elem(typ)
		}
		in, failure := c.operand(argument, typ)
		list, err = append(list, in), graver(err, failure)
	}
	if !packs || err != nil {
		return list, err
	}
	rest := &node{typ: s.Params().At(fixed).Type()} // nil, if there are none
	for i, in := range list[fixed:] {
		rest.kind, rest.in, rest.parts, rest.index = composite, append(rest.in, in), append(rest.parts, i), i+1
	}
	return append(list[:fixed:fixed], rest), nil
}

func parameterFor(n *node) *node {
	return &node{kind: parameter, typ: n.typ, text: n.text, in: []*node{n}}
}

// A callee is a way to work out a call: its code, a model of it, or both.
type callee struct {
	signature
	// code is nil if there is none. It lacks its type, and the arguments that follow any receiver.
	code *node
	// model may be nil. It takes the arguments.
	model func([]*node) (*node, error)
	// inDictionary has, for each parameter of generic code, the index of its type in the dictionary, or notGeneric.
	inDictionary []int64
}

// callOf makes a call in which the arguments are evaluated once, after any receiver.
func (c *checker) callOf(f callee, given supply, receiver ...*node) (*node, error) {
	result, errResult := f.result()
	list, errList := given(f.signature)
	if err := graver(errList, errResult); err != nil {
		return nil, err
	}
	if err := c.checkRuns(f.code, list); err != nil {
		if f.code = nil; f.model == nil {
			return nil, err
		}
	}
	for i := range list {
		list[i] = parameterFor(list[i])
	}
	body := f.code
	if body != nil {
		body.typ, body.in = result, append(body.in, list...)
	}
	switch {
	case body == nil:
		var err error
		if body, err = f.model(list); err != nil {
			return nil, err
		}
	case f.model != nil:
		body = &node{kind: either, typ: result, in: []*node{body}, model: sync.OnceValues(func() (*node, error) { return f.model(list) })}
	}
	return &node{kind: let, typ: body.typ, in: slices.Concat(receiver, list, []*node{body})}, nil
}

// checkRuns says why some code, which may be nil, could never be run with some arguments.
func (c *checker) checkRuns(code *node, arguments []*node) error {
	if code == nil {
		return nil
	}
	if _, err := c.Program.build.Code(); err != nil && code.kind == run { // an interface's method may yet have a model
		return err
	}
	for work := slices.Clone(arguments); len(work) > 0; work = work[1:] {
		switch n := work[0]; {
		case n.kind == composite || n.kind == address:
			work = append(work, n.in...)
		case n.kind != conversion || !types.IsInterface(n.typ) || types.IsInterface(n.in[0].typ):
		case !IsShape(n.in[0].typ) && c.runtimeTypes().existingType(n.in[0].typ) == 0 && c.runtimeTypes().knowsModules():
			return fmt.Errorf("%s cannot be passed as an interface: the program never does that with a %s, so the binary lacks what it takes", n.text, TypeName(n.in[0].typ))
		}
	}
	return nil
}

// functionCall checks a call of a function of a package, or of a function value.
func (c *checker) functionCall(e *ast.CallExpr) (*node, error) {
	fn, err := c.operand(e.Fun, nil)
	if err == nil {
		return c.valueCall(fn, c.written(e))
	}
	if n, errGeneric := c.genericCall(e); n != nil || errGeneric != nil {
		return n, errGeneric
	}
	if errors.As(err, new(*unknownName)) && !is[*ast.IndexExpr](e.Fun) {
		return nil, fmt.Errorf("%w (if it is a function, %s)", err, errNoCode.Error())
	}
	return nil, err
}

func (c *checker) valueCall(fn *node, given supply) (*node, error) {
	typ, ok := fn.typ.Underlying().(*types.Signature)
	switch {
	case !ok:
		return nil, fmt.Errorf("%s, of type %s, is not a function", fn.text, TypeName(fn.typ))
	case IsShape(typ):
		return nil, errNeedsValues
	case fn.kind == function:
		return c.callOf(callee{signature: signature{typ, fn.doubtful}, code: &node{kind: run, addr: fn.addr}}, given)
	}
	fn = parameterFor(fn)
	return c.callOf(callee{signature: signature{Signature: typ}, code: &node{kind: run, in: []*node{fn}}}, given, fn)
}

// packageCall checks a call of package.Name, of which there may be a model.
func (c *checker) packageCall(e *ast.CallExpr, fun *ast.SelectorExpr, paths []string) (*node, error) {
	name := fun.Sel.Name
	if paths[0] == "unsafe" && name == "Sizeof" && len(e.Args) == 1 {
		x, err := c.operand(e.Args[0], nil)
		if err != nil {
			return nil, err
		}
		return integerNode(uintptrType, int64(c.Program.Size(x.typ))), nil
	}
	if paths[0] == "C" && cgoCopies[name] != nil {
		return c.cgoCopy(e, name)
	}
	i := slices.IndexFunc(paths, func(path string) bool { return library[path+"."+name].params != nil })
	if i < 0 {
		return c.functionCall(e)
	}
	for _, path := range paths {
		if !c.Program.build.IsOwn(path) || path == paths[i] {
			continue
		}
		if own, err := c.member(path, name, ""); err != nil || own.exists() {
			return nil, c.ambiguous(fun, []string{path, paths[i]}, path)
		}
	}
	whole := paths[i] + "." + name
	modelled := library[whole]
	f := callee{
		signature: signature{Signature: newSignature(modelled.params, []types.Type{modelled.result}, false)},
		model: func(in []*node) (*node, error) {
			return &node{kind: call, name: whole, typ: modelled.result, in: in}, nil
		},
	}
	if fn := c.Program.build.Function(whole); fn != nil && fn.Entry != 0 {
		f.code = &node{kind: run, addr: fn.Entry}
	}
	n, err := c.callOf(f, c.written(e))
	if err == nil {
		n.name = whole
	}
	return n, err
}

func (c *checker) methodCall(e *ast.CallExpr, fun *ast.SelectorExpr) (*node, error) {
	x, err := c.base(fun)
	if err != nil {
		return nil, err
	}
	return c.method(x, fun.Sel.Name, c.written(e), 0)
}

// method checks x.name(...). Beyond Go, it looks inside an interface that has no such method.
func (c *checker) method(x *node, name string, given supply, depth int) (*node, error) {
	if depth > maxNesting {
		return nil, errTooDeep
	}
	if IsShape(x.typ) && c.Image == nil {
		return nil, errNeedsValues
	}
	if is[*types.Pointer](x.typ.Underlying()) && !is[*types.Pointer](x.typ) { // a defined pointer type has only fields
		fn, err := c.field(x, name)
		if err != nil {
			return nil, err
		}
		return c.valueCall(fn, given)
	}
	s, err := c.selectMember(x, name)
	if err != nil {
		return nil, err
	}
	self := parameterFor(x)
	if s.found == nil || len(s.unsure) > 0 {
		// The type's own table is right, wherever its methods come from.
		if f, ok := c.listedMethod(self, c.visibleName(x.typ, name)); ok {
			return c.callOf(f, given, self)
		}
	}
	switch inInterface := len(s.unsure) == 1 && types.IsInterface(s.unsure[0].holder); {
	case s.found == nil && (inInterface || types.IsInterface(x.typ)):
		if inInterface {
			x = s.unsure[0].follow(x)
		}
		c.expr.operands = append(c.expr.operands, &node{kind: dispatch, method: methodName{name: name}}) // for Needs, if there is no process
		if x, err = c.inside(x); err != nil {
			return nil, err
		}
		return c.method(x, name, given, depth+1)
	case len(s.unsure) > 0:
		return nil, fmt.Errorf("the build has no trace of a method %s of %s: %w", name, TypeName(s.unsure[0].holder), errNoCode)
	case s.found == nil:
		return nil, c.noMethod(x.typ, name)
	case s.found.isField:
		return c.valueCall(s.found.follow(x), given)
	case types.IsInterface(s.found.holder):
		typ, err := c.runtimeTypes().signatureOf(s.found.method)
		if err != nil {
			return nil, err
		}
		code := &node{kind: dispatch, method: s.found.method.methodName, in: []*node{s.found.follow(self)}}
		return c.callOf(callee{signature: signature{Signature: typ}, code: code}, given, self)
	}
	f, err := c.declaredMethod(self, s.found)
	if err != nil {
		return nil, err
	}
	return c.callOf(f, given, self)
}

// visibleName is the name of a method of a type, as the scope's package would mean it, or else as the type's own would.
func (c *checker) visibleName(typ types.Type, name string) methodName {
	if token.IsExported(name) {
		return methodName{name: name}
	}
	own := methodName{name, c.Package}
	all, _ := c.runtimeTypes().methodsOf(typ)
	named := slices.DeleteFunc(all, func(m method) bool { return m.name != name })
	if len(named) == 1 {
		return named[0].methodName
	}
	return own
}

// declaredMethod finds the code and the model of a method that a type declares.
func (c *checker) declaredMethod(self *node, m *member) (f callee, err error) {
	owner, name := m.follow(self), m.method.methodName
	d, _ := definitionOf(m.holder)
	if token.IsExported(name.name) {
		name.pkg = ""
	}
	fn, byPointer := c.Program.methodFunction(d, name.name)
	if fn != nil && fn.Entry != 0 {
		x, errReceiver := receiverFor(owner, byPointer)
		f.signature, err = c.signatureOf(fn, d.path, d.name+"."+name.name, c.Program.TypeOf)
		if errReceiver != nil {
			return f, errReceiver
		} else if err == nil {
			f.code = &node{kind: run, addr: fn.Entry, in: []*node{x}}
		}
	}
	for _, x := range []*node{owner, self} {
		if f.code != nil {
			break
		}
		f, _ = c.listedMethod(x, name)
	}
	if f.code == nil && d.arguments != "" {
		if f, err = c.genericMethod(owner, d, name.name); err != nil {
			f = callee{}
		}
		if errors.Is(err, errNoCode) {
			err = nil
		}
	}
	f.model = func(in []*node) (*node, error) { return c.callGetter(owner, d, name.name, in) }
	if f.code != nil {
		return f, nil
	}
	f.Signature, err = c.getterSignature(d, name.name, err)
	return f, err
}

// listedMethod finds a method that has code in the runtime's list for a value's type, or for a pointer to it.
func (c *checker) listedMethod(x *node, name methodName) (f callee, ok bool) {
	im, choices := c.runtimeTypes(), []*node{x}
	if is[*types.Pointer](x.typ) {
		choices = append(choices, throughPointer(x))
	} else if pointer, err := receiverFor(x, true); err == nil {
		choices = append(choices, pointer)
	}
	for _, x := range choices {
		all, _ := im.methodsOf(x.typ)
		i := slices.IndexFunc(all, func(m method) bool { return m.methodName == name && m.code != 0 })
		if i < 0 {
			continue
		}
		if typ, err := im.signatureOf(all[i]); err == nil {
			if !c.Program.IsDirect(x.typ) {
				x = &node{kind: address, typ: types.NewPointer(x.typ), text: x.text, in: []*node{x}}
			}
			return callee{signature: signature{Signature: typ}, code: &node{kind: run, addr: im.memory.ToSymbols(all[i].code), in: []*node{x}}}, true
		}
	}
	return f, false
}

// receiverFor takes an address or follows a pointer, as a call of a method does.
func receiverFor(x *node, byPointer bool) (*node, error) {
	switch isPointer := is[*types.Pointer](x.typ); {
	case isPointer && !byPointer:
		return throughPointer(x), nil
	case isPointer || !byPointer:
		return x, nil
	case !isAddressable(x):
		return nil, fmt.Errorf("the method takes a pointer, and %s is not a variable", x.text)
	}
	return &node{kind: address, typ: types.NewPointer(x.typ), text: x.text, in: []*node{x}}, nil
}

func isAddressable(n *node) bool {
	switch n.kind {
	case local, global, deref, captured:
		return true
	case field, parameter:
		return isAddressable(n.in[0])
	case index:
		return is[*types.Slice](n.in[0].typ.Underlying()) || is[*types.Array](n.in[0].typ.Underlying()) && isAddressable(n.in[0])
	}
	return false
}
