package weave

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/goparse"
)

// A hook is one line of code, put in without moving any other line.
type hook struct {
	// in is a struct, a function, "Type.Method", "Type.*" for any method, "*.Method" for any type's, or "*" for any function.
	in string
	at locator
	// code may use $recv, the parameters $0, $1..., the first named $result,
	// and what its locator adds.
	code string
}

// A source is a file of the package, and the text to put into it.
type source struct {
	path  string
	text  []byte
	tree  *ast.File
	edits []edit
}

type edit struct {
	offset, skip int
	text         string
}

// parseSource parses as much as it can. The toolchain may know newer syntax than
// lull does, and real mistakes are for the compiler to report.
func parseSource(path string, text []byte) *source {
	tree, _ := goparse.File(token.NewFileSet(), path, text, parser.SkipObjectResolution)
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
			if in == prefix+decl.Name.Name || in == prefix+"*" || in == "*."+decl.Name.Name {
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
		from = e.offset + e.skip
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
				s.edits = append(s.edits, edit{s.offset(p.pos), p.skip, fmt.Sprintf(p.format, code)})
			}
			if len(places) > 0 && (placed == 0 || !places[0].shared) {
				placed++
			}
		}
	}
	if placed != 1 && h.at.what != "" {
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
