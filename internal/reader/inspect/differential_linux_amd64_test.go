package inspect

import (
	"errors"
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/interp"
)

var (
	randomExpressions = flag.Int("expressions", 1500, "how many random expressions to compare with compiled Go")
	expressionSeed    = flag.Uint64("expressions.seed", 1, "the seed of the first batch")
)

const (
	worldParameters = "n int, s string, small int8, f float64, g float32, w *Record, mask uint8, list []int, box any, pair Pair, far uint32"
	worldImports    = `package main
import ("context"; "errors"; "fmt"; "io"; "math"; "strings"; "time")
var _, _, _, _, _, _, _ = context.Canceled, errors.Is, fmt.Sprint, io.EOF, math.Pi, strings.Contains, time.Second
`
)

// A world is testdata/world as the compiler sees it, from inside a function like probe.
type world struct {
	files   *token.FileSet
	pkg     *types.Package
	scope   *types.Scope
	inProbe token.Pos
}

var worldImporter = sync.OnceValue(importer.Default)

var worldChecks sync.Mutex // the importer is for one goroutine

func checkWorld() *world {
	worldChecks.Lock()
	defer worldChecks.Unlock()
	w := &world{files: token.NewFileSet()}
	extra := must.Get(parser.ParseFile(w.files, "", worldImports+"func _("+worldParameters+") {\n}", 0))
	files := []*ast.File{extra}
	for _, name := range must.Get(filepath.Glob("testdata/world/*.go")) {
		files = append(files, must.Get(parser.ParseFile(w.files, name, nil, 0)))
	}
	w.pkg = must.Get((&types.Config{Importer: worldImporter()}).Check("main", w.files, files, nil))
	w.inProbe = extra.End() - 1
	w.scope = w.pkg.Scope().Innermost(w.inProbe)
	return w
}

// refusal returns why Go does not accept an expression, or nil.
func (w *world) refusal(source string) error {
	_, err := types.Eval(w.files, w.pkg, w.inProbe, "show("+source+")")
	return err
}

// compiles returns the type of an expression that Go accepts, or nil.
func (w *world) compiles(source string) types.Type {
	if w.refusal(source) != nil {
		return nil
	}
	return types.Default(must.Get(types.Eval(w.files, w.pkg, w.inProbe, source)).Type)
}

// startWorld builds the program with some expressions, and returns what it says they are.
func startWorld(t testing.TB, sources []string, how string) (x *subject, truths []string) {
	dir := t.TempDir()
	must.Succeed(t, os.CopyFS(dir, os.DirFS("testdata/world")))
	var cases strings.Builder
	const longText = `var longText = strings.Repeat("N", 3<<20) + "EEDLE"` // too long to print, so random expressions do not know it
	cases.WriteString(worldImports + longText + "\nfunc init() { cases = []arguments{\n")
	for _, source := range sources {
		fmt.Fprintf(&cases, "func(%s) string { return show(%s) },\n", worldParameters, source)
	}
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "cases.go"), []byte(cases.String()+"}}"), 0o600))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module world\ngo 1.25"), 0o600))
	build := exec.Command("go", "build", "-buildvcs=false", "-o", "world", map[string]string{pie: pie, unoptimised: "-gcflags=-N -l"}[how], ".")
	build.Args, build.Dir = slices.DeleteFunc(build.Args, func(arg string) bool { return arg == "" }), dir
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	annotateBinary(t, dir, filepath.Join(dir, "world"))
	x = startProgram(t, filepath.Join(dir, "world"), how)
	for range sources {
		truths = append(truths, x.answer())
	}
	return x, truths
}

// withoutAES runs the program as on a processor that lacks it, so that maps use another hash.
const withoutAES = "GODEBUG=cpu.aes=off"

// A tally counts outcomes.
type tally struct {
	sync.Mutex
	counts map[string]int
}

func (t *tally) add(outcome string) {
	t.Lock()
	defer t.Unlock()
	t.counts[outcome]++
}

