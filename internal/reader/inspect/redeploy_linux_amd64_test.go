package inspect

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/target"
)

const firstRelease = `package main

//go:noinline
func step(name string) error { println(name); return nil }

func quote() error {
	if err := step("weigh"); err != nil {
		return step("undo") // weighed
	}
	if err := step("route"); err != nil {
		return step("undo") // routed
	}
	step("taxes") // taxes
	step("price") // price
	return nil
}

func main() { quote() }
`

func lineMarked(text, name string) int {
	return 1 + slices.IndexFunc(strings.Split(text, "\n"), func(line string) bool { return strings.HasSuffix(line, "// "+name) })
}

// release builds a module of one file. Unless it is annotated, it is a plain build on a host that lacks its source.
func release(t *testing.T, module, text string, annotated bool) *Process {
	dir := filepath.Join(t.TempDir(), filepath.Base(module))
	must.Succeed(t, errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(dir+"/main.go", []byte(text), 0o600), os.WriteFile(dir+"/go.mod", []byte("module "+module), 0o600)))
	build := exec.Command("go", "build", "-buildvcs=false", "-o", "program")
	build.Dir, build.Stderr = dir, os.Stderr
	must.Succeed(t, build.Run())
	if annotated {
		annotate(t, dir+"/program")
	}
	return must.Get(NewCache(math.MaxInt64).Open(must.Get(os.Open(dir + "/program")))).Unloaded(func(target.SourceQuery) (string, error) { return "", os.ErrNotExist })
}

func TestBreakpointFollowsItsStatementOrDoesNotBind(t *testing.T) {
	t.Parallel()
	const taxes, price = "\tstep(\"taxes\") // taxes\n", "\tstep(\"price\") // price\n"
	for _, annotated := range []bool{true, false} {
		first := release(t, "shop", firstRelease, annotated)
		for _, c := range []struct {
			name, old, new string
			lost           []string // with source
			sameCode       bool
		}{
			{"comments above", "package main\n", "package main\n// one\n// two\n", nil, true},
			{"a statement before", "func quote() error {\n", "func quote() error {\n\tstep(\"first\")\n", nil, false},
			{"swapped", taxes + price, price + taxes, nil, false},
			{"rewritten", `step("price")`, `step("cost")`, []string{"price"}, false},
			{"one twin removed", "\tif err := step(\"weigh\"); err != nil {\n\t\treturn step(\"undo\") // weighed\n\t}\n", "", []string{"weighed"}, false},
		} {
			t.Run(fmt.Sprint(c.name, " ", annotated), func(t *testing.T) {
				t.Parallel()
				text := strings.Replace(firstRelease, c.old, c.new, 1)
				second := release(t, "shop", text, annotated)
				for _, name := range []string{"weighed", "routed", "taxes", "price"} {
					spec := api.BreakpointSpec{Group: "shop", Location: fmt.Sprint("main.go:", lineMarked(firstRelease, name))}
					agreed := must.Get(source.Agree(spec, must.Get(first.Resolve(source.Pinned(spec, ""), "")).Statement))
					equal(t, "in the first build", must.Get(first.Resolve(source.Pinned(spec, agreed), "")).Line, lineMarked(firstRelease, name))
					if found, err := second.Resolve(source.Pinned(spec, agreed), ""); slices.Contains(c.lost, name) || !annotated && !c.sameCode {
						wantError(t, err, "set it again")
					} else if err != nil || found.Line != lineMarked(text, name) || (found.Note != "") != (found.Line != lineMarked(firstRelease, name)) {
						t.Errorf("%s: got %+v, %v, want line %d", name, found, err, lineMarked(text, name))
					}
				}
			})
		}
	}
}

func TestFullPathMeansOneServicesFile(t *testing.T) {
	t.Parallel()
	builds := []*Process{release(t, "example.test/cart", firstRelease, true), release(t, "example.test/checkout", firstRelease, true)}
	for _, c := range []struct{ path, inModule, want string }{
		{"main.go", "", "[true true]"},
		{"/elsewhere/checkout/main.go", "", "[false true]"},
		{`C:\elsewhere\cart\main.go`, "", "[true false]"},
		{"/home/dev/src/main.go", "example.test/checkout/main.go", "[false true]"},
		{"/home/kim/cart/main.go", "example.test/billing/main.go", "[false false]"},
		{"/home/dev/src/main.go", "", "ambiguous"},
	} {
		spec := api.BreakpointSpec{Group: api.AnyGroup, Location: fmt.Sprint(c.path, ":", lineMarked(firstRelease, "price")), InModule: c.inModule}
		var statements []string
		for _, build := range builds {
			if found, err := build.Resolve(source.Pinned(spec, ""), ""); err == nil {
				statements = append(statements, found.Statement)
			}
		}
		agreed, err := source.Agree(spec, statements...)
		if err != nil {
			wantError(t, err, c.want)
			continue
		}
		var armed []bool
		for _, build := range builds {
			_, err := build.Resolve(source.Pinned(spec, agreed), "")
			armed = append(armed, !errors.As(err, new(*source.NotFoundError)))
		}
		equal(t, "armed by "+c.path, fmt.Sprint(armed), c.want)
	}
}

