package weave

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"lull.example/lull/internal/base/must"
)

// expectAlike builds a module with and without lull, and compares what the two programs print.
func expectAlike(t *testing.T, files map[string]string, flags ...string) {
	t.Helper()
	if err := differences(t, files, flags...); err != nil {
		t.Error(err)
	}
}

// differences returns those that expectAlike reports.
func differences(t *testing.T, files map[string]string, flags ...string) (found error) {
	t.Helper()
	dir, module := t.TempDir(), fstest.MapFS{}
	for name, text := range files {
		module[name] = &fstest.MapFile{Data: []byte(text)}
	}
	must.Succeed(t, os.CopyFS(dir, module))
	if out, err := exec.Command("go", append([]string{"build", "-C", dir, "-o", "plain"}, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	want := must.Get(exec.Command(filepath.Join(dir, "plain")).CombinedOutput())
	for _, mode := range [][]string{nil, {"--debug-main"}} {
		var said strings.Builder
		args := append(append([]string{"-C", dir, "-o", "woven"}, mode...), flags...)
		if err := Build(t.Context(), args, Stdio{Out: &said, Err: &said}); err != nil || said.Len() > 0 {
			t.Fatal(err, said.String())
		}
		if got, err := exec.Command(filepath.Join(dir, "woven")).CombinedOutput(); err != nil || string(got) != string(want) {
			found = errors.Join(found, fmt.Errorf("with %q it printed %q (%s), and the plain build %q", mode, got, fmt.Sprint(err), want))
		}
	}
	return found
}

// withEachGo runs a test with the usual toolchain, and with the oldest.
func withEachGo(t *testing.T, test func(*testing.T)) {
	t.Run("usual", test)
	t.Run("oldest", func(t *testing.T) {
		t.Setenv("GOTOOLCHAIN", "go1.25.5")
		if out, err := exec.Command("go", "-C", t.TempDir(), "version").CombinedOutput(); err != nil {
			t.Skipf("%v: %s", err, out)
		}
		test(t)
	})
}

// announcer is a function whose variables lull keeps.
const announcer = `
//go:noinline
func announce(name string) int {
	length := len(name)
	println(name)
	return length
}
`

func TestVariablesAreInitialisedInThePlainBuildsOrder(t *testing.T) {
	withEachGo(t, func(t *testing.T) {
		expectAlike(t, map[string]string{
			"go.mod": "module order\n\ngo 1.25\n",
			"a.go":   "package main\n\nimport \"os\"\n\nvar _ = announce(\"a1\")\nvar _, _ = os.Stderr.WriteString(\"a2\\n\")\nvar third = late + announce(\"a3\")\n",
			"b.go":   "package main\n\nimport \"os\"\n\nvar _ = announce(\"b1\")\nvar late, _ = os.Stderr.WriteString(\"b2\\n\")\n\nfunc main() { println(third) }\n" + announcer,
		})
	})
}

// None of these packages imports the runtime, which lull's edits need.
func TestPackagesAreInitialisedInThePlainBuildsOrder(t *testing.T) {
	withEachGo(t, func(t *testing.T) {
		expectAlike(t, map[string]string{
			"go.mod":  "module order\n\ngo 1.25\n",
			"main.go": "package main\n\nimport (\n_ \"order/a\"\n_ \"order/b\"\n_ \"order/c\"\n_ \"order/d\"\n)\n\nfunc main() {}\n",
			"a/a.go":  "package a\n\nvar _ = announce(\"a\")\n" + announcer,
			"b/b.go":  "package b\n\nfunc init() { println(\"b\") }\n",
			"c/c.go":  "package c\n\nimport \"order/z\"\n\nfunc init() { z.Announce(\"c\") }\n",
			"d/d.go":  "package d\n\nfunc init() { println(\"d\") }\n",
			"z/z.go":  "package z\n" + strings.ReplaceAll(announcer, "announce", "Announce"),
		})
	})
}

// loops prints whether its loops share their variables, and where it is. Its head takes two lines, as an edit may want a directive there.
const loops = `package main

import "runtime"

//go:noinline
func NAME(
	names ...string) {
	var later []func() int
	for i := 0; i < len(names); i++ {
		later = append(later, func() int { return i })
	}
	var picked []*string
	for _, name := range names {
		picked = append(picked, &name)
	}
	for i := range later {
		print(later[i](), *picked[i], " ")
	}
	_, file, line, _ := runtime.Caller(0)
	println(file, line)
}
`

func TestLoopsShareTheirVariablesAsInThePlainBuild(t *testing.T) {
	withEachGo(t, func(t *testing.T) {
		for language, flags := range map[string][]string{"go 1.17": nil, "go 1.21": {"-trimpath"}, "go 1.22": nil} {
			expectAlike(t, map[string]string{
				"go.mod":   "module loops\n\n" + language + "\n",
				"main.go":  "package main\n\nfunc main() { usual(\"a\", \"b\"); older(\"a\", \"b\"); newer(\"a\", \"b\") }\n",
				"usual.go": strings.ReplaceAll(loops, "NAME", "usual"),
				"older.go": "//go:build go1.21\n\n" + strings.ReplaceAll(loops, "NAME", "older"),
				"newer.go": "//go:build go1.22\n\n" + strings.ReplaceAll(loops, "NAME", "newer"),
			}, flags...)
		}
	})
}

// Go leaves open whether v is read before or after the call. The compiler reads it first if nothing takes its address.
const openOrder = `package main

type pair struct{ a, b int }

//go:noinline
func show(v any, _ int) { println(v.(pair).a) }

func main() {
	v := pair{1, 2}
	g := func() int { v.a = 9; return 0 }
	show(v, g())
}
`

func TestAnOpenOrderGivesOneOfTheResultsThatGoAllows(t *testing.T) {
	t.Parallel()
	either := strings.Replace(openOrder, "println(v.(pair).a)", "println(v == pair{1, 2} || v == pair{9, 2})", 1)
	expectAlike(t, map[string]string{"go.mod": "module operands\n\ngo 1.25\n", "main.go": either})
}

func TestACallInAStatementOfItsOwnSettlesTheOrder(t *testing.T) {
	t.Parallel()
	settled := strings.Replace(openOrder, "show(v, g())", "n := g()\n\tshow(v, n)", 1)
	expectAlike(t, map[string]string{"go.mod": "module operands\n\ngo 1.25\n", "main.go": settled})
}

func TestTheExternalLinkersFlagsStay(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
	expectAlike(t, map[string]string{
		"go.mod":  "module linked\n\ngo 1.25\n",
		"main.go": "package main\n\nimport \"C\"\n\nfunc main() { println(\"linked\") }\n",
	}, "-ldflags=-linkmode=external -extldflags -w")
}