// Each expression is compiled by Go and evaluated by the reader. It is also made into a condition
// that the real stub tests, with the reader behind it.
func TestRandomExpressionsAgreeWithGo(t *testing.T) {
	t.Parallel()
	hows := []string{optimised, pie, withoutAES, unoptimised}
	batches := max(3, *randomExpressions/2500)
	outcomes := &tally{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Logf("%v", outcomes.counts)
		if refused := outcomes.counts["refused"] + outcomes.counts["refused as a condition"]; refused > *randomExpressions/50 || outcomes.counts["decided in the stub"] < *randomExpressions/2 {
			t.Error("too many were refused, or left to the reader")
		}
	})
	for batch := range batches {
		t.Run(fmt.Sprint(batch), func(t *testing.T) {
			t.Parallel()
			compareBatch(t, *expressionSeed+uint64(batch), *randomExpressions/batches, hows[batch%len(hows)], outcomes)
		})
	}
}

// goesBeyondGo matches what Go says of the forms that the manual adds: a member of what an interface or a function value holds, and a pointer as a number.
var goesBeyondGo = regexp.MustCompile(`undefined \(type (any|error|fmt.Stringer|context.Context|func.*) has no|cannot convert .* \*\S+\) to type (u?int|u?int64|uintptr|time.Duration)$`)

func compareBatch(t *testing.T, seed uint64, count int, how string, outcomes *tally) {
	w := checkWorld()
	g := newGrammar(seed, w.scope)
	var sources []string
	wrong := []string{"false && boxes[13].(Box[int]).Value-huge > 1"} // its type is found only by way of the value
	for seen := map[string]bool{}; len(sources) < count; {
		source := g.random()
		if seen[source] || len(source) > 1000 || strings.Contains(source, "none") {
			continue
		}
		if seen[source] = true; w.compiles(source) != nil {
			sources = append(sources, source)
		} else {
			wrong = append(wrong, source)
		}
	}
	for range 2 * count {
		if source := g.mistyped(); !strings.Contains(source, "none") && w.refusal(source) != nil && !goesBeyondGo.MatchString(w.refusal(source).Error()) {
			wrong = append(wrong, source)
		}
	}
	x, truths := startWorld(t, sources, how)
	id, _ := x.arm(trap.Stop, "main.probe", "")
	x.send("go")
	hit, _ := x.next()
	x.freeze()
	place := x.frames(hit)[0].Place
	var conditions [][2]string
	for i, source := range sources {
		switch got, err := x.spellValue(place, source); {
		case err != nil:
			outcomes.add("refused")
			t.Logf("refused %s: %v", source, err)
		case got != truths[i]:
			t.Errorf("%s\n\tgot  %s\n\twant %s", source, got, truths[i])
		default:
			outcomes.add(map[bool]string{true: "agreed on a panic", false: "agreed on a value"}[got == "panic"])
			x.comparePartial(place, source, got, g.Rand, outcomes)
			x.compareModels(place, source, got, outcomes)
			if condition, want := conditionFor(source, w.compiles(source), got); condition != "" {
				conditions = append(conditions, [2]string{condition, want})
			}
		}
	}
	for _, source := range wrong {
		if got, err := x.spellValue(place, source); err == nil {
			t.Errorf("accepted %s as %s, though Go says %v", source, got, w.refusal(source))
		} else {
			outcomes.add("refused, as by Go")
		}
	}
	must.Succeed(t, x.traps.Disarm(id))
	x.release(hit)
	x.answer()
	for _, c := range conditions {
		x.compareCondition(c[0], c[1], outcomes)
	}
}

// A partialMemory has only some of a process's bytes.
type partialMemory struct {
	expr.Memory
	lacks func(addr uint64) bool
}

func (m partialMemory) Read(buf []byte, addr uint64) error {
	for i := range uint64(len(buf)) {
		if m.lacks(addr + i) {
			return expr.ErrNotCaptured
		}
	}
	return m.Memory.Read(buf, addr)
}

// A recorder notes the bytes that are read through it.
type recorder struct {
	io.ReaderAt
	kept map[uint64]bool
}

func (r recorder) ReadAt(buf []byte, addr int64) (int, error) {
	for i := range buf {
		r.kept[uint64(addr)+uint64(i)] = true
	}
	return r.ReaderAt.ReadAt(buf, addr)
}

// spellPartly is spellValue with some memory missing.
func (x *subject) spellPartly(place api.Place, source string, lacks func(s *scope, addr uint64) bool) (string, error) {
	return x.spellIn(place, source, func(s *scope) {
		s.im = expr.NewImage(s.tables.programFor(s.process), partialMemory{s.mem, func(addr uint64) bool { return lacks(s, addr) }})
	})
}

