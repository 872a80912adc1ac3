package expr

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/suggest"
)

// A meaning is what a name stands for: a value, a type, or nothing.
type meaning struct {
	value *node
	typ   types.Type
	// instance is a generic type with the type arguments that follow its name.
	instance types.Type
}

func (m meaning) exists() bool { return m != meaning{} }

// variable finds a local that no constant or type of the function hides.
func (c *checker) variable(name string) *Variable {
	if c.Frame == nil {
		return nil
	}
	v := c.Frame.Variable(name)
	if d := c.localDeclaration(name); v != nil && d != nil && d.From > v.Line {
		return nil
	}
	return v
}

func (c *checker) localDeclaration(name string) (found *Declaration) {
	if c.File == nil {
		return nil
	}
	for i, d := range c.File.Declarations {
		isOutside := c.Line == d.To && 0 < c.FunctionLine && c.FunctionLine < d.Literal // as is the call in }(x)
		if d.Name == name && d.From < c.Line && c.Line <= d.To && !isOutside && (found == nil || d.From > found.From) {
			found = &c.File.Declarations[i]
		}
	}
	return found
}

func (c *checker) use(v *Variable) (*node, error) {
	if !slices.Contains(c.expr.Variables, v) {
		c.expr.Variables = append(c.expr.Variables, v)
	}
	if v.Type == nil && v.Missing != nil {
		return nil, v.Missing
	}
	if v.Type == nil {
		return nil, errNeedsValues
	}
	return &node{kind: local, typ: v.Type, variable: v}, nil
}

// lookup finds a name that has no package before it, as Go does.
func (c *checker) lookup(name string, instance string) (meaning, error) {
	if n := c.bound[name]; n != nil {
		return meaning{value: n}, nil
	}
	if v := c.variable(name); v != nil {
		n, err := c.use(v)
		return meaning{value: n}, err
	}
	if d := c.localDeclaration(name); d != nil {
		if d.Kind == token.TYPE && d.Value == "" {
			return c.localType(d)
		}
		return c.declared(d, &Scope{Program: c.Program, Package: c.Package, File: c.File, Line: d.From}, false)
	}
	paths := []string{c.Package}
	for _, imported := range c.imports() {
		if imported.Name == "." {
			paths = append(paths, c.linked(imported.Path))
		}
	}
	for _, path := range paths {
		if found, err := c.member(path, name, instance); err != nil || found.exists() {
			if c.mayBeHidden(found.value) {
				return meaning{}, fmt.Errorf("%s may be a constant of this function, and only the source would tell: write %s.%[1]s, or build with `lull build`", name, c.packageName())
			}
			return found, err
		}
	}
	switch object := types.Universe.Lookup(name).(type) {
	case *types.TypeName:
		return meaning{typ: map[string]types.Type{"error": errorType, "any": emptyInterface}[name]}.or(object), nil
	case *types.Const:
		if name != "iota" {
			return meaning{value: &node{typ: object.Type(), constant: object.Val()}}, nil
		}
	}
	return meaning{}, nil
}

// mayBeHidden reports whether a global or a constant may not be what its name means in the frame.
// Only the source has a function's constants, and the variables that were folded like them.
func (c *checker) mayBeHidden(n *node) bool {
	return n != nil && c.Frame != nil && c.File == nil && (n.constant != nil || n.kind == global)
}

func (m meaning) or(object *types.TypeName) meaning {
	if basic, ok := object.Type().(*types.Basic); ok {
		m.typ = basic
	}
	return m
}

func (c *checker) imports() []Import {
	if c.File == nil {
		return nil
	}
	return c.File.Imports
}

// linked returns the path under which an imported package is in the build.
func (c *checker) linked(path string) string {
	packages := c.Program.build.Packages()
	if first, _, _ := strings.Cut(c.Package, "/"); !strings.Contains(first, ".") && c.Package != "main" && packages["vendor/"+path] != "" {
		return "vendor/" + path // the standard library's own copy
	}
	return path
}

// declaration finds one at a package's top level, and the scope that it is in.
func (p *Program) declaration(path, name string) (*Declaration, *Scope) {
	files := p.build.Source(path)
	for i := range files {
		for j := range files[i].Declarations {
			if d := &files[i].Declarations[j]; d.Name == name {
				return d, &Scope{Program: p, Package: path, File: &files[i]}
			}
		}
	}
	return nil, nil
}

