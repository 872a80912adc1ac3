package private

import (
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/memo"
)

// facts are what only a file's source shows about edges. Each map has lines.
type facts struct {
	isKnown bool
	// loads have an atomic load. LoadsAnywhere says that the file makes a value of a function that does one, which the compiler may call anywhere.
	loads         map[int]bool
	loadsAnywhere bool
	// addresses may turn a pointer into a number, which in a copy would be another.
	addresses map[int]bool
	// mapsMade may make a map, and call nothing of the runtime's by a linkname.
	mapsMade map[int]bool
}

// sourceFacts keeps those of the files that were found, by build and file.
type sourceFacts struct {
	memo.Cache[facts]
}

var errNoSource = errors.New("no host has the file as it was built")

func (g *guide) factsOf(file string) facts {
	if found, ok := g.files[file]; ok {
		return found
	}
	found, _ := g.sources.Get([2]string{string(g.parts.Memory.Identity().Build), file}, func() (facts, error) { // one that is not found is not known
		text, ok := g.parts.BuiltSource(file)
		if !ok {
			return facts{}, errNoSource
		}
		return findFacts(text), nil
	})
	g.files[file] = found
	return found
}

func findFacts(text string) facts {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "", text, parser.SkipObjectResolution)
	if err != nil || strings.Contains(text, "\n//line ") || strings.Contains(text, "/*line ") { // then the build's lines are not the text's
		return facts{}
	}
	f := facts{isKnown: true, loads: map[int]bool{}, addresses: map[int]bool{}, mapsMade: map[int]bool{}}
	atomics, isUnsafe := map[string]bool{}, false
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value) // it has been parsed
		if isUnsafe = isUnsafe || imported == "unsafe"; imported == "sync/atomic" || imported == "internal/runtime/atomic" {
			name := path.Base(imported)
			if spec.Name != nil {
				name = spec.Name.Name
			}
			atomics[name] = true
		}
	}
	isLoad := func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.Ident:
			return atomics["."] && strings.HasPrefix(n.Name, "Load")
		case *ast.SelectorExpr:
			from, ok := n.X.(*ast.Ident)
			return ok && atomics[from.Name] && strings.HasPrefix(n.Sel.Name, "Load")
		}
		return false
	}
	mark := func(lines map[int]bool, n ast.Node) {
		for line := files.Position(n.Pos()).Line; line <= files.Position(n.End()).Line; line++ {
			lines[line] = true
		}
	}
	called := map[ast.Node]bool{}
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			name, _ := ast.Unparen(n.Fun).(*ast.Ident)
			switch {
			case isLoad(n.Fun):
				called[n.Fun] = true
				mark(f.loads, n)
			case name != nil && name.Name == "uintptr" && isUnsafe:
				mark(f.addresses, n)
			case name != nil && name.Name == "make":
				mark(f.mapsMade, n)
			}
		case *ast.CompositeLit:
			mark(f.mapsMade, n)
		default:
			f.loadsAnywhere = f.loadsAnywhere || isLoad(n) && !called[n]
		}
		return true
	})
	if strings.Contains(text, "//go:linkname") {
		clear(f.mapsMade)
	}
	return f
}