// comparePartial checks that memory which is missing at random gives the same answer, or says that it is missing.
func (x *subject) comparePartial(place api.Place, source, want string, r *rand.Rand, outcomes *tally) {
	salt := r.Uint64() | 1
	switch got, err := x.spellPartly(place, source, func(_ *scope, addr uint64) bool { return (addr/8*salt)>>61 == 0 }); {
	case errors.Is(err, expr.ErrNotCaptured):
		outcomes.add("not captured, in a partial copy")
	case got != want:
		x.t.Errorf("in a partial copy, %s is %s (%v), want %s", source, got, err, want)
	}
}

// codeless is a build in which nothing can be run.
type codeless struct{ expr.Build }

func (codeless) Code() (*interp.Program, error) { return nil, interp.ErrUnsupported }

// compareModels checks that the models of functions and getters say what their code does.
func (x *subject) compareModels(place api.Place, source, want string, outcomes *tally) {
	switch got, err := x.spellIn(place, source, func(s *scope) {
		program := expr.NewProgram(codeless{&index{s.tables, s.process}}, &s.tables.names.types)
		s.im = expr.NewImage(program, s.mem)
		s.typed().Program = program
	}); {
	case errors.Is(err, interp.ErrUnsupported):
		outcomes.add("with no model")
	case got != want:
		x.t.Errorf("by its models, %s is %s (%v), want %s", source, got, err, want)
	}
}

func TestNeedsCoverEntriesOfLargeMaps(t *testing.T) {
	t.Parallel()
	sources := []string{
		"byText.m[byText.keys[2994]]", "byText.m[s]", `byText.m["kk2"]`, "byShort.m[int16(small)][19]", "byWord.m[0].ID", "byPacked.m[Packed{8, -1, 5}]",
		`len(w.tags["sku-1"])`, "w.GetNext().A + ints[n+1]", "errs[2].(*Fault).Code",
	}
	for i := range 100 { // some of which pass other keys with the same control byte
		sources = append(sources, fmt.Sprintf("byText.m[byText.keys[%d]]", 1000+i), fmt.Sprintf("byPacked.m[byPacked.keys[%d]]", i))
		sources = append(sources, fmt.Sprintf("byText.m[byText.keys[%d][:1] + byText.keys[%[1]d][1:]]", 1000+i))
	}
	for i := range 300 {
		sources = append(sources, fmt.Sprintf("byComplex.m[byComplex.keys[%d]]", 2*i+1))
	}
	for _, name := range []string{"byPair", "byPadded", "byFloat", "byComplex", "byLarge", "byTriple"} {
		sources = append(sources, name+".m["+name+".keys[0]]", name+".m["+name+".keys[1201]]")
	}
	// The host cannot work out the hash of this, so a copy may lack its entry. It must then say so.
	unhashed := []string{"byAny.m[byAny.keys[1202]]"}
	sources = append(sources, `byText.m["kk" + "2"[:len(s)*0+1]]`, `byText.m[s + "/" + s]`, `byText.m[byText.keys[2994][:1] + (s[:0] + byText.keys[2994][1:])]`)
	sources = append(sources, `byPair.m[Pair{n, s}]`, "byError.m[byError.keys[1200]]", "byAny.m[n]", "byAny.m[2000]", "byAny.m[nil]", `byAny.m[Pair{1202, "b"}]`,
		"byAny.m[float32(1208)]", "byAny.m[byAny.keys[1200]]", "byAny.m[byAny.keys[1201]]")
	sources = append(sources, unhashed...)
	for _, how := range []string{pie, withoutAES} {
		x, truths := startWorld(t, sources, how)
		hit := x.stopAt("main.probe", "go")
		place, thread := x.frames(hit)[0].Place, must.Get(x.traps.Thread(hit))
		for i, source := range sources {
			needs := must.Get(x.ResolveLog("main.probe", "", "{"+source+"}")).Needs[hit.PC]
			copied := recorder{x.file, map[uint64]bool{}}
			machine := cond.Machine{Registers: thread.Operands(), Memory: copied, Bias: x.file.Bias()}
			for _, value := range needs.Find(machine) {
				must.Get(copied.ReadAt(make([]byte, value.Size), int64(value.Addr+machine.Bias)))
			}
			got, err := x.spellPartly(place, source, func(s *scope, addr uint64) bool {
				always := s.mem.File.IsConstant(s.mem.ToSymbols(addr)) || addr-thread.SP() < pageSize || s.mem.ToSymbols(addr)-s.tables.layout.ModuleData < 640
				return !always && !copied.kept[addr]
			})
			isUndecided := slices.Contains(unhashed, source) && errors.Is(err, expr.ErrNotCaptured)
			if !isUndecided && (got != truths[i] || len(copied.kept) > 2000) {
				t.Errorf("%s is %s (%v) from %d bytes, want %s", source, got, err, len(copied.kept), truths[i])
			}
		}
	}
}

