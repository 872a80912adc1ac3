package inspect

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

// startWritten runs a program in testdata, in one of a trial's builds.
func startWritten(t *testing.T, name, build string) *subject {
	r := &trial{T: t, build: build, dir: t.TempDir()}
	must.Succeed(t, written(name).Write(r.dir))
	r.compile()
	return r.start(t)
}

// markIn returns the location of the line of such a program that ends in a comment with @mark.
func markIn(name, mark string) string {
	before, _, _ := strings.Cut(written(name).Files["main.go"], "// @"+mark)
	return fmt.Sprint("main.go:", strings.Count(before, "\n")+1)
}

func TestWhatIsInferredIsMarkedAndCannotBeSet(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "inferred", "default")
	kept, computes := markIn("inferred", "kept"), markIn("inferred", "computes")
	for _, c := range []struct{ location, condition, want string }{
		{kept, "count == 4 && o.total == 0", ""},
		{"main.serve", "", ""},
		{computes, "", "its place is inferred"},
		{computes, "quiet == 7", "inferred"},
		{computes, "sum > 0", "its place and its condition are inferred"},
	} {
		if got := must.Get(x.Resolve(c.location, c.condition)).Warning; !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s if %s has the warning %q, want %q", c.location, c.condition, got, c.want)
		}
	}

	hit := x.stopAt(computes)
	frames := x.frames(hit)
	top, caller := frames[0], frameOf(t, frames, "main.serve")
	equal(t, "a local of the optimised function", variable(top.Locals, "sum").Inferred, true)
	equal(t, "its value", variable(top.Locals, "sum").Value, "16")
	equal(t, "an expression that uses it", x.eval(top, "quiet + sum").Inferred, true)
	equal(t, "a part of one", x.eval(top, "*o").Children[0].Inferred, true)
	equal(t, "a global that is not being stored to", x.eval(top, "quiet").Inferred, false)
	equal(t, "a kept variable", variable(caller.Locals, "count").Inferred, false)
	equal(t, "memory that the optimised function is about to store to", x.eval(caller, "o.total").Inferred, true)
	equal(t, "the field beside that", x.eval(caller, "o.items").Inferred, false)
	equal(t, "a message", must.Get(x.Log(hit, "{sum}")), Message{"16", true})
	equal(t, "another", must.Get(x.Log(hit, "{quiet}")), Message{"7", false})
	for _, assignment := range [][2]string{{"sum", "1"}, {"o.items", "1"}, {"quiet", "sum"}} {
		_, err := x.Set(top.Place, assignment[0], assignment[1])
		wantError(t, err, "can only infer", "--debug-main")
	}
	equal(t, "a kept variable that is set", must.Get(x.Set(caller.Place, "count", "9")).Value, "9")
}

func TestALiteralWithNoVariablesOfItsOwnCanSetWhatItCaptures(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "inferred", "debug-main")
	hit := x.stopAt(markIn("inferred", "literal"))
	equal(t, "it is marked", must.Get(x.Set(x.frames(hit)[0].Place, "who", `"bob"`)).Inferred, false)
	x.release(hit)
	equal(t, "what the program saw", x.answer(), "bob")
}

// --debug-main leaves libraries optimised.
func TestTheAdviceForALibraryIsOneThatHelps(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "inferred", "debug-main")
	frames := x.frames(x.stopAt("fmt.(*pp).doPrint"))
	const advice = "-gcflags='all=-N -l'"
	_, err := x.Set(frameOf(t, frames, "fmt.Sprint").Place, "p.wrapErrs", "true")
	wantError(t, err, advice)
	refused := 0
	for _, name := range must.Get(x.Symbols(api.SymbolsRequest{Kind: api.Functions, Filter: `^fmt\.`})).Names {
		if _, err := x.Resolve(name, ""); err != nil && strings.Contains(err.Error(), "build with") {
			refused++
			wantError(t, err, advice)
		}
	}
	equal(t, "some breakpoint is refused", refused > 0, true)
}

func TestAPointerIsJudgedByTheCollectionsSinceItsOwnDeclaration(t *testing.T) {
	t.Parallel()
	for _, mark := range []string{"loop", "later"} {
		x := startWritten(t, "ranged", "default")
		x.expectShown(x.frames(x.stopAt(markIn("ranged", mark)))[0].Place, map[string]string{"a.err": `error(*errors.errorString) "a is down"`})
	}
}

func TestCallsSeeTheClockOfTheirGoroutinesBubble(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "bubble", "unoptimised")
	x.expectShown(x.frames(x.stopAt(markIn("bubble", "stop")))[0].Place, map[string]string{
		"time.Since(begin)": "2h0m0s (7200000000000)", "time.Until(begin) == -2*time.Hour": "true", "time.Now().UTC().Year()": "2000",
	})
}

func TestVariablesAreReadFromDWARF4(t *testing.T) {
	t.Setenv("GOEXPERIMENT", "nodwarf5")
	x := startWritten(t, "inferred", "plain")
	x.expectShown(x.frames(x.stopAt(markIn("inferred", "computes")))[0].Place, map[string]string{"sum": "16", "o.items": "0"})
}

func TestNamesOfCMeanWhatTheyDoInGoCode(t *testing.T) {
	t.Setenv("GOFLAGS", "-trimpath") // so that the C compiler has another name for the file
	dir, cgoStop := t.TempDir(), markIn("cgo", "stop")
	must.Succeed(t, written("cgo").Write(dir))
	t.Chdir(dir)
	x := startProgram(t, buildTruth(t, dir, "-gcflags=-N -l"), "")
	top := x.frames(x.stopAt(cgoStop))[0]
	x.expectShown(top.Place, map[string]string{
		"granted == C.int(size)": "true", "length == C.size_t(size)": "true", "port == C.port(80)": "true", "flags == C.uint32_t(6)": "true",
		"at == C.point_t{x: 1, y: 2}": "true", "at == C.struct_point{1, 2}": "true", "speed == C.FAST": "true", "state == C.state(C.ON)": "true",
		"granted < C.LIMIT": "true", "granted + C.opened": "503", "C.sizeof_int == length/125": "true",
		"name": `(*C.char) "invoice"`, "*name": "105", "C.GoString(name)": `"invoice"`, "C.GoStringN(name, 3)": `"inv"`,
		"string(C.GoBytes(unsafe.Pointer(name), 2))": `"in"`, "C.GoString(nil)": `""`, "C.GoString(size)": "!cannot use", "C.GoStringN(name, -1)": "!out of range",
	})
	for _, condition := range []string{"granted == C.int(size)", `C.GoString(name) == "invoice"`, "C.opened == 3"} {
		must.Get(x.Resolve(cgoStop, condition))
	}
	_, err := x.Eval(top.Place, "C.unheard", api.Page{})
	wantError(t, err, "C.unheard")
}
