package inspect

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth"
)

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
	equal(t, "the optimised function's line", top.LineInferred, true)
	equal(t, "its caller's line", caller.LineInferred, false)
	equal(t, "a local of the optimised function", variable(top.Locals, "sum").Inferred, true)
	equal(t, "its value", variable(top.Locals, "sum").Value, "16")
	equal(t, "an expression that uses it", x.eval(top, "quiet + sum").Inferred, true)
	equal(t, "a part of one", x.eval(top, "*o").Children[0].Inferred, true)
	equal(t, "a global that is not being stored to", x.eval(top, "quiet").Inferred, false)
	equal(t, "a kept variable", variable(caller.Locals, "count").Inferred, false)
	equal(t, "memory that the optimised function is about to store to", x.eval(caller, "o.total").Inferred, true)
	equal(t, "the field beside that", x.eval(caller, "o.items").Inferred, false)
	logged := func(message string) string {
		m := must.Get(x.Log(hit, message))
		return fmt.Sprintln(m.Text(), m.Inferred, m.Fills)
	}
	equal(t, "a message", logged("{sum}"), "16 true []\n")
	equal(t, "another", logged("{quiet}"), "7 false []\n")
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

// In this generated program, all that is left of a case is a jump that its runs do not pass.
func TestALineThatIsOnlyAJumpIsInferred(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, truth.Generate(100309, 4).Write(r.dir))
	r.compile()
	found, err := r.start(t).Resolve("main.go:291", "")
	if err == nil && found.Warning == "" {
		t.Error("the line takes a breakpoint, with no warning")
	}
}
