package inspect

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/truth"
)

func TestALineMissesNoHitToACallerThatHasVanished(t *testing.T) {
	t.Parallel()
	const seed, functions, line, runs = 8257, 4, "model/model.go:60", 14
	r := &trial{T: t, build: "plain", dir: t.TempDir()}
	must.Succeed(t, truth.Generate(seed, functions).Write(r.dir))
	r.compile()
	x := r.start(t)
	var showed error
	if _, err := x.Resolve(line, ""); err == nil {
		x.arm(trap.Record, line, "")
		x.send()
		hits := 0
		for _, ok := x.next(); ok; _, ok = x.next() {
			hits++
		}
		if hits != runs {
			showed = fmt.Errorf("%s has %d hits for %d runs", line, hits, runs)
		}
	}
	knownbug.Expect(t, "vanished-caller-takes-hits", showed)
}
