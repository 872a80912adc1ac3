package weave

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"slices"
	"strconv"
	"strings"
)

// A hook is one line of code, put in without moving any other line.
type hook struct {
	// in is a struct, a function, "Type.Method", or "Type.*" for any method.
	in string
	at locator
	// code may use $recv, the parameters $0, $1..., the first named $result,
	// and what its locator adds.
	code string
}

// A locator finds the places for a hook in a declaration.
type locator struct {
	what string
	find func(decl ast.Node) []place
}

type place struct {
	pos    token.Pos
	format string            // joins the code to its neighbours
	names  map[string]string // for the code's $ variables
}

var lastField = locator{"the fields", func(decl ast.Node) []place {
	if list := structFields(decl); len(list) > 0 {
		return []place{{pos: list[len(list)-1].End(), format: "; %s"}}
	}
	return nil
}}

func afterField(name string) locator {
	return locator{"the field " + name, func(decl ast.Node) []place {
		for _, field := range structFields(decl) {
			if len(field.Names) == 1 && field.Names[0].Name == name {
				return []place{{pos: field.End(), format: "; %s"}}
			}
		}
		return nil
	}}
}

func structFields(decl ast.Node) []*ast.Field {
	if spec, ok := decl.(*ast.TypeSpec); ok {
		if st, ok := spec.Type.(*ast.StructType); ok {
			return st.Fields.List
		}
	}
	return nil
}

var entry = locator{"the body", func(decl ast.Node) []place {
	if fn, ok := decl.(*ast.FuncDecl); ok && fn.Body != nil {
		return []place{{pos: fn.Body.Lbrace + 1, format: " %s;"}}
	}
	return nil
}}

// returns is before each return with values, which are $first and $last.
var returns = locator{"a return with values", func(decl ast.Node) (places []place) {
	statements(decl, func(stmt ast.Stmt) {
		if ret, ok := stmt.(*ast.ReturnStmt); ok && len(ret.Results) > 0 {
			places = append(places, place{pos: ret.Pos(), format: "%s; ", names: map[string]string{
				"first": types.ExprString(ret.Results[0]),
				"last":  types.ExprString(ret.Results[len(ret.Results)-1]),
			}})
		}
	})
	return places
}}

// before is ahead of the one statement that calls name, or makes a literal of that type.
func before(name string) locator {
	return beside(name, func(stmt ast.Stmt) place { return place{pos: stmt.Pos(), format: "%s; "} })
}

// after is behind that statement. The first thing that it assigns is $lhs.
func after(name string) locator {
	return beside(name, func(stmt ast.Stmt) place {
		p := place{pos: stmt.End(), format: "; %s"}
		if assign, ok := stmt.(*ast.AssignStmt); ok {
			p.names = map[string]string{"lhs": types.ExprString(assign.Lhs[0])}
		}
		return p
	})
}

func beside(name string, at func(ast.Stmt) place) locator {
	return locator{"exactly one statement that uses " + name, func(decl ast.Node) (places []place) {
		statements(decl, func(stmt ast.Stmt) {
			if uses(stmt, name) {
				places = append(places, at(stmt))
			}
		})
		if len(places) != 1 {
			return nil
		}
		return places
	}}
}

// statements visits each statement that can be given a neighbour, outside function literals.
func statements(decl ast.Node, visit func(ast.Stmt)) {
	ast.Inspect(decl, func(n ast.Node) bool {
		var list []ast.Stmt
		switch n := n.(type) {
		case *ast.FuncLit:
			return false
		case *ast.BlockStmt:
			list = n.List
		case *ast.CaseClause:
			list = n.Body
		case *ast.CommClause:
			list = n.Body
		case *ast.LabeledStmt:
			list = []ast.Stmt{n.Stmt}
		}
		for _, stmt := range list {
			visit(stmt)
		}
		return true
	})
}

