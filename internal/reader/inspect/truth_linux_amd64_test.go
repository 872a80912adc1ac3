package inspect

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/go-delve/delve/pkg/proc"
	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/reader/values"
)

var (
	truthSeed      = flag.Uint64("truth.seed", 1, "the seed of the random program")
	truthAnnotate  = flag.Bool("truth.annotate", true, "annotate the programs, as lull build does")
	truthFunctions = flag.Int("truth.functions", 25, "the functions in the random program")
)

// A writer writes random functions that assign, branch, loop and call.
type writer struct {
	*rand.Rand
	lines []string
	names int
	wide  bool // it also writes what wideStatement does
}

type inScope map[string][]string // by type

func (w *writer) line(format string, args ...any) {
	w.lines = append(w.lines, strings.Split(fmt.Sprintf(format, args...), "\n")...)
}

func (w *writer) pick(choices []string) string { return choices[w.IntN(len(choices))] }

func (w *writer) value(typ string, vars inScope) string {
	n, s, p := w.pick(vars["int"]), w.pick(vars["string"]), w.pick(vars["item"])
	return w.pick(map[string][]string{
		"int":    {"number(" + n + ")", "number(len(" + s + "))", n + "*3 + " + w.pick(vars["int"]), p + ".count + 1", "inlined(" + n + ")", fmt.Sprint(w.IntN(99))},
		"string": {"word(" + n + ")", s + ` + "x"`, s + "[:len(" + s + ")/2]", `"constant"`},
		"item":   {"makeItem(" + n + ")", "item{" + n + " > 5, " + n + " + 7}"},
	}[typ])
}

func (w *writer) block(outer inScope, depth, length int) {
	vars := inScope{}
	for typ, names := range outer {
		vars[typ] = slices.Clone(names)
	}
	for range length {
		typ := w.pick([]string{"int", "int", "string", "item"})
		if w.wide && w.IntN(5) < 2 {
			w.wideStatement(vars, typ, depth)
			continue
		}
		switch kind := w.IntN(12); {
		case kind < 3:
			w.names++
			name := fmt.Sprint("v", w.names)
			w.line("%s := %s", name, w.value(typ, vars))
			w.line("_ = %s", name)
			vars[typ] = append(vars[typ], name)
		case kind < 5:
			w.line("%s = %s", w.pick(vars[typ]), w.value(typ, vars))
		case kind < 7:
			w.line("use(%s)", w.pick(vars[typ]))
		case kind < 10 || depth == 0:
			w.line("probe()")
		case kind == 10:
			w.line("if number(%s)%%2 == 0 {", w.pick(vars["int"]))
			w.block(vars, depth-1, 4)
			w.line("}")
		default:
			w.line("for range number(0) {")
			w.block(vars, depth-1, 4)
			w.line("}")
		}
	}
}

// wideStatement writes copies, counters, jumps and the other forms of assignment.
func (w *writer) wideStatement(vars inScope, typ string, depth int) {
	v, other, n := w.pick(vars[typ]), w.pick(vars[typ]), w.pick(vars["int"])
	w.names++
	name := fmt.Sprint("v", w.names)
	simple := []string{
		v + " = " + other, v + ", " + other + " = " + other + ", " + v, n + "++", n + " -= " + w.pick(vars["int"]),
		n + " = larger(" + n + ", " + w.pick(vars["int"]) + ")", n + ", " + w.pick(vars["string"]) + " = pair(" + n + ")",
		w.pick(vars["item"]) + ".count = " + w.value("int", vars), "use(&" + w.pick(vars["item"]) + ".flag)",
	}
	nest := func(format string, args ...any) {
		w.line(format, args...)
		w.block(vars, depth-1, 3)
	}
	switch kind := w.IntN(16); {
	case kind < 2:
		w.line("%s := %s", name, other)
		w.line("_ = %s", name)
		vars[typ] = append(vars[typ], name)
	case kind < 4:
		w.line("if %s%%3 == 1 {", n)
		w.line("%s = %s", v, w.pick([]string{other, w.value(typ, vars)}))
		w.line("}")
	case kind < 10 || depth == 0:
		w.line("%s", w.pick(simple))
	case kind == 10:
		nest("if %s = number(%s); %[1]s%%2 == 0 {", n, w.pick(vars["int"]))
		nest("} else {")
		w.line("}")
	case kind == 11:
		nest("switch %s %% 3 {\ncase 0:", n)
		nest("case 1:")
		w.line("}")
	case kind == 12:
		nest("for %s := range turns {\n_ = %[1]s", name)
		w.line("}")
	default:
		nest(w.pick([]string{"for %s := 0; %[1]s < turns; %[1]s++ {", "for %s := 2; %[1]s > turns-3; %[1]s-- {"}), name)
		if w.IntN(2) == 0 {
			nest("if (%s+%s)%%3 == 0 {\n%s\n}", name, n, w.pick([]string{"break", "continue"}))
		}
		w.line("}")
	}
}

