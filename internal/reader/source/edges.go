package source

import (
	"go/ast"
	"go/token"
	"path"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/goparse"
)

// Edges are what only a file's source shows about where a private step's certainty ends. Each list has lines.
type Edges struct {
	// IsKnown is false for a file that was not read, or that an earlier release digested.
	IsKnown bool `json:"k,omitempty"`
	// Loads have an atomic load, of which the compiler makes a plain one.
	Loads []int `json:"l,omitempty"`
	// LoadsAnywhere says that the file makes a value of a function that does such a load, which the compiler may call on any line.
	LoadsAnywhere bool `json:"a,omitempty"`
	// Addresses may turn a pointer into a number.
	Addresses []int `json:"p,omitempty"`
	// HasAllAddresses says that no other line can. Syntax cannot show that, so only `lull build` says so, from the types that it has checked.
	HasAllAddresses bool `json:"t,omitempty"`
	// Maps make a map, for which the compiler takes a random seed. It is empty if the file may itself call the runtime for that.
	Maps []int `json:"m,omitempty"`
}

// EdgesOf returns those of a file's text.
func EdgesOf(text string) Edges {
	files := token.NewFileSet()
	file, err := goparse.File(files, "", text, 0)
	if err != nil {
		return Edges{}
	}
	return findEdges(text, files, file)
}

func findEdges(text string, files *token.FileSet, file *ast.File) Edges {
	if strings.Contains(text, "\n//line ") || strings.Contains(text, "/*line ") { // then the build's lines are not the text's
		return Edges{}
	}
	e, isLoad, called := Edges{IsKnown: true}, loadsIn(file), map[ast.Node]bool{}
	add := func(lines *[]int, n ast.Node) {
		for line := files.Position(n.Pos()).Line; line <= files.Position(n.End()).Line; line++ {
			if !slices.Contains(*lines, line) {
				*lines = append(*lines, line)
			}
		}
	}
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			switch {
			case isLoad(n.Fun):
				called[n.Fun] = true
				add(&e.Loads, n)
			case isNamed(n.Fun, "uintptr"), isUnsafePointer(n.Fun):
				add(&e.Addresses, n)
			case isNamed(n.Fun, "make") && len(n.Args) > 0 && isMap(n.Args[0]):
				add(&e.Maps, n.Fun)
			}
		case *ast.CompositeLit:
			if isMap(n.Type) {
				add(&e.Maps, n.Type)
			}
		default:
			e.LoadsAnywhere = e.LoadsAnywhere || isLoad(n) && !called[n]
		}
		return true
	})
	if strings.Contains(text, "//go:linkname") {
		e.Maps = nil
	}
	return e
}

// loadsIn returns a test of whether a node of a file names a function such as atomic.LoadInt64.
func loadsIn(file *ast.File) func(ast.Node) bool {
	names := map[string]bool{}
	for _, spec := range file.Imports {
		if imported, _ := strconv.Unquote(spec.Path.Value); imported == "sync/atomic" || imported == "internal/runtime/atomic" {
			name := path.Base(imported)
			if spec.Name != nil {
				name = spec.Name.Name
			}
			names[name] = true
		}
	}
	return func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.Ident:
			return names["."] && strings.HasPrefix(n.Name, "Load")
		case *ast.SelectorExpr:
			from, ok := n.X.(*ast.Ident)
			return ok && names[from.Name] && strings.HasPrefix(n.Sel.Name, "Load")
		}
		return false
	}
}

// isNamed reports whether an expression is a name, or a pointer to the type of that name.
func isNamed(e ast.Expr, name string) bool {
	switch e := ast.Unparen(e).(type) {
	case *ast.StarExpr:
		return isNamed(e.X, name)
	case *ast.Ident:
		return e.Name == name
	}
	return false
}

// isUnsafePointer goes by the name alone, since the package may be imported under any.
func isUnsafePointer(e ast.Expr) bool {
	if selector, ok := ast.Unparen(e).(*ast.SelectorExpr); ok {
		return selector.Sel.Name == "Pointer" || selector.Sel.Name == "UnsafePointer"
	}
	return isNamed(e, "Pointer")
}

func isMap(typ ast.Expr) bool {
	_, ok := typ.(*ast.MapType)
	return ok
}
