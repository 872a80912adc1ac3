package expr

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/goparse"
)

// A File is what a source file says about names that the DWARF leaves out.
type File struct {
	// Package is its package's name, in what LocalNames returns.
	Package      string        `json:"p,omitempty"`
	Imports      []Import      `json:"i,omitempty"`
	Declarations []Declaration `json:"d,omitempty"`
	// LocalTypes are the names of those that its functions define, in order.
	LocalTypes []string `json:"l,omitempty"`
	// Unverified says that the file was not read when the program was built. Its names are
	// believed, but not its values, which may have been edited since.
	Unverified bool `json:"-"`
}

// An Import has a Name if the file gives it one.
type Import struct {
	Name string `json:"n,omitempty"`
	Path string `json:"p"`
}

// A Declaration is a constant, a variable, a type, a method, or a function of which the DWARF does not say enough.
// Its Type and Value are source text.
type Declaration struct {
	// Kind is token.CONST, VAR, TYPE, FUNC, or INTERFACE for a type parameter. A type has a Value if it is
	// an alias, and a Type if it is defined from another name.
	Kind token.Token `json:"k"`
	// Name is Type.Method for a method, which has a Value only if it is a getter.
	Name  string `json:"n"`
	Type  string `json:"t,omitempty"`
	Value string `json:"v,omitempty"`
	// Iota is a constant's, and for a type in a function its place in LocalTypes.
	Iota int `json:"i,omitempty"`
	// From and To are the lines of its scope, if it is inside a function.
	From int `json:"f,omitempty"`
	To   int `json:"e,omitempty"`
	// Literal is the first line of the function literal that declares it, if one does.
	Literal int `json:"w,omitempty"`
	// Measured has the local variables that its source names, as in len(buffer), with the lines that declare them.
	Measured map[string]int `json:"l,omitempty"`

	// Receiver is a getter's, and starts with * if it is a pointer. Guards are pairs of a
	// condition and what is returned if it holds, which come before the Value.
	Receiver string   `json:"r,omitempty"`
	Guards   []string `json:"g,omitempty"`
	// Parameter is that of a getter named Is, and Takes is its type. No other getter has one.
	Parameter string `json:"a,omitempty"`
	Takes     string `json:"y,omitempty"`

	// Variadic says that a function's last parameter has three dots.
	Variadic bool `json:"d,omitempty"`
	// Results is a function type with its results, if the DWARF may lack some: see Function.
	Results string `json:"o,omitempty"`
	// Mentions is set for a function with several type parameters.
	Mentions *Mentions `json:"m,omitempty"`
}

// LocalNames returns a file's imports, and what it declares inside functions. The parser must have resolved its names.
func LocalNames(files *token.FileSet, file *ast.File) *File {
	names := &File{Package: file.Name.Name, Imports: importsOf(file)}
	var lines []int
	for _, spec := range localTypes(file) {
		names.LocalTypes, lines = append(names.LocalTypes, spec.Name.Name), append(lines, files.Position(spec.Pos()).Line)
	}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		var list []ast.Stmt
		switch node := node.(type) {
		case *ast.FuncDecl:
			for _, name := range typeParameters(node) {
				from, to := files.Position(node.Pos()).Line-1, files.Position(node.End()).Line
				names.Declarations = append(names.Declarations, Declaration{Kind: token.INTERFACE, Name: name.Name, From: from, To: to})
			}
		case *ast.BlockStmt:
			list = node.List
		case *ast.CaseClause:
			list = node.Body
		case *ast.CommClause:
			list = node.Body
		}
		for _, statement := range list {
			if statement, ok := statement.(*ast.DeclStmt); ok && statement.Decl.(*ast.GenDecl).Tok != token.VAR {
				for _, d := range declarations(statement.Decl.(*ast.GenDecl), around[1], func(pos token.Pos) int { return files.Position(pos).Line }) {
					d.To = goparse.LastLineOfScope(files, node, around[len(around)-1])
					for _, outer := range around {
						if is[*ast.FuncLit](outer) {
							d.Literal = files.Position(outer.Pos()).Line
						}
					}
					for i, line := range lines {
						if d.Kind == token.TYPE && line == d.From && names.LocalTypes[i] == d.Name {
							d.Iota = i
						}
					}
					names.Declarations = append(names.Declarations, d)
				}
			}
		}
		return true
	})
	return names
}

// localTypes returns those that a file defines inside functions, in the order in which the compiler numbers them.
func localTypes(file *ast.File) (specs []*ast.TypeSpec) {
	ast.Inspect(file, func(node ast.Node) bool {
		if statement, ok := node.(*ast.DeclStmt); ok {
			for _, spec := range statement.Decl.(*ast.GenDecl).Specs {
				if spec, ok := spec.(*ast.TypeSpec); ok && !spec.Assign.IsValid() {
					specs = append(specs, spec)
				}
			}
		}
		return true
	})
	return specs
}