const randomPrelude = `package main
import ("fmt"; "strconv")
type item struct { flag bool; count int }
var turns = 3
func inlined(n int) int { return n ^ 21 }
func larger(a, b int) int { if a > b { return a }; return number(b) }
//go:noinline
func pair(n int) (int, string) { return n%50 + 3, word(n) }
//go:noinline
func number(n int) int { return n*7%1000 + 2 }
//go:noinline
func word(n int) string { return "w" + strconv.Itoa(n) }
//go:noinline
func makeItem(n int) item { return item{n%2 == 0, n + 1} }
//go:noinline
func use[T any](T) {}
//go:noinline
func probe() {}
func main() {
fmt.Scanln()
for i, f := range functions { f(i+1, 100+i, word(i), makeItem(i)) }
fmt.Println("ok")
}`

func randomProgram(seed uint64, functions int, wide bool) []string {
	w := &writer{wide: wide, Rand: rand.New(rand.NewPCG(seed, 0)), lines: strings.Split(randomPrelude, "\n")}
	var names []string
	for i := range functions {
		names = append(names, fmt.Sprint("f", i))
		w.line("func f%d(a, b int, s string, p item) {", i)
		w.block(inScope{"int": {"a", "b"}, "string": {"s"}, "item": {"p"}}, 2, 20)
		w.line("}")
	}
	w.line("var functions = []func(int, int, string, item){%s}", strings.Join(names, ", "))
	return w.lines
}

// A reading is the variables that a function has at a probe, by expression.
type reading struct {
	function    string
	line        int
	lull, delve map[string]string
}

func buildTruth(t *testing.T, dir string, flags ...string) string {
	program := filepath.Join(t.TempDir(), "program")
	build := exec.Command("go", slices.Concat([]string{"build", "-o", program}, flags, []string{"main.go"})...)
	build.Dir, build.Stderr = dir, os.Stderr
	must.Succeed(t, build.Run())
	if *truthAnnotate {
		annotate(t, program)
	}
	return program
}

// probeAll reads each function just before each probe, and again from inside it.
func probeAll(t *testing.T, dir string, lines []string, flags string) (readings []reading) {
	var program string
	if flags == woven {
		program = buildWoven(t, dir)
	} else {
		program = buildTruth(t, dir, "-gcflags="+flags)
	}
	must.Succeed(t, os.Rename(dir, dir+"-hidden")) // as on a host that has no source
	defer func() { must.Succeed(t, os.Rename(dir+"-hidden", dir)) }()
	x := startProgram(t, program, "")
	x.arm(trap.Stop, "main.probe", "")
	codeless := map[int]bool{} // as a line may be if it can never run
	for i, line := range lines {
		location := fmt.Sprint("main.go:", i+1)
		if line != "probe()" {
			continue
		}
		if _, err := x.Resolve(location, ""); err != nil && strings.Contains(err.Error(), location+" has no code") {
			codeless[i+1] = true
		} else {
			x.arm(trap.Stop, location, "")
		}
	}
	x.send()
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		frames := must.Get(x.AtHit(hit, api.Detail{})).Frames
		frame := frames[slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function != "main.probe" })]
		if codeless[frame.Line] {
			t.Errorf("line %d runs, and was said to have no code", frame.Line)
		}
		r := reading{frame.Function, frame.Line, map[string]string{}, map[string]string{}}
		must.Succeed(t, x.inScope(frame.Place, func(s *scope) error {
			flatten(s.locals(localsChildren), r.lull)
			return s.still.withDelve(func(d *delveTarget, t *thread) error {
				frames := must.Get(proc.ThreadStacktrace(d.target, t, frame.Place.Depth))
				scope := proc.FrameToScope(d.target, d.memory, nil, 0, frames[frame.Place.Depth])
				for _, list := range []func(proc.LoadConfig) ([]*proc.Variable, error){scope.FunctionArguments, scope.LocalVariables} {
					for _, v := range must.Get(list(proc.LoadConfig{MaxVariableRecurse: 1, MaxStringLen: 200, MaxArrayValues: 16, MaxStructFields: 64})) {
						flattenDelve(delve.ConvertVar(v), v.Name, r.delve)
					}
				}
				return nil
			})
		}))
		readings = append(readings, r)
		x.release(hit)
	}
	return readings
}

