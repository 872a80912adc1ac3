package truth

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/base/goparse"
)

// A Site is a statement, or the start of a function.
type Site struct {
	// File is the path in the module. Line is where the site begins, and Last where it ends or its block opens.
	File       string
	Line, Last int
	// Function is the name of the declaration that it is in, with no package or receiver.
	Function string
	// Kind is "func" for the start of a function or a literal, or else a statement's go/ast type, such as "IfStmt".
	// A loop is one step, however many turns it takes.
	Kind string
	// Alone says that no other site begins on the line.
	Alone bool
}

// Location is the site's line as a breakpoint names it, for a program that was written to a folder.
func (s Site) Location(dir string) string { return fmt.Sprint(path.Join(dir, s.File), ":", s.Line) }

// An instrumenter writes the twin of one file.
type instrumenter struct {
	files   *token.FileSet
	scope   *types.Scope // of the package
	name    string
	sites   *[]Site
	inserts map[int]string // by offset
}

// twin returns the program with a call of the recorder before each statement, on the same line.
func (p Program) twin() (Program, []Site, error) {
	twin, files, packages := Program{maps.Clone(p.Files)}, token.NewFileSet(), map[string][]*ast.File{}
	for _, name := range slices.Sorted(maps.Keys(p.Files)) {
		if path.Ext(name) == ".go" {
			file, err := goparse.File(files, name, p.Files[name], parser.SkipObjectResolution)
			if err != nil {
				return twin, nil, err
			}
			packages[path.Dir(name)] = append(packages[path.Dir(name)], file)
		}
	}
	var sites []Site
	for _, folder := range slices.Sorted(maps.Keys(packages)) {
		// Only the scopes are needed, and they come out right with no imports.
		checked, _ := (&types.Config{Error: func(error) {}}).Check(folder, files, packages[folder], nil)
		for _, file := range packages[folder] {
			x := instrumenter{files, checked.Scope(), files.File(file.Pos()).Name(), &sites, map[int]string{}}
			twin.Files[x.name] = x.instrument(file, p.Files[x.name])
		}
	}
	for i := range sites {
		shares := func(j int) bool {
			return j >= 0 && j < len(sites) && sites[j].File == sites[i].File && sites[j].Line == sites[i].Line
		}
		sites[i].Alone = !shares(i-1) && !shares(i+1)
	}
	return twin, sites, nil
}

func (x instrumenter) insert(at token.Pos, code string) {
	x.inserts[x.files.Position(at).Offset] += code
}

func (x instrumenter) instrument(file *ast.File, text string) string {
	x.insert(file.Name.End(), `; import truthRecorder "`+Module+`/recorder"`)
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		function := ""
		for _, outer := range append(around, node) {
			if decl, ok := outer.(*ast.FuncDecl); ok {
				function = decl.Name.Name
			}
		}
		switch node := node.(type) {
		case *ast.FuncDecl:
			x.enter(node, node.Body, function)
		case *ast.FuncLit:
			x.enter(node, node.Body, function)
		case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause, *ast.EmptyStmt:
		case ast.Stmt:
			x.statement(node, around[len(around)-1], function)
		}
		return true
	})
	var out strings.Builder
	from := 0
	for _, at := range slices.Sorted(maps.Keys(x.inserts)) {
		out.WriteString(text[from:at] + x.inserts[at])
		from = at
	}
	return out.String() + text[from:] + "\nvar _ truthRecorder.Call\n"
}

func (x instrumenter) enter(function ast.Node, body *ast.BlockStmt, name string) {
	if body != nil {
		site := x.site(function.Pos(), body.Lbrace, name, "func")
		x.insert(body.Lbrace+1, "truthCall := truthRecorder.Enter(); defer truthCall.Leave(); "+x.note("At", site, body.Lbrace+1))
	}
}

func (x instrumenter) statement(stmt ast.Stmt, parent ast.Node, function string) {
	switch parent := parent.(type) {
	case *ast.BlockStmt, *ast.CaseClause:
	case *ast.CommClause:
		if parent.Comm == stmt {
			return
		}
	case *ast.IfStmt:
		if parent.Else != stmt {
			return
		}
		x.insert(stmt.Pos(), "{")
		x.insert(stmt.End(), "}")
	default:
		return
	}
	last, method, inner := stmt.End(), "At", stmt
	if labelled, ok := stmt.(*ast.LabeledStmt); ok {
		inner = labelled.Stmt
	}
	before := stmt.Pos()
	switch inner.(type) {
	case *ast.ForStmt, *ast.RangeStmt, *ast.SwitchStmt, *ast.TypeSwitchStmt, *ast.SelectStmt, *ast.EmptyStmt: // these need their labels
	default: // a goto must come to the note too
		before = inner.Pos()
	}
	switch inner := inner.(type) {
	case *ast.IfStmt:
		last = inner.Body.Lbrace
	case *ast.ForStmt:
		last = inner.Body.Lbrace
	case *ast.RangeStmt:
		last, method = inner.Body.Lbrace, "Loop"
	case *ast.SwitchStmt:
		last = inner.Body.Lbrace
	case *ast.TypeSwitchStmt:
		last = inner.Body.Lbrace
	case *ast.SelectStmt:
		last = inner.Body.Lbrace
	}
	site := x.site(stmt.Pos(), last, function, strings.TrimPrefix(fmt.Sprintf("%T", stmt), "*ast."))
	x.insert(before, x.note(method, site, stmt.Pos()))
	if call, ok := stmt.(*ast.ExprStmt); ok && function == "main" && types.ExprString(call.X) == "fmt.Scanln()" {
		x.insert(stmt.End(), "; truthRecorder.Start()")
	}
}

func (x instrumenter) site(from, to token.Pos, function, kind string) int {
	line := func(at token.Pos) int { return x.files.PositionFor(at, false).Line }
	*x.sites = append(*x.sites, Site{File: x.name, Line: line(from), Last: line(to), Function: function, Kind: kind})
	return len(*x.sites) - 1
}

// note returns the call that passes the recorder the variables in scope at a place.
func (x instrumenter) note(method string, site int, at token.Pos) string {
	var names []string
	var pointers strings.Builder
	innermost := x.scope.Innermost(at)
	for scope := innermost; scope != nil; scope = scope.Parent() {
		for _, name := range scope.Names() {
			object := scope.Lookup(name)
			if _, meant := innermost.LookupParent(name, at); meant == object && x.pointerTo(object) != "" {
				names = append(names, name)
				pointers.WriteString(", " + x.pointerTo(object))
			}
		}
	}
	return fmt.Sprintf("truthCall.%s(%d, %q%s); ", method, site, strings.Join(names, " "), &pointers)
}

// pointerTo returns an expression, which is empty for a name that is not recorded.
func (x instrumenter) pointerTo(object types.Object) string {
	name := object.Name()
	_, isVariable := object.(*types.Var)
	switch isNoted := strings.HasPrefix(name, notedPrefix); {
	case isVariable && name != "_" && (isNoted || object.Parent() != x.scope):
		return "&" + name
	case isNoted:
		return "truthRecorder.Constant(" + name + ")"
	}
	return ""
}
