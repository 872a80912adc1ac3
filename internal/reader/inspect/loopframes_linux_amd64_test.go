package inspect

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

func TestALoopBodyHasTheVariablesAroundIt(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"default", "debug-main"} {
		x := startWritten(t, "loops", build)
		wanted := []struct {
			mark   string
			values map[string]string
		}{
			{"literal", map[string]string{"inLiteral": "20"}},
			{"nested", map[string]string{"outer": "22", "turn": "12"}},
			{"called", map[string]string{"before": "6"}},
			{"inlined", map[string]string{"before": "6"}},
			{"relayed", map[string]string{"level": "0", "walked(3)": "3"}},
			{"relayed", map[string]string{"level": "2"}},
			{"relayed", map[string]string{"level": "4"}},
		}
		for i, want := range wanted {
			if i == 0 || want.mark != wanted[i-1].mark {
				x.arm(trap.Stop, markIn("loops", want.mark), "")
			}
		}
		x.send()
		for _, want := range wanted {
			hit, ok := x.next()
			if !ok {
				t.Fatalf("%s: %s had no hit", build, want.mark)
			}
			x.expectShown(x.frames(hit)[0].Place, want.values)
			x.release(hit)
		}
	}
}

// The first member's loop body is run by the second member, whose own call is then the only one on the stack.
func TestALoopBodyLacksTheVariablesOfAnotherCallThatRunsIt(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"default", "debug-main", "plain", "unoptimised"} {
		r := &trial{T: t, build: build, dir: t.TempDir()}
		must.Succeed(t, written("loops").Write(r.dir))
		r.compile()
		for _, mark := range []string{"fromBody", "fromIterator"} {
			x := r.start(t)
			got, err := x.Eval(x.frames(x.stopAt(markIn("loops", mark)))[0].Place, "own", api.Page{})
			if err == nil && !got.Unavailable && got.Value != "2" {
				t.Errorf("%s, %s: own is %s, want 2 or a refusal", build, mark, got.Value)
			}
		}
	}
}
