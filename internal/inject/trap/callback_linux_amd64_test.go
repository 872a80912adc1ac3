package trap

import (
	"os/exec"
	"testing"

	"lull.example/lull/internal/base/must"
)

func startCallback(t testing.TB, flags ...string) *target {
	t.Helper()
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
	return must.Get(converse(t, exec.Command(goBuild(t, "build", append(flags, "./testdata/callback")...))))
}

// The target answers 42, and 100 more for each signal that was unblocked.
func TestACallbackOpensTrapsOnlyWhileSomethingIsArmed(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"-buildmode=pie"}} {
		x := startCallback(t, flags...)
		expect := func(scenario, want string, wantHits int) {
			t.Helper()
			if got, hits := x.ask(scenario), len(x.fresh()); got != want || hits != wantHits {
				t.Errorf("with %v, %s gave %s and %d hits", flags, scenario, got, hits)
			}
		}
		expect("quietly", "42", 0)
		x.arm(Breakpoint{ID: 1, Places: x.entry("main.work"), Mode: Record})
		x.arm(Breakpoint{ID: 2, Places: x.entry("main.main"), Mode: Record})
		must.Succeed(t, x.Disarm(2))
		expect("quietly", "142", 1)
		expect("thread", "142", 2)
		must.Succeed(t, x.Disarm(1))
		expect("quietly", "42", 0)
	}
}

func TestACallbackMakesNoForbiddenCall(t *testing.T) {
	t.Parallel()
	x := startCallback(t)
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Record})
	x.header.nothing[setMask/8] |= 1 << (setMask % 8)
	if got := x.ask("sandbox"); got != "42" || x.Lost() != 1 {
		t.Errorf("got %s, with %d hits lost", got, x.Lost())
	}
}

func BenchmarkAThousandCallbacks(b *testing.B) {
	x := startCallback(b)
	call := func(b *testing.B) {
		for b.Loop() {
			x.ask("many")
		}
	}
	b.Run("unarmed", call)
	x.arm(Breakpoint{Places: x.entry("main.main"), Mode: Record})
	b.Run("armed", call)
}
