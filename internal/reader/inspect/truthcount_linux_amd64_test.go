package inspect

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/weave"
)

var (
	countPackages = flag.String("count.packages", "net/url,encoding/csv,compress/flate", "the standard packages whose lines are counted")
	countFlags    = flag.String("count.gcflags", "", "the compiler's flags for them")
	countFolder   = flag.String("count.folder", "", "a module with a program like testdata/stock, to count packages of that as lull build compiles them")
)

type fileLine struct {
	file string
	line int
}

// A counted line is one that begins one statement or function.
type counted struct {
	fileLine
	function string // the name of one that begins there
	owner    int    // the index of the function that it is in
	runs     int
}

// withCounters returns a file's text with a counter before each statement and function, which it adds to a list.
func withCounters(name, importPath string, list *[]counted) string {
	text, files := string(must.Get(os.ReadFile(name))), token.NewFileSet()
	file := must.Get(parser.ParseFile(files, name, text, 0))
	inserts, begun, owner := map[int]string{}, map[int]bool{}, len(*list)
	count := func(node ast.Node, at token.Pos, function, before string) bool {
		line := files.Position(node.Pos()).Line
		if begun[line] {
			return false
		}
		inserts[files.Position(at).Offset] += fmt.Sprintf("%sLullCounts[%d]++;", before, len(*list))
		begun[line], *list = true, append(*list, counted{fileLine{name, line}, function, owner, 0})
		return true
	}
	ast.PreorderStack(file, nil, func(node ast.Node, around []ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if owner = len(*list); node.Body == nil || node.Name.Name == "init" {
				return false
			}
			function := node.Name.Name
			if node.Recv != nil {
				function = strings.TrimPrefix(types.ExprString(node.Recv.List[0].Type), "*") + "." + function
			}
			count(node, node.Body.Lbrace+1, importPath+"."+function, "")
		case *ast.GenDecl:
			return false
		case *ast.BlockStmt, *ast.LabeledStmt, *ast.CaseClause, *ast.CommClause, *ast.EmptyStmt:
			_, isBlock := node.(*ast.BlockStmt)
			begun[files.Position(node.Pos()).Line] = begun[files.Position(node.Pos()).Line] || !isBlock
		case ast.Stmt:
			switch parent := around[len(around)-1].(type) {
			case *ast.IfStmt:
				if parent.Else == node && count(node, node.Pos(), "", "{") {
					inserts[files.Position(node.End()).Offset] += "}"
				}
			case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
				count(node, node.Pos(), "", "")
			}
		}
		return true
	})
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(inserts))) {
		text = text[:at] + inserts[at] + text[at:]
	}
	return text
}

