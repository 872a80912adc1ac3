package inspect

import (
	"path"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/truth"
)

func TestExpressionsMeanWhatTheyDoToTheCompiler(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("scopes").Write(r.dir))
	r.compile()
	for _, c := range []struct{ mark, source, value, refusal string }{
		{"else", "most", "1000", ""},
		{"else", "size", "5", ""},
		{"literal", "most", "1000", ""},
		{"else", "room", "8", ""},
		{"else", "twice", "16", ""},
		{"else", "m.text == waiting", "true", ""},
		{"else", "*m", `main.Message {state: 1, text: "wait…"}`, ""},
		{"else", "max(size, 9)", "", "no code"},
		{"else", "caller(0)", `"main.caller"`, ""},
		{"else", "caller(1)", "", "its callers"},
		{"else", "caller(2)", "", "its callers"},
	} {
		t.Run(c.source, func(t *testing.T) {
			x := r.start(t)
			got, err := x.Eval(x.frames(x.stopAt(markIn("scopes", c.mark)))[0].Place, c.source, api.Page{})
			if c.refusal != "" {
				wantError(t, err, c.refusal)
			} else if err != nil || got.Value != c.value {
				t.Errorf("got %s, %v, want %s", got.Value, err, c.value)
			}
		})
	}
	for condition, reachesReader := range map[string]bool{
		"m.open() && m.state == 2":    true,
		"!m.open() || m.state == 2":   true,
		"!(!m.open() || m.state < 2)": true,
		"bump(counter) && count == 1": true,
		"bump(&size) && size == 6":    true,
		"m.open() && size == 6":       false,
	} {
		t.Run(condition, func(t *testing.T) {
			x := r.start(t)
			_, location := x.arm(trap.Stop, markIn("scopes", "else"), condition)
			x.send()
			hit, ok := x.next()
			equal(t, "the stub lets the pass by", ok, reachesReader)
			if ok {
				equal(t, "the condition is met", must.Get(x.Test(location, hit)), true)
			}
		})
	}
}

func TestAnOwnPackageWinsOverAStandardNamesake(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "unoptimised", dir: t.TempDir()}
	program := written("scopes")
	program.Files["main.go"] = `package main; import ("fmt"; own "` + truth.Module + `/fmt"); func main() { fmt.Scanln(); own.Scanln() }`
	program.Files["fmt/own.go"] = "package fmt\nfunc Scanln() {\nprintln()\n}"
	must.Succeed(t, program.Write(r.dir))
	r.compile()
	equal(t, "the file", path.Base(must.Get(r.start(t).Resolve("fmt.Scanln", "")).File), "own.go")
}

func TestAPackageMayDeclareTheNameUnsafe(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	program := written("scopes")
	program.Files["flag.go"] = "package main\nvar unsafe bool"
	must.Succeed(t, program.Write(r.dir))
	r.compile() // which fails on a warning
}
