package inspect

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/must"
	"lull.example/lull/internal/trap"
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
}

type variables map[string][]string // by type

func (w *writer) line(format string, args ...any) {
	w.lines = append(w.lines, fmt.Sprintf(format, args...))
}

func (w *writer) pick(choices []string) string { return choices[w.IntN(len(choices))] }

func (w *writer) value(typ string, vars variables) string {
	n, s, p := w.pick(vars["int"]), w.pick(vars["string"]), w.pick(vars["item"])
	return w.pick(map[string][]string{
		"int":    {"number(" + n + ")", "number(len(" + s + "))", n + "*3 + " + w.pick(vars["int"]), p + ".count + 1", "inlined(" + n + ")", fmt.Sprint(w.IntN(99))},
		"string": {"word(" + n + ")", s + ` + "x"`, s + "[:len(" + s + ")/2]", `"constant"`},
		"item":   {"makeItem(" + n + ")", "item{" + n + " > 5, " + n + " + 7}"},
	}[typ])
}

func (w *writer) block(outer variables, depth, length int) {
	vars := variables{}
	for typ, names := range outer {
		vars[typ] = slices.Clone(names)
	}
	for range length {
		typ := w.pick([]string{"int", "int", "string", "item"})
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

const randomPrelude = `package main
import ("fmt"; "strconv")
type item struct { flag bool; count int }
func inlined(n int) int { return n ^ 21 }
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

func randomProgram(seed uint64, functions int) []string {
	w := &writer{Rand: rand.New(rand.NewPCG(seed, 0)), lines: strings.Split(randomPrelude, "\n")}
	var names []string
	for i := range functions {
		names = append(names, fmt.Sprint("f", i))
		w.line("func f%d(a, b int, s string, p item) {", i)
		w.block(variables{"int": {"a", "b"}, "string": {"s"}, "item": {"p"}}, 2, 20)
		w.line("}")
	}
	w.line("var functions = []func(int, int, string, item){%s}", strings.Join(names, ", "))
	return w.lines
}

// A reading is the variables that a function has at a probe, by expression.
type reading struct {
	line        int
	lull, delve map[string]string
}

// probeAll reads each function just before each probe, and again from inside it.
func probeAll(t *testing.T, dir string, lines []string, flags string) (readings []reading) {
	program := filepath.Join(t.TempDir(), "random")
	build := exec.Command("go", "build", "-gcflags="+flags, "-o", program, "main.go")
	build.Dir, build.Stderr = dir, os.Stderr
	must.Succeed(t, build.Run())
	if *truthAnnotate {
		must.Succeed(t, Annotate(program))
	}
	must.Succeed(t, os.Rename(dir, dir+"-hidden")) // as on a host that has no source
	defer func() { must.Succeed(t, os.Rename(dir+"-hidden", dir)) }()
	x := startProgram(t, program, "")
	x.arm(trap.Stop, "main.probe", "")
	for i, line := range lines {
		if line == "probe()" {
			x.arm(trap.Stop, fmt.Sprint("main.go:", i+1), "")
		}
	}
	x.send()
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		frames := must.Get(x.AtHit(hit, api.Detail{})).Frames
		frame := frames[slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function != "main.probe" })]
		r := reading{frame.Line, map[string]string{}, map[string]string{}}
		must.Succeed(t, x.inScope(frame.Place, func(s *scope) error {
			flatten(s.locals(localsChildren), r.lull)
			st := s.still
			for _, list := range []func(proc.LoadConfig) ([]*proc.Variable, error){
				proc.FrameToScope(st.target, st.mem, nil, 0, st.frames[frame.Place.Depth]).FunctionArguments,
				proc.FrameToScope(st.target, st.mem, nil, 0, st.frames[frame.Place.Depth]).LocalVariables,
			} {
				for _, v := range must.Get(list(localLoad)) {
					flatten([]api.Variable{(&renderer{mem: st.mem, width: maxLine}).variable(v, v.Name, 1, 0)}, r.delve)
				}
			}
			return nil
		}))
		readings = append(readings, r)
		x.release(hit)
	}
	return readings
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
	dir, lines := t.TempDir(), randomProgram(*truthSeed, *truthFunctions)
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(strings.Join(lines, "\n")), 0o600))
	truth, got := probeAll(t, dir, lines, "-N -l"), probeAll(t, dir, lines, "")
	if len(got) != len(truth) {
		t.Fatalf("%d hits in the optimised build, and %d in the other", len(got), len(truth))
	}
	var lull, delve score
	for i, want := range truth {
		equal(t, "line", got[i].line, want.line)
		for expr, value := range want.delve {
			equal(t, "unoptimised "+expr, want.lull[expr], value)
			delve.add(got[i].delve, expr, value)
			if name, _, _ := strings.Cut(expr, "."); lull.add(got[i].lull, expr, value) && !reassigned(lines, want.line, name) {
				t.Errorf("line %d: %s is %s, want %s", want.line, expr, got[i].lull[expr], value)
			}
		}
	}
	t.Logf("lull: %+v; Delve: %+v", lull, delve)
	// An assignment that the optimiser has dropped can still, rarely, go unnoticed.
	if delve.wrong == 0 || lull.wrong > lull.right/500 || lull.right < delve.right*2/3 {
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

// reassigned reports whether the function around a line assigns to a variable.
func reassigned(lines []string, line int, name string) bool {
	for !strings.HasPrefix(lines[line], "func ") {
		line--
	}
	for _, text := range lines[line+1:] {
		if strings.HasPrefix(text, "func ") || strings.HasPrefix(text, name+" = ") {
			return !strings.HasPrefix(text, "func ")
		}
	}
	return false
}