// countLines runs the program in a folder with counters in the packages' source.
func countLines(t *testing.T, dir string) (list []counted) {
	out, replaced := t.TempDir(), map[string]string{}
	replace := func(name, text string) {
		replaced[name] = filepath.Join(out, fmt.Sprint(len(replaced), ".go"))
		must.Succeed(t, os.WriteFile(replaced[name], []byte(text), 0o600))
	}
	goroot := strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOROOT").Output())))
	run := func(args ...string) []string {
		// A toolchain that the go command fetched lies in the module cache, where it allows no overlay. The program needs no modules.
		cmd := exec.Command(filepath.Join(goroot, "bin", "go"), args...)
		cmd.Env = append(os.Environ(), "GOTOOLCHAIN=local", "GOMODCACHE="+filepath.Join(out, "modules"))
		cmd.Dir, cmd.Stdin, cmd.Stderr = dir, strings.NewReader("\n"), os.Stderr
		return strings.Fields(string(must.Get(cmd.Output())))
	}
	var imports, report string
	for i, name := range strings.Split(*countPackages, ",") {
		files := run("list", "-f", "{{range .GoFiles}}{{$.Dir}}/{{.}} {{end}}", name)
		for _, file := range files {
			replace(file, withCounters(file, name, &list))
		}
		replace(path.Join(path.Dir(files[0]), "counts.go"), fmt.Sprintf("package %s; var LullCounts [%d]int", path.Base(name), len(list)))
		imports += fmt.Sprintf("; import counted%d %q", i, name)
		report += fmt.Sprintf("for i, n := range counted%d.LullCounts { counts[i] += n };", i)
	}
	main := must.Get(filepath.Abs(filepath.Join(dir, "main.go")))
	replace(main, strings.NewReplacer("package main", "package main"+imports, `fmt.Println("ok")`,
		fmt.Sprintf("var counts [%d]int; %s for _, n := range counts { fmt.Println(n) }", len(list), report)).Replace(string(must.Get(os.ReadFile(main)))))
	overlay := filepath.Join(out, "overlay.json")
	must.Succeed(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	for i, runs := range run("run", "-overlay", overlay, "main.go") {
		list[i].runs = must.Get(strconv.Atoi(runs))
	}
	return list
}

// Every statement and function of some packages is armed, if its function runs, and its hits
// are compared with a counter that is written into its source for another build.
func TestArmedLinesMatchTheirCounters(t *testing.T) {
	t.Parallel()
	dir := cmp.Or(*countFolder, filepath.Join("testdata", "stock"))
	counts := countLines(t, dir)
	t.Run("source", func(t *testing.T) { compareCounts(t, dir, counts, true) })
	if *countFolder == "" {
		t.Run("none", func(t *testing.T) { compareCounts(t, dir, counts, false) })
	}
}

// sourceless is a process whose host has no source.
type sourceless struct{ target.Process }

func (sourceless) Source(target.SourceQuery) (string, error) { return "", os.ErrNotExist }

func compareCounts(t *testing.T, dir string, counts []counted, hasSource bool) {
	t.Parallel()
	var flags []string
	for name := range strings.SplitSeq(*countPackages, ",") {
		flags = append(flags, "-gcflags="+name+"="+*countFlags)
	}
	type armed struct {
		location string
		runs     int
	}
	const mostRuns = 2000
	var all []armed
	tally := map[string]int{}
	program := filepath.Join(t.TempDir(), "program")
	switch {
	case !hasSource:
		build := exec.Command("go", slices.Concat([]string{"build", "-C", dir, "-o", program, "-ldflags=-X=main.source=none"}, flags, []string{"main.go"})...)
		build.Stderr = os.Stderr
		must.Succeed(t, build.Run())
	case *countFolder == "":
		program = buildTruth(t, dir, flags...)
	default:
		must.Succeed(t, weave.Build(t.Context(), []string{"-C", dir, "-o", program}, weave.Stdio{Out: os.Stderr, Err: os.Stderr}))
		annotate(t, program)
	}
	x := startProgram(t, program, "", func(x *subject) {
		if !hasSource {
			x.Process = testBuild(x.file).Open(sourceless{x.file})
		}
		for _, want := range counts {
			if counts[want.owner].runs == 0 {
				continue
			}
			location, kind := fmt.Sprint(want.file, ":", want.line), "lines"
			if want.function != "" {
				location, kind = want.function, "functions"
			}
			found, err := x.Resolve(location, "")
			outcome := "exact"
			switch {
			case err != nil:
				outcome = "refused"
			case found.Note != "":
				outcome = "moved"
			case found.Ahead:
				outcome = "at a branch"
			}
			if want.runs > 0 {
				if tally[kind+" "+outcome]++; err != nil {
					t.Log("REFUSED", location, err)
				}
			}
			if err == nil && want.runs <= mostRuns {
				all = append(all, armed{location, want.runs})
				if err := x.traps.Arm(trap.Breakpoint{ID: uint32(len(all)), Places: found.Places, Mode: trap.Record}); err != nil {
					t.Error(location, err)
				}
			}
		}
	})
	x.send()
	hits := make([]int, len(all)+1)
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		hits[hit.Breakpoint]++
	}
	for i, want := range all {
		if hits[i+1] != want.runs {
			t.Errorf("%s has %d hits, and its counter %d", want.location, hits[i+1], want.runs)
		}
	}
	if t.Logf("%d armed; of those that ran: %v", len(all), tally); tally["lines refused"]*map[bool]int{true: 10, false: 2}[hasSource] > tally["lines exact"] {
		t.Error("too many lines are refused")
	}
}