// member finds a name at a package's top level. The instance is the type arguments that follow it, if any.
func (c *checker) member(path, name, instance string) (meaning, error) {
	build, full := c.Program.build, Symbol(path, name)
	if path == "unsafe" && name == "Pointer" {
		return meaning{typ: types.Typ[types.UnsafePointer]}, nil
	}
	if path == "C" {
		if found, err := c.cgoMember(name); err != nil || found.exists() {
			return found, err
		}
	}
	if typ, addr := build.Global(full); typ != nil {
		return meaning{value: &node{kind: global, typ: c.Program.TypeOf(typ), addr: addr, name: name}}, nil
	}
	if typ := build.Type(full); typ != nil {
		return meaning{typ: c.Program.TypeOf(typ)}, nil
	}
	if typ := build.Type(full + instance); typ != nil {
		return meaning{instance: c.Program.TypeOf(typ)}, nil
	}
	if typ := c.Image.seen(full); typ != nil {
		return meaning{typ: typ}, nil
	}
	if typ := c.Image.seen(full + instance); typ != nil {
		return meaning{instance: typ}, nil
	}
	if fn := build.Function(full); fn != nil {
		return meaning{value: c.functionValue(path, name, fn)}, nil
	}
	var compiled *node
	if entry, value := build.Constant(path, name); entry != nil {
		compiled = integerNode(c.Program.TypeOf(entry), value)
		if has(compiled.typ, types.IsUnsigned) {
			compiled.constant = constant.MakeUint64(c.Program.wrap(uint64(value), compiled.typ))
		}
		if compiled.typ != intType {
			return meaning{value: compiled}, nil
		}
		compiled.typ, compiled.doubtful = types.Typ[types.UntypedInt], true
	}
	if d, scope := c.Program.declaration(path, name); d != nil {
		found, err := c.declared(d, scope, compiled != nil)
		if compiled == nil || err == nil && found.value != nil && constant.Compare(found.value.constant, token.EQL, compiled.constant) {
			return found, err
		}
	}
	return meaning{value: compiled}, nil
}

// within returns a checker for source from another scope.
func (c *checker) within(scope *Scope, bound map[string]*node) *checker {
	return &checker{Scope: scope, shared: c.shared, bound: bound}
}

func unverified(d *Declaration) error {
	return fmt.Errorf("%s is only in the source, which may have changed since the build: build with `lull build`", d.Name)
}

var errUndescribed = errors.New("not in the debug information, as no variable has it")

// declared works out a constant or an alias from its source, which need not be verified if the result will be.
func (c *checker) declared(d *Declaration, scope *Scope, checked bool) (found meaning, err error) {
	inner := c.within(scope, map[string]*node{"iota": integerNode(types.Typ[types.UntypedInt], int64(d.Iota))})
	source := d.Value
	switch {
	case d.Kind == token.VAR:
		return found, fmt.Errorf("%s is not in the program: the linker has dropped it, as no code uses it", d.Name)
	case d.Kind == token.FUNC:
		return found, &Failure{d.Name, errNoCode}
	case d.Kind == token.INTERFACE:
		return found, fmt.Errorf("%s is a type parameter: write the type that it stands for", d.Name)
	case d.Value == "":
		isLocalToo := func(file File) bool { return slices.Contains(file.LocalTypes, d.Name) }
		if !slices.ContainsFunc(c.Program.build.Source(scope.Package), isLocalToo) {
			return c.undescribedType(scope.Package, d.Name)
		}
		return found, fmt.Errorf("the type %s is %w", d.Name, errUndescribed)
	case scope.File.Unverified && !checked:
		return found, unverified(d)
	case d.Value == tooLong:
		return found, fmt.Errorf("the declaration of %s is too long to be kept in the build", d.Name)
	case d.Kind == token.TYPE:
		found.typ, err = inner.parsedType(source)
		return found, err
	case d.Type != "":
		source = "(" + d.Type + ")(" + source + ")"
	}
	for name, line := range d.Measured {
		v := c.expr.scope.Frame.Variable(name)
		if v == nil || v.Type == nil || v.Line != line {
			return found, fmt.Errorf("the constant %s cannot be worked out, since the type of the variable %s of line %d is not known here", d.Name, name, line)
		}
		inner.bound[name] = &node{kind: local, typ: v.Type, variable: v}
	}
	found.value, err = inner.parsed(source, func(root ast.Expr) (*node, error) {
		rewritten, err := inner.rewrite(root)
		if err != nil {
			return nil, err
		}
		info, err := inner.infer(rewritten)
		if err != nil || info.Types[rewritten].Value == nil {
			return nil, firstError(err, errNeedsValues)
		}
		return &node{typ: info.Types[rewritten].Type, constant: info.Types[rewritten].Value}, nil
	})
	if err != nil {
		return meaning{}, fmt.Errorf("the constant %s cannot be worked out: %s", d.Name, err.Error())
	}
	return found, nil
}

// importNamed returns the path of the package that the file imports under a name, or "".
// One that has left no trace in the build is taken to be named after its folder.
func (c *checker) importNamed(name string) string {
	for _, spec := range c.imports() {
		path := c.linked(spec.Path)
		if cmp.Or(spec.Name, c.Program.build.Packages()[path], path[strings.LastIndex(path, "/")+1:]) == name {
			return path
		}
	}
	return ""
}

