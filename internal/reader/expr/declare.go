package expr

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"strings"
)

// A File is what a source file says about names that the DWARF leaves out.
type File struct {
	// Package is its package's name, in what LocalNames returns.
	Package      string        `json:"p,omitempty"`
	Imports      []Import      `json:"i,omitempty"`
	Declarations []Declaration `json:"d,omitempty"`
	// Unverified says that the file was not read when the program was built. Its names are
	// believed, but not its values, which may have been edited since.
	Unverified bool `json:"-"`
}

// An Import has a Name if the file gives it one.
type Import struct {
	Name string `json:"n,omitempty"`
	Path string `json:"p"`
}

// A Declaration is a constant, a type or a getter. Its Type and Value are source text.
type Declaration struct {
	// Kind is token.CONST, VAR, TYPE, FUNC, or INTERFACE for a type parameter. A type has a Value if it is an alias.
	Kind token.Token `json:"k"`
	// Name is Type.Method for a method, which has a Value only if it is a getter.
	Name  string `json:"n"`
	Type  string `json:"t,omitempty"`
	Value string `json:"v,omitempty"`
	Iota  int    `json:"i,omitempty"`
	// From and To are the lines of its scope, if it is inside a function.
	From int `json:"f,omitempty"`
	To   int `json:"e,omitempty"`

	// Receiver is a getter's, and starts with * if it is a pointer. Guards are pairs of a
	// condition and what is returned if it holds, which come before the Value.
	Receiver string   `json:"r,omitempty"`
	Guards   []string `json:"g,omitempty"`
	// Parameter is that of an error's Is method. No other getter has one.
	Parameter string `json:"a,omitempty"`
}

// LocalNames returns a file's imports, and what it declares inside functions.
func LocalNames(files *token.FileSet, file *ast.File) *File {
	names := &File{Package: file.Name.Name, Imports: importsOf(file)}
	ast.Inspect(file, func(node ast.Node) bool {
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
				for _, d := range declarations(statement.Decl.(*ast.GenDecl), func(pos token.Pos) int { return files.Position(pos).Line }) {
					d.To = files.Position(node.End()).Line
					names.Declarations = append(names.Declarations, d)
				}
			}
		}
		return true
	})
	return names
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

// PackageNames returns a file's imports, and its top-level constants, variables, types and methods.
func PackageNames(file *ast.File) File {
	var names File
	for _, declaration := range file.Decls {
		switch declaration := declaration.(type) {
		case *ast.GenDecl:
			names.Declarations = append(names.Declarations, declarations(declaration, func(token.Pos) int { return 0 })...)
		case *ast.FuncDecl:
			if declaration.Recv.NumFields() != 1 || declaration.Type.Params.NumFields() != map[string]int{"Is": 1}[declaration.Name.Name] || declaration.Type.Results.NumFields() != 1 {
				continue
			}
			d, ok := getterOf(declaration)
			if !ok {
				d = Declaration{Kind: token.FUNC, Name: d.Name}
			}
			names.Declarations = append(names.Declarations, d)
		}
	}
	if len(names.Declarations) > 0 {
		names.Imports = importsOf(file)
	}
	return names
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
	if len(text) > maxDeclared || strings.Contains(text, "…") {
		return tooLong
	}
	return text
}

func declarations(group *ast.GenDecl, line func(token.Pos) int) (list []Declaration) {
	var last *ast.ValueSpec // that has values, which those after it repeat
	for iota, spec := range group.Specs {
		switch spec := spec.(type) {
		case *ast.TypeSpec:
			d := Declaration{Kind: token.TYPE, Name: spec.Name.Name, From: line(spec.Pos())}
			if spec.Assign.IsValid() && spec.TypeParams == nil {
				d.Value = sourceOf(spec.Type)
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

// getterOf recognises a method with no parameters that only returns one value, perhaps after
// some statements of the form "if condition { return value }".
func getterOf(fn *ast.FuncDecl) (d Declaration, ok bool) {
	receiver := fn.Recv.List[0]
	owner, isPointer := strings.CutPrefix(types.ExprString(receiver.Type), "*")
	owner, _, _ = strings.Cut(owner, "[")
	d = Declaration{Kind: token.FUNC, Name: owner + "." + fn.Name.Name, Receiver: "_"}
	if fn.Body == nil || len(fn.Body.List) == 0 || len(fn.Type.Results.List[0].Names) > 0 {
		return d, false
	}
	if len(receiver.Names) > 0 {
		d.Receiver = receiver.Names[0].Name
	}
	if params := fn.Type.Params.List; len(params) > 0 {
		if d.Parameter = "_"; len(params[0].Names) > 0 {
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
