package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

func TestVariablesOfGenericCodeMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "generic", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "plain: variables, top frame": 0.7}))
}

// From Go 1.27, the DWARF gives an unused dictionary a slot, though nothing stores it there.
func TestAnUnusedDictionaryIsNotReadFromItsSlot(t *testing.T) {
	t.Setenv("GOTOOLCHAIN", releases[len(releases)-1])
	r := &trial{T: t, build: "plain", dir: t.TempDir()}
	must.Succeed(t, written("typeargs").Write(r.dir))
	r.compile()
	x := r.start(t)
	x.arm(trap.Stop, "main.same", "")
	var got string
	r.run(x, func(_ int, hit trap.Hit) {
		st := must.Get(x.stillAtHit(hit))
		must.Succeed(t, st.read(1, func() error {
			s := st.scope(0)
			got = s.typeOf(s.local("v")).String()
			return nil
		}))
	})
	equal(t, "the type of v", got, "*main.order")
}