// packagesNamed returns the paths that the left side of a selector may mean: none if it is not a package.
func (c *checker) packagesNamed(e ast.Expr) (paths []string, imported bool) {
	if path, err := strconv.Unquote(c.text(e)); err == nil && is[*ast.Ident](e) { // see hidePaths
		return []string{c.linked(Unescape(path))}, true
	}
	name, ok := e.(*ast.Ident)
	if !ok || c.bound[name.Name] != nil || c.variable(name.Name) != nil || c.localDeclaration(name.Name) != nil {
		return nil, false
	}
	if path := c.importNamed(name.Name); path != "" {
		return []string{path}, true
	}
	if found, err := c.member(c.Package, name.Name, ""); err != nil || found.value != nil && found.value.kind != function {
		return nil, false
	}
	if name.Name == "unsafe" {
		return []string{"unsafe"}, true
	}
	for path, packageName := range c.Program.build.Packages() {
		if packageName == name.Name || distinctName(path, packageName) == name.Name {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths, false
}

// qualified finds package.Name. It reports false if the left side is not a package.
func (c *checker) qualified(e *ast.SelectorExpr, instance string) (found meaning, isPackage bool, err error) {
	paths, imported := c.packagesNamed(e.X)
	if len(paths) == 0 {
		return found, false, nil
	}
	if c.text(e) == "runtime.curg" && c.variable("runtime.curg") != nil {
		found.value, err = c.use(c.variable("runtime.curg"))
		return found, true, err
	}
	var having []string
	for _, path := range paths {
		m, failure := c.member(path, e.Sel.Name, instance)
		if failure != nil || m.exists() {
			found, err, having = m, failure, append(having, path)
		}
	}
	likeliest := slices.Clone(having)
	if !imported && c.Frame != nil && c.File == nil && len(having) > 0 {
		// The file may import one whose member of this name has left no trace in the build.
		if possible := slices.DeleteFunc(paths, func(path string) bool { return !mayImport(c.Package, path) }); len(possible) > 1 || len(having) > 1 && len(possible) == 0 {
			having = slices.Compact(slices.Sorted(slices.Values(append(possible, having...))))
		} else if len(possible) == 1 && slices.Contains(having, possible[0]) {
			found, err = c.member(possible[0], e.Sel.Name, instance)
			having = possible
		}
	}
	if len(having) > 1 {
		return meaning{}, true, c.ambiguous(e, having, likeliest[0])
	}
	return found, true, err
}

func (c *checker) ambiguous(e *ast.SelectorExpr, paths []string, likeliest string) error {
	return fmt.Errorf("%s is ambiguous, since %s may be %s: write %q.%s", c.text(e), c.text(e.X), strings.Join(paths, " or "), likeliest, e.Sel.Name)
}

// mayImport applies Go's rule for internal packages. The path of main is not known.
func mayImport(importer, path string) bool {
	owner, _, internal := strings.Cut("/"+path+"/", "/internal/")
	first, _, _ := strings.Cut(path, "/")
	isStandard := first == "internal" || first == "vendor" || first == "crypto" || first == "runtime" || first == "net"
	if importer == "main" {
		return !isStandard || !internal && first != "vendor"
	}
	return !internal || strings.HasPrefix("/"+importer+"/", owner+"/") && (owner != "" || !strings.Contains(importer, "."))
}

// named resolves an identifier that must be a value.
func (c *checker) named(name *ast.Ident) (*node, error) {
	found, err := c.lookup(name.Name, "")
	return c.valueOf(name, found, err)
}

func (c *checker) valueOf(e ast.Expr, found meaning, err error) (*node, error) {
	switch {
	case err != nil:
		return nil, err
	case found.value != nil && found.value.kind == function:
		return found.value, found.value.err
	case found.value != nil:
		return found.value, nil
	case found.exists():
		return nil, fmt.Errorf("%s is a type, not a value", c.text(e))
	}
	return nil, c.unknown(e)
}

// unknown reports a name that is not in scope, and offers a local that is.
func (c *checker) unknown(e ast.Expr) error {
	var names []string
	root, _, _ := strings.Cut(c.text(e), ".")
	if c.Frame != nil {
		if err := c.Frame.Unknown(root); err != nil {
			return err
		}
		names = c.Frame.Names()
	}
	if c.Frame != nil && c.File == nil {
		return &unknownName{fmt.Errorf("the build has no trace of %s here: it may be optimised away, and this host lacks the source that would tell%s",
			c.text(e), suggest.Hint(root, names))}
	}
	return &unknownName{fmt.Errorf("there is no variable %s here%s", c.text(e), suggest.Hint(root, names))}
}

type unknownName struct{ error }