// annotate leaves a copy that another process wrote. A child of a parallel test may hold the original open, so that it cannot be run.
func annotate(t testing.TB, program string) {
	must.Succeed(t, source.Annotate(program))
	must.Succeed(t, exec.Command("cp", program, program+".copy").Run())
	must.Succeed(t, os.Rename(program+".copy", program))
}

func flattenDelve(v *delve.Variable, source string, into map[string]string) {
	switch {
	case v.Unreadable != "":
	case len(v.Children) == 0:
		into[source] = v.SinglelineString()
	case v.Kind == reflect.Struct:
		for _, field := range v.Children {
			flattenDelve(&field, source+"."+field.Name, into)
		}
	case v.Kind == reflect.Slice || v.Kind == reflect.Array:
		for i, elem := range v.Children {
			flattenDelve(&elem, fmt.Sprintf("%s[%d]", source, i), into)
		}
	}
}

func flatten(list []api.Variable, into map[string]string) {
	for _, v := range list {
		if flatten(v.Children, into); !v.Unavailable && !v.Nested {
			into[v.Expr] = v.Value
		}
	}
}

// The unoptimised build of a random program says what each variable truly is.
// Delve's own reading of the optimised build is the control.
func TestOptimisedValuesMatchTheUnoptimisedBuild(t *testing.T) {
	t.Parallel()
	t.Run("narrow", func(t *testing.T) { compareBuilds(t, optimised, randomProgram(*truthSeed, *truthFunctions, false)) })
	t.Run("kept", func(t *testing.T) { compareBuilds(t, woven, randomProgram(*truthSeed, *truthFunctions, true)) })
	t.Run("wide", func(t *testing.T) { compareBuilds(t, optimised, randomProgram(*truthSeed, *truthFunctions, true)) })
}

// Each of these functions once showed a wrong value.
func TestValuesThatWereOnceWrong(t *testing.T) {
	t.Parallel()
	const reused, reloaded = 22, 42 // a dropped literal's name passes to a string; an operand is named by a later copy
	t.Run("reused", func(t *testing.T) { compareBuilds(t, optimised, randomProgram(reused, 1, true)) })
	t.Run("reloaded", func(t *testing.T) { compareBuilds(t, optimised, randomProgram(reloaded, 8, true)) })
}

func compareBuilds(t *testing.T, how string, lines []string) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(strings.Join(lines, "\n")), 0o600))
	truth, got := probeAll(t, dir, lines, "-N -l"), probeAll(t, dir, lines, how)
	t.Cleanup(func() {
		if t.Failed() {
			must.Succeed(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "main.go"), []byte(strings.Join(lines, "\n")), 0o600))
		}
	})
	equal(t, "hits", len(got), len(truth))
	var lull, delve score
	for i, want := range truth {
		if i >= len(got) || got[i].line != want.line {
			t.Fatalf("hit %d is not on line %d: %v", i, want.line, got[min(i, len(got)-1)].line)
		}
		for expr, value := range want.delve {
			equal(t, "unoptimised "+expr, want.lull[expr], value)
			if delve.add(got[i].delve, expr, value); lull.add(got[i].lull, expr, value) {
				t.Errorf("line %d: %s is %s, want %s", want.line, expr, got[i].lull[expr], value)
			}
		}
	}
	t.Logf("lull: %+v; Delve: %+v", lull, delve)
	if how == woven && lull.unavailable > lull.right/4 || how != woven && delve.wrong == 0 || lull.right < delve.right*2/3 {
		t.Fail()
	}
}

type score struct{ right, wrong, unavailable int }

func (s *score) add(shown map[string]string, expr, want string) (wrong bool) {
	switch value, ok := shown[expr]; {
	case !ok:
		s.unavailable++
	case value == want:
		s.right++
	default:
		s.wrong++
		return true
	}
	return false
}

func TestWithNoSourceOnlyWhatIsProvenIsShown(t *testing.T) {
	t.Parallel()
	x := start(t, trimmed) // and not annotated
	top := x.frames(x.stopAt(mark("values"), "values", 42))[0]
	equal(t, "in a stack", variable(top.Locals, "ratio").Value, values.Unavailable(errOptimised))
	_, err := x.Eval(top.Place, "ratio * 2", api.Page{})
	wantError(t, err, "ratio is optimised away")
	equal(t, "a global", x.eval(top, "main.limit").Value, "7")
	_, err = x.Eval(top.Place, "limit", api.Page{})
	wantError(t, err, "may be a constant of this function", "write main.limit")
	_, err = x.Set(top.Place, "ratio", "1")
	wantError(t, err, "optimised away")

	x = start(t, trimmed)
	top = x.frames(x.stopAt("main.values", "values", 42))[0]
	equal(t, "an argument, on entry", variable(top.Locals, "n").Value, "42")
}