func TestTheProcessTestsKeysOfSeveralPartsAndLongTexts(t *testing.T) {
	t.Parallel()
	sources := []string{"byPair.m[byPair.keys[1201]]", `byPair.m[Pair{n, s}]`, "byLarge.m[byLarge.keys[1201]]", `strings.Contains(longText, "NEEDLE")`, `strings.Contains(longText, "NO")`}
	for _, how := range []string{pie, withoutAES} {
		x, truths := startWorld(t, sources, how)
		for i, source := range sources {
			_, value, _ := strings.Cut(truths[i], " = ")
			for operator, want := range map[string]string{" == ": "true", " != ": "false"} {
				if must.Get(x.Resolve("main.probe", source+operator+value)).AgentTests {
					t.Errorf("%s needs a reader", source)
				}
				x.compareCondition(source+operator+value, want, &tally{counts: map[string]int{}})
			}
		}
	}
}

// conditionFor returns a condition that depends on all of a number's or a string's value, and what it must be.
func conditionFor(source string, typ types.Type, truth string) (condition, want string) {
	_, value, _ := strings.Cut(truth, " = ")
	basic, ok := typ.Underlying().(*types.Basic)
	switch {
	case !ok || basic.Info()&types.IsComplex != 0 || strings.Contains(value, "Inf") && basic.Info()&types.IsFloat != 0:
		return "", ""
	case truth == "panic" && basic.Info()&types.IsBoolean != 0:
		return source, truth
	case truth == "panic":
		return source + " == " + source, truth
	case basic.Info()&types.IsBoolean != 0:
		return source, value
	case value == "NaN":
		return source + " != " + source, "true"
	}
	return spelled(typ) + "(" + source + ") == " + value, "true"
}

func (x *subject) compareCondition(condition, want string, outcomes *tally) {
	if _, err := x.Resolve("main.probe", condition); err != nil {
		outcomes.add("refused as a condition")
		x.t.Logf("refused the condition %s: %v", condition, err)
		return
	}
	id, found := x.arm(trap.Stop, "main.probe", condition)
	got := "false"
	x.send("go")
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		met, err := x.Test(found, hit)
		if sure := found.Sure[hit.PC]; sure != nil && x.file.Holds(hit, sure) {
			outcomes.add("settled on the host")
			met, err = true, nil
		}
		if got = fmt.Sprint(met); errors.As(err, new(*expr.Panic)) {
			got = "panic"
		} else if err != nil {
			got = err.Error()
		}
		x.release(hit)
	}
	if faults := x.traps.Faults(id); slices.Max(faults[:]) > 0 {
		got = "panic"
	}
	must.Succeed(x.t, x.traps.Disarm(id))
	// The stub may rule a pass out by a later term, where Go would have panicked on an earlier one.
	if got != want && (got != "false" || want != "panic" || !found.AgentTests) {
		x.t.Errorf("the condition %s is %s, want %s (the reader tests %v)", condition, got, want, found.Tests)
	}
	outcomes.add(map[bool]string{true: "left in part to the reader", false: "decided in the stub"}[found.AgentTests])
}

// spellValue evaluates an expression, and writes it as the program does.
func (x *subject) spellValue(place api.Place, source string) (string, error) {
	return x.spellIn(place, source, func(*scope) {})
}

func (x *subject) spellIn(place api.Place, source string, prepare func(*scope)) (text string, err error) {
	err = x.inScope(place, func(s *scope) (err error) {
		defer func() {
			if failure := recover(); failure != nil {
				if err, _ = failure.(error); err == nil || isA[runtime.Error](err) {
					panic(failure)
				}
			}
		}()
		prepare(s)
		_, v, err := s.evaluate(source, nil)
		if err == nil {
			text = v.Image.ShortName(v.Type) + " = " + spellAll(v)
		}
		return err
	})
	if errors.As(err, new(*expr.Panic)) {
		return "panic", nil
	}
	return text, err
}