func TestFileOfALineCommentTakesBreakpoints(t *testing.T) {
	t.Parallel()
	build := release(t, "pages", "package main\nfunc main() {\n//line views/page.html.tmpl:7\n\tprintln(1)\n//line grammar:2\n\tprintln(2)\n"+
		"\tif wide {\n//line grammar:5\n\t\tprintln(3)\n\t} else {\n//line grammar:5\n\t\tprint(\"4\")\n\t}\n}\nvar wide bool\n", true)
	equal(t, "the places of a line that is written out twice", len(must.Get(build.Resolve("grammar:5", "")).Places), 2)
	for location, line := range map[string]int{"page.html.tmpl:7": 7, "views/page.html.tmpl:7": 7, "/home/kim/pages/views/page.html.tmpl:7": 7, "grammar:2": 2} {
		if found, err := build.Resolve(location, ""); err != nil || found.Line != line || found.Function != "main.main" {
			t.Errorf("%s: got %+v, %v", location, found, err)
		}
	}
}

func TestChangedSourceDoesNotFitItsBuild(t *testing.T) {
	t.Parallel()
	for _, annotated := range []bool{true, false} {
		marks := must.Get(release(t, "shop", firstRelease, annotated).Source(api.SourceRequest{File: "main.go", MarksOnly: true})).Marks
		equal(t, "the same", marks.Fit(firstRelease), true)
		equal(t, "with Windows' line ends", marks.Fit(strings.ReplaceAll(firstRelease, "\n", "\r\n")), true)
		equal(t, "a line more", marks.Fit("\n"+firstRelease), false)
		equal(t, "a line fewer", marks.Fit(strings.Replace(firstRelease, "\tstep(\"taxes\") // taxes\n", "", 1)), false)
		equal(t, "a word changed", marks.Fit(strings.Replace(firstRelease, "weigh", "scale", 1)), !annotated)
	}
}

func TestDependencysFileNeedsNoVersion(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		wait := must.Get(x.Resolve("errgroup.(*Group).Go", ""))
		for _, path := range []string{"golang.org/x/sync/errgroup/errgroup.go", "sync/errgroup/errgroup.go"} {
			equal(t, path, must.Get(x.Resolve(fmt.Sprint(path, ":", wait.Line), "")).File, wait.File)
		}
	}, optimised, trimmed)
}

func TestEachProgramOfAGroupHasItsOwnStatement(t *testing.T) {
	t.Parallel()
	const launcherText = "package main\n\nfunc main() {\n" + "\tprintln(1)\n\tprintln(2)\n\tprintln(3)\n\tprintln(4)\n\tprintln(5)\n" +
		"\tprintln(6)\n\tprintln(7)\n\tprintln(8)\n\tprintln(9)\n\tprintln(10)\n\tprintln(11)\n}\n"
	moved := strings.Replace(firstRelease, "package main\n", "package main\n// one\n", 1)
	launcher, service := release(t, "launcher", launcherText, true), release(t, "shop", firstRelease, true)
	line := lineMarked(firstRelease, "taxes")
	spec := api.BreakpointSpec{Group: "shop", Location: fmt.Sprint("main.go:", line)}
	place := func(p *Process, agreed string) *Location { return must.Get(p.Resolve(source.Pinned(spec, agreed), "")) }

	first := must.Get(source.Agree(spec, place(launcher, "").Statement))
	equal(t, "a service that starts after the breakpoint is set", place(service, first).Line, line)
	for _, agreed := range []string{
		must.Get(source.Agree(spec, first, place(service, first).Statement)),
		must.Get(source.Agree(spec, place(launcher, "").Statement, place(service, "").Statement)),
	} {
		equal(t, "the launcher", place(launcher, agreed).Line, line)
		equal(t, "the service", place(service, agreed).Line, line)
		equal(t, "its next build", place(release(t, "shop", moved, true), agreed).Line, line+1)
		equal(t, "that under a new name", place(release(t, "store", moved, true), agreed).Line, line+1)
	}
}

func TestBuildsThatDifferOnALineAreBothArmedByANewBreakpoint(t *testing.T) {
	t.Parallel()
	for _, annotated := range []bool{true, false} {
		with := func(statement string) *Process {
			return release(t, "shop", strings.Replace(firstRelease, `step("price")`, statement, 1), annotated)
		}
		running, later := []*Process{with(`step("price")`), with(`step("cost")`)}, with(`step("discount")`)
		line := lineMarked(firstRelease, "price")
		spec := api.BreakpointSpec{Group: "shop", Location: fmt.Sprint("main.go:", line)}
		statementOf := func(build *Process) string { return must.Get(build.Resolve(source.Pinned(spec, ""), "")).Statement }
		agreed := must.Get(source.Agree(spec, statementOf(running[0]), statementOf(running[1])))
		for i, build := range running {
			found, err := build.Resolve(source.Pinned(spec, agreed), "")
			must.Succeed(t, err)
			equal(t, "the line", found.Line, line)
			equal(t, "whether it says that builds differ", strings.Contains(found.Note, "differ"), i > 0)
			equal(t, "the meaning after a new member's plan", must.Get(source.Agree(spec, agreed, found.Statement)), agreed)
		}
		_, err := later.Resolve(source.Pinned(spec, agreed), "")
		wantError(t, err, "set it again")
	}
}