func typeParameters(fn *ast.FuncDecl) (names []*ast.Ident) {
	if fn.Type.TypeParams != nil {
		for _, field := range fn.Type.TypeParams.List {
			names = append(names, field.Names...)
		}
	}
	if fn.Recv.NumFields() == 1 {
		ast.Inspect(fn.Recv.List[0].Type, func(node ast.Node) bool {
			if name, ok := node.(*ast.Ident); ok {
				names = append(names, name)
			}
			return true
		})
		names = names[min(1, len(names)):] // the first is the type itself
	}
	return names
}

// PackageNames returns a file's imports, and its top-level declarations.
func PackageNames(file *ast.File) File {
	var names File
	for _, spec := range localTypes(file) {
		names.LocalTypes = append(names.LocalTypes, spec.Name.Name)
	}
	for _, declaration := range file.Decls {
		switch declaration := declaration.(type) {
		case *ast.GenDecl:
			names.Declarations = append(names.Declarations, declarations(declaration, declaration, func(token.Pos) int { return 0 })...)
		case *ast.FuncDecl:
			hidesBuiltin := types.Universe.Lookup(declaration.Name.Name) != nil
			if d := functionOf(declaration); hidesBuiltin || declaration.Recv != nil || d.Results != "" || d.Mentions != nil || endsWithSlice(declaration.Type.Params) {
				names.Declarations = append(names.Declarations, d)
			}
		}
	}
	if len(names.Declarations) > 0 || len(names.LocalTypes) > 0 {
		names.Imports = importsOf(file)
	}
	return names
}

func functionOf(fn *ast.FuncDecl) Declaration {
	d := Declaration{Kind: token.FUNC, Name: fn.Name.Name, Mentions: mentionsOf(fn)}
	params := fn.Type.Params
	if fn.Recv.NumFields() == 1 {
		owner, _, _ := strings.Cut(strings.Trim(types.ExprString(fn.Recv.List[0].Type), "(*)"), "[")
		d.Name = owner + "." + d.Name
		if params.NumFields() == map[string]int{"Is": 1}[fn.Name.Name] && fn.Type.Results.NumFields() == 1 {
			if getter, ok := getterOf(d, fn); ok {
				return getter
			}
		}
	}
	d.Variadic = params.NumFields() > 0 && is[*ast.Ellipsis](params.List[len(params.List)-1].Type)
	if returnsFromLoop(fn) {
		d.Results = sourceOf(&ast.FuncType{Params: &ast.FieldList{}, Results: fn.Type.Results})
	}
	return d
}

func endsWithSlice(params *ast.FieldList) bool {
	if params.NumFields() == 0 {
		return false
	}
	last := params.List[len(params.List)-1].Type
	array, isArray := last.(*ast.ArrayType)
	return is[*ast.Ellipsis](last) || isArray && array.Len == nil
}

// returnsFromLoop reports whether a function returns a result with no name from inside a range loop.
func returnsFromLoop(fn *ast.FuncDecl) (found bool) {
	isUnnamed := func(result *ast.Field) bool {
		return len(result.Names) == 0 || slices.ContainsFunc(result.Names, func(name *ast.Ident) bool { return name.Name == "_" })
	}
	if fn.Body == nil || fn.Type.Results == nil || !slices.ContainsFunc(fn.Type.Results.List, isUnnamed) {
		return false
	}
	ast.PreorderStack(fn.Body, nil, func(node ast.Node, around []ast.Node) bool {
		found = found || is[*ast.ReturnStmt](node) && slices.ContainsFunc(around, func(outer ast.Node) bool { return is[*ast.RangeStmt](outer) })
		return !found && !is[ast.Expr](node)
	})
	return found
}

func importsOf(file *ast.File) (list []Import) {
	for _, spec := range file.Imports {
		var found Import
		if found.Path, _ = strconv.Unquote(spec.Path.Value); spec.Name != nil {
			found.Name = spec.Name.Name
		}
		list = append(list, found)
	}
	return list
}

// maxDeclared is the most source that is kept of one value.
const maxDeclared = 512

// tooLong stands for a value of over maxDeclared bytes.
const tooLong = "_"

func sourceOf(e ast.Expr) string {
	if e == nil {
		return ""
	}
	text := types.ExprString(e)
	if len(text) > maxDeclared {
		return tooLong
	}
	for part := range ast.Preorder(e) {
		if literal, ok := part.(*ast.CompositeLit); ok && len(literal.Elts) > 0 { // which the text leaves out
			return tooLong
		}
	}
	return text
}

// variablesIn finds those that an expression names, and that are declared within a function.
func variablesIn(e ast.Expr, function ast.Node, line func(token.Pos) int) map[string]int {
	found := map[string]int{}
	for part := range ast.Preorder(e) {
		if name, ok := part.(*ast.Ident); ok && name.Obj != nil && name.Obj.Kind == ast.Var && function.Pos() <= name.Obj.Pos() && name.Obj.Pos() < e.Pos() {
			found[name.Name] = line(name.Obj.Pos())
		}
	}
	return found
}