func spellAll(v expr.Value) string {
	var parts []string
	switch typ := v.Type.Underlying().(type) {
	case *types.Basic:
		return spellBasic(v, typ.Info())
	case *types.Signature:
		return fmt.Sprint(must.Get(v.IsNil()))
	case *types.Interface:
		inner := must.Get(v.Dynamic())
		if inner.Type == nil {
			return "nil"
		}
		return v.Image.ShortName(inner.Type) + ":" + spellAll(inner)
	case *types.Struct:
		for i := range typ.NumFields() {
			parts = append(parts, spellAll(v.Field(i)))
		}
	case *types.Slice, *types.Array:
		for i := range must.Get(v.Len()) {
			parts = append(parts, spellAll(must.Get(v.Index(i))))
		}
	default:
		return fmt.Sprint(must.Get(v.Uint()))
	}
	return "{" + strings.Join(parts, " ") + "}"
}

func spellBasic(v expr.Value, info types.BasicInfo) string {
	float := func(f float64) string {
		if math.IsNaN(f) {
			return "NaN"
		}
		return fmt.Sprintf("%x", f)
	}
	switch {
	case info&types.IsBoolean != 0:
		return fmt.Sprint(must.Get(v.Bool()))
	case info&types.IsString != 0:
		return fmt.Sprintf("%q", must.Get(v.Bytes(math.MaxInt)))
	case info&types.IsFloat != 0:
		return float(must.Get(v.Float()))
	case info&types.IsComplex != 0:
		return float(real(must.Get(v.Complex()))) + "," + float(imag(must.Get(v.Complex())))
	case info&types.IsUnsigned == 0:
		return fmt.Sprint(must.Get(v.Int()))
	}
	return fmt.Sprint(must.Get(v.Uint()))
}

func FuzzExpression(f *testing.F) {
	g := newGrammar(7, checkWorld().scope)
	for range 100 {
		f.Add(g.random())
	}
	for _, seed := range []string{
		"(*int)(n) != nil", `*(*"main.Pair")(1<<63) == pair`, "box.(data)", "errs[2].Code == 5", "[...]struct{ a, b int }{{1, 2}, 9: {}}", "(func(a ...int) (b, c error))(nil)",
		`"main".ints[1:][0]`, "box.(interface{ Error() string })", "unsafe.Sizeof(w)", "runtime.curg.goid", "queues[0].qcount", "[]*Pair{{A: 1}}[0].A", "nil",
	} {
		f.Add(seed)
	}
	x, _ := startWorld(f, nil, optimised)
	place := x.frames(x.stopAt("main.probe", "go"))[0].Place
	f.Fuzz(func(t *testing.T, source string) {
		_, errCondition := x.Resolve("main.probe", source)
		_, errValue := x.Eval(place, source, api.Page{})
		errReads := x.inScope(place, func(s *scope) error {
			_, _, err := s.evaluate(source, nil)
			return err
		})
		_, _ = expr.ParseMessage(source)
		if err := errors.Join(errCondition, errValue, errReads); errors.Is(err, errPanicked) {
			t.Fatal(err)
		}
	})
}

// BenchmarkFalseCondition measures what a pass costs the service, the trap included.
func BenchmarkFalseCondition(b *testing.B) {
	x, _ := startWorld(b, nil, optimised)
	for _, c := range [][2]string{
		{"integer", "n < 0"}, {"float", "f*1.5 < 2.5"}, {"string", `strings.Contains(s, "world")`}, {"any", `box == "sku-2"`},
		{"error", "err == io.EOF"}, {"map", "byText.m[s] == 7"}, {"getter", `w.GetNext().GetName() == "b"`},
	} {
		b.Run(c[0], func(b *testing.B) {
			id, _ := x.arm(trap.Stop, "main.hot", c[1])
			b.ResetTimer()
			x.run(b.N)
			if faults := x.traps.Faults(id); len(x.fresh()) > 0 || slices.Max(faults[:]) > 0 {
				b.Error("some passes were not false")
			}
			must.Succeed(b, x.traps.Disarm(id))
		})
	}
}
