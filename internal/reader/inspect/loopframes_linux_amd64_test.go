package inspect

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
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
		}
		for _, want := range wanted {
			x.arm(trap.Stop, markIn("loops", want.mark), "")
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

// checkOwnMember fails if the first member's loop body shows a variable of the second, which runs it.
func checkOwnMember(t *testing.T, build, mark string) error {
	x := startWritten(t, "loops", build)
	got, err := x.Eval(x.frames(x.stopAt(markIn("loops", mark)))[0].Place, "own", api.Page{})
	if err == nil && !got.Unavailable && got.Value != "2" {
		return fmt.Errorf("%s, %s: own is %s, want 2 or a refusal", build, mark, got.Value)
	}
	return nil
}

func TestALoopBodyLacksTheVariablesOfAnotherCallThatRunsIt(t *testing.T) {
	t.Parallel()
	must.Succeed(t, checkOwnMember(t, "default", "fromBody"))
	must.Succeed(t, checkOwnMember(t, "debug-main", "fromBody"))
	must.Succeed(t, checkOwnMember(t, "debug-main", "fromIterator"))
}

func TestAnOptimisedLoopBodyLacksTheVariablesOfAnotherIteratorsCall(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "loop-body-shows-another-calls-variables", checkOwnMember(t, "default", "fromIterator"))
}
