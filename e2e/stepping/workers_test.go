//go:build linux

package stepping

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestStepsInGoroutinesThatLoopForGood(t *testing.T) {
	for name, flags := range map[string][]string{"unoptimised": {"--debug-main"}, "optimised": nil} {
		start := func(t *testing.T) walk {
			t.Parallel()
			return startProgram(t, "e2e/stepping/testdata/workers", []string{"exits"}, flags...)
		}
		t.Run(name+"/out of a callback", func(t *testing.T) {
			w := start(t)
			w.stopAt("entry")
			if hit := w.step(api.StepOut); !strings.HasPrefix(hit.Function, "io.") || hit.Note != api.LeftOwnCode {
				t.Errorf("stepout ended in %s and said %q, want the library that called", hit.Function, hit.Note)
			}
		})
		t.Run(name+"/round a select", func(t *testing.T) {
			w := start(t)
			w.stopAt("job")
			w.step(api.StepOut)
			handled := w.Print("main.handled")
			if hit := w.step(api.StepOver); hit.Function != "main.work" {
				t.Errorf("next ended in %s", hit.Function)
			}
			w.expectValue("main.handled", handled)
		})
	}
}

func TestAGenericResultHasItsTrueType(t *testing.T) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/workers", []string{"exits"})
	w.stopAt("generic")
	if got := w.step(api.StepOut).Returned; len(got) != 1 || got[0].Type != "*main.order" || !strings.Contains(got[0].Value, "964") {
		t.Errorf("the call returned %+v, want order 964", got)
	}
}
