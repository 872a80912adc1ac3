package inspect

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth"
)

const overwrittenGlobal = `package main

import "fmt"

var phase, other = 1, 7

//go:noinline
func advance(n int) {
	phase = 2
	phase = n
	fmt.Println(phase, &other)
}

func main() { fmt.Scanln(); advance(3) }
`

func TestWithNoFrameADroppedStoreIsNotMissed(t *testing.T) {
	t.Parallel()
	program := written("scopes")
	program.Files["main.go"] = overwrittenGlobal
	for _, build := range []string{"default", "plain", "unoptimised"} {
		t.Run(build, func(t *testing.T) {
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, program.Write(r.dir))
			r.compile()
			x := r.start(t)
			x.stopAt("main.go:10")
			got, err := x.Eval(api.Place{}, "main.phase", api.Page{})
			if isSure := err == nil && !got.Unavailable && !got.Inferred; got.Value != "2" && (isSure || build == "unoptimised") {
				t.Errorf("phase is %s (%v), want 2", got.Value, err)
			}
			equal(t, "another global", must.Get(x.Eval(api.Place{}, "main.other", api.Page{})).Value, "7")
		})
	}
}

func TestWithNoFrameAModelDoesNotStandInForAnOwnFunction(t *testing.T) {
	t.Parallel()
	const own = `"` + truth.Module + `/strings"`
	r, program := &trial{T: t, build: "unoptimised", dir: t.TempDir()}, written("scopes")
	program.Files["main.go"] = `package main; import ("fmt"; std "strings"; ` + own + `); func main() { fmt.Scanln(); println(strings.Contains(std.ToUpper("a"), "")) }`
	program.Files["strings/own.go"] = "package strings\nfunc Contains(_, _ string) bool {\nreturn true\n}"
	must.Succeed(t, program.Write(r.dir))
	r.compile()
	x := r.start(t)
	x.stopAt("own.go:3")
	_, err := x.Eval(api.Place{}, `strings.Contains("a", "b")`, api.Page{})
	wantError(t, err, "ambiguous", "write "+own+".Contains")
	for source, want := range map[string]string{own + `.Contains("a", "b")`: "true", `"strings".Contains("a", "b")`: "false", `strings.HasPrefix("a", "b")`: "false"} {
		equal(t, source, must.Get(x.Eval(api.Place{}, source, api.Page{})).Value, want)
	}
}