// uses reports whether a simple statement calls name or has a literal of that type.
func uses(stmt ast.Stmt, name string) (found bool) {
	switch stmt.(type) {
	case *ast.AssignStmt, *ast.ExprStmt:
	default:
		return false
	}
	ast.Inspect(stmt, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncLit:
			return false
		case *ast.CallExpr:
			found = found || lastName(n.Fun) == name
		case *ast.CompositeLit:
			found = found || lastName(n.Type) == name
		}
		return true
	})
	return found
}

// lastName is T for T, *T and x.T.
func lastName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	case *ast.StarExpr:
		return lastName(e.X)
	}
	return ""
}

// A source is a file of the package, and the text to put into it.
type source struct {
	path  string
	text  []byte
	tree  *ast.File
	edits []edit
}

type edit struct {
	offset int
	text   string
}

// parseSource parses as much as it can. The toolchain may know newer syntax than
// lull does, and real mistakes are for the compiler to report.
func parseSource(path string, text []byte) *source {
	tree, _ := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution|parser.AllErrors)
	return &source{path: path, text: text, tree: tree}
}

func (s *source) offset(pos token.Pos) int { return int(pos - s.tree.FileStart) }

// declarations returns those that a hook's "in" names.
func (s *source) declarations(in string) (found []ast.Node) {
	for _, decl := range s.tree.Decls {
		switch decl := decl.(type) {
		case *ast.GenDecl:
			for _, spec := range decl.Specs {
				if spec, ok := spec.(*ast.TypeSpec); ok && spec.Name.Name == in {
					found = append(found, spec)
				}
			}
		case *ast.FuncDecl:
			prefix := ""
			if decl.Recv != nil && len(decl.Recv.List) == 1 {
				prefix = lastName(decl.Recv.List[0].Type) + "."
			}
			if in == prefix+decl.Name.Name || in == prefix+"*" {
				found = append(found, decl)
			}
		}
	}
	return found
}

// woven returns the file with its edits, still under its own name and line numbers.
func (s *source) woven() []byte {
	slices.SortStableFunc(s.edits, func(a, b edit) int { return cmp.Compare(a.offset, b.offset) })
	out := bytes.NewBufferString(lineDirective(s.path))
	from := 0
	for _, e := range s.edits {
		out.Write(s.text[from:e.offset])
		out.WriteString(e.text)
		from = e.offset
	}
	out.Write(s.text[from:])
	return out.Bytes()
}

func lineDirective(path string) string { return "//line " + path + ":1:1\n" }

// place adds the hook to the one declaration that has a place for it.
func (h hook) place(sources []*source) error {
	placed := 0
	for _, s := range sources {
		for _, decl := range s.declarations(h.in) {
			places := h.at.find(decl)
			for _, p := range places {
				code, err := h.expand(decl, p)
				if err != nil {
					return err
				}
				s.edits = append(s.edits, edit{s.offset(p.pos), fmt.Sprintf(p.format, code)})
			}
			placed += min(len(places), 1)
		}
	}
	if placed != 1 {
		return fmt.Errorf("cannot find %s in %s", h.at.what, h.in)
	}
	return nil
}

func (h hook) expand(decl ast.Node, p place) (string, error) {
	names := map[string]string{}
	if fn, ok := decl.(*ast.FuncDecl); ok {
		for i, name := range fieldNames(fn.Type.Params) {
			names[strconv.Itoa(i)] = name
		}
		for variable, fields := range map[string]*ast.FieldList{"recv": fn.Recv, "result": fn.Type.Results} {
			if list := fieldNames(fields); len(list) > 0 {
				names[variable] = list[0]
			}
		}
	}
	var errs []error
	code := os.Expand(h.code, func(variable string) string {
		name := cmp.Or(p.names[variable], names[variable])
		// An expression with a call in it cannot be evaluated a second time.
		if name == "" || name == "_" || strings.Contains(name, "(") {
			errs = append(errs, fmt.Errorf("%s has no name for the hook's $%s", h.in, variable))
		}
		return name
	})
	return code, errors.Join(errs...)
}

func fieldNames(fields *ast.FieldList) (names []string) {
	if fields == nil {
		return nil
	}
	for _, field := range fields.List {
		for _, name := range field.Names {
			names = append(names, name.Name)
		}
	}
	return names
}