// declarations takes the top-level declaration that has the group in it.
func declarations(group *ast.GenDecl, outermost ast.Node, line func(token.Pos) int) (list []Declaration) {
	var last *ast.ValueSpec // that has values, which those after it repeat
	for iota, spec := range group.Specs {
		switch spec := spec.(type) {
		case *ast.TypeSpec:
			d := Declaration{Kind: token.TYPE, Name: spec.Name.Name, From: line(spec.Pos())}
			if spec.Assign.IsValid() && spec.TypeParams == nil {
				d.Value = sourceOf(spec.Type)
			} else if base := withoutArguments(spec.Type); is[*ast.Ident](base) || is[*ast.SelectorExpr](base) {
				d.Type = sourceOf(base)
			}
			list = append(list, d)
		case *ast.ValueSpec:
			if len(spec.Values) > 0 {
				last = spec
			}
			for i, name := range spec.Names {
				if group.Tok == token.VAR && name.Name != "_" {
					list = append(list, Declaration{Kind: token.VAR, Name: name.Name})
				}
				if group.Tok == token.CONST && last != nil && i < len(last.Values) && name.Name != "_" {
					d := Declaration{Kind: token.CONST, Name: name.Name, Type: sourceOf(last.Type), Value: sourceOf(last.Values[i]), From: line(spec.End())}
					d.Measured = variablesIn(last.Values[i], outermost, line)
					if strings.Contains(d.Value, "iota") {
						d.Iota = iota
					}
					list = append(list, d)
				}
			}
		}
	}
	return list
}

// withoutArguments returns the name of a generic type, given one of its instances.
func withoutArguments(typ ast.Expr) ast.Expr {
	switch typ := ast.Unparen(typ).(type) {
	case *ast.IndexExpr:
		return typ.X
	case *ast.IndexListExpr:
		return typ.X
	default:
		return typ
	}
}

// getterOf recognises a method with no parameters that only returns one value, perhaps after
// some statements of the form "if condition { return value }".
func getterOf(d Declaration, fn *ast.FuncDecl) (_ Declaration, ok bool) {
	receiver := fn.Recv.List[0]
	isPointer := is[*ast.StarExpr](ast.Unparen(receiver.Type))
	d.Receiver = "_"
	if fn.Body == nil || len(fn.Body.List) == 0 || len(fn.Type.Results.List[0].Names) > 0 {
		return d, false
	}
	if len(receiver.Names) > 0 {
		d.Receiver = receiver.Names[0].Name
	}
	if params := fn.Type.Params.List; len(params) > 0 {
		if d.Parameter, d.Takes = "_", sourceOf(params[0].Type); len(params[0].Names) > 0 {
			d.Parameter = params[0].Names[0].Name
		}
	}
	if isPointer {
		d.Receiver = "*" + d.Receiver
	}
	isGeneric := func(node ast.Node) (found bool) {
		ast.Inspect(node, func(part ast.Node) bool {
			name, ok := part.(*ast.Ident)
			found = found || ok && slices.ContainsFunc(typeParameters(fn), func(parameter *ast.Ident) bool { return parameter.Name == name.Name })
			return !found
		})
		return found
	}
	if result := fn.Type.Results.List[0].Type; isGeneric(fn.Body) {
		return d, false
	} else if !isGeneric(result) {
		d.Type = sourceOf(result)
	} else if only, ok := fn.Body.List[0].(*ast.ReturnStmt); !ok || !is[*ast.Ident](result) || len(only.Results) != 1 || is[*ast.BasicLit](only.Results[0]) {
		return d, false // otherwise the value's own type serves
	}
	last := len(fn.Body.List) - 1
	for _, statement := range fn.Body.List[:last] {
		guard, ok := statement.(*ast.IfStmt)
		if !ok || guard.Init != nil || guard.Else != nil || len(guard.Body.List) != 1 {
			return d, false
		}
		d.Guards = append(d.Guards, plainSource(guard.Cond), returned(guard.Body.List[0]))
	}
	d.Value = returned(fn.Body.List[last])
	for _, text := range append(d.Guards, d.Value, d.Type) {
		if text == tooLong {
			return d, false
		}
	}
	return d, true
}

func returned(statement ast.Stmt) string {
	if statement, ok := statement.(*ast.ReturnStmt); ok && len(statement.Results) == 1 {
		return plainSource(statement.Results[0])
	}
	return tooLong
}

// plainSource is sourceOf for an expression whose calls may all be conversions or getters.
func plainSource(e ast.Expr) string {
	plain := true
	ast.Inspect(e, func(node ast.Node) bool {
		call, isCall := node.(*ast.CallExpr)
		plain = plain && !is[*ast.FuncLit](node) && (!isCall || len(call.Args) < 2)
		return plain
	})
	if !plain {
		return tooLong
	}
	return sourceOf(e)
}
