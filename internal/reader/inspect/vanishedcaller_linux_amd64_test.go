package inspect

import (
	"os"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/truth"
)

// wantHitsOrRefusal reports whether the location takes a breakpoint.
func (r *trial) wantHitsOrRefusal(location string, runs int) bool {
	x := r.start(r.T)
	if _, err := x.Resolve(location, ""); err != nil {
		wantError(r.T, err, "its hits could be missed or false")
		return false
	}
	x.arm(trap.Record, location, "")
	x.send()
	hits := 0
	for _, ok := x.next(); ok; _, ok = x.next() {
		hits++
	}
	equal(r.T, "hits of "+location, hits, runs)
	return true
}

func TestALineMissesNoHitToACallerThatHasVanished(t *testing.T) {
	t.Parallel()
	const seed, functions, line, runs = 8257, 4, "model/model.go:60", 14
	r := &trial{T: t, build: "plain", dir: t.TempDir()}
	must.Succeed(t, truth.Generate(seed, functions).Write(r.dir))
	r.compile()
	r.wantHitsOrRefusal(line, runs)
}

func TestACallerThatHasVanishedIsToldFromADeadOne(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"plain", "default"} {
		t.Run(build, func(t *testing.T) {
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, os.CopyFS(r.dir, os.DirFS("testdata/vanished")))
			r.compile()
			for _, method := range []string{"Direct", "Nested", "InLiteral", "Generic", "Wrapped", "InFile", "InPackage", "ByValue", "Passed"} {
				r.wantHitsOrRefusal("tally.Tally."+method, 2)
			}
			r.wantHitsOrRefusal("main.twice", 2)
			r.wantHitsOrRefusal("main.cart.All", 1)
			for _, exact := range []string{"tally.Tally.Dead", "main.thrice"} {
				if !r.wantHitsOrRefusal(exact, 1) {
					t.Error(exact, "is refused, though none of its calls has vanished")
				}
			}
		})
	}
}
