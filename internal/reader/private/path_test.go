package private

import (
	"slices"
	"testing"

	"lull.example/lull/internal/api"
)

func TestAPathSpellsItsMoves(t *testing.T) {
	next := move{kind: api.StepOver}
	moves := []move{
		next, next, next, {kind: api.StepInto}, {kind: api.StepUntil, tick: 36, line: 10},
		{kind: api.StepSet, goroutine: 7, depth: 1, expr: "m[\"_\"]", value: "\"a.b~é\""}, {kind: api.StepOut}, {kind: api.StepLibraries},
	}
	const want = "n3.s.u10___a.w7_1__bVsiXyJdACJhLmJ-w6ki.o.l~k2f"
	if got := formatPath(moves, "k2f"); got != want {
		t.Errorf("the path is %s, want %s", got, want)
	}
	if got, check, err := parsePath(want); !slices.Equal(got, moves) || check != "k2f" || err != nil {
		t.Errorf("it reads as %v, %q, %v", got, check, err)
	}
	for _, path := range []string{"n", "~k2f", "n.n~k2f", "n1~k2f", "n-2~k2f", "n10001~k2f", "x~k2f", "n..s~k2f", "u-1~k2f", "w1___!~k2f", "uzzzzzzzzzzzzzzzz~k2f"} {
		if _, _, err := parsePath(path); err == nil {
			t.Errorf("%q is accepted", path)
		}
	}
}

func FuzzPath(f *testing.F) {
	f.Add("n3.s.u10___a.w7_1__bVsiXyJdACJhLmJ-w6ki.o.l~k2f")
	f.Add("n9999.s.s~")
	f.Fuzz(func(t *testing.T, path string) {
		if moves, check, err := parsePath(path); err == nil && (len(moves) > maxMoves || formatPath(moves, check) != path) {
			t.Errorf("%q reads as %q", path, formatPath(moves, check))
		}
	})
}
