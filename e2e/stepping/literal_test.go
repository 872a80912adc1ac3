//go:build linux

package stepping

import (
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func stopLiteral(t *testing.T, line string) (walk, <-chan string) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/literal", []string{"front"}, "--debug-main")
	rig.Until(t, "the member listens", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == 1 })
	w.breakAt("front", line, "--times", "1")
	answer := w.get("/?", 1)
	w.Wait()
	return w, answer
}

func TestAStepIntoALiteralOfOneLineEndsBeforeItsWork(t *testing.T) {
	w, answer := stopLiteral(t, "call")
	w.expect(api.StepInto, "front", "literal")
	w.expectValue("n", "5")
	w.expectValue("c.total", "100")
	w.Do("set", "c.total = 200")
	w.finish(answer, "[205]")
}

func TestAStepOutOfACallbackDoesNotShowTheLibrarysResult(t *testing.T) {
	w, answer := stopLiteral(t, "callback")
	if hit := w.expect(api.StepInto, "front", "encode"); len(hit.Returned) > 0 && hit.Returned[0].Value != `"105"` {
		t.Errorf("the callback is said to have returned %+v", hit.Returned)
	}
	w.finish(answer, "[105]")
}

func TestAStepSaysWhenItsLineIsInferred(t *testing.T) {
	w, answer := stopLiteral(t, "encode")
	marked := 0
	for range 12 {
		hit := w.step(api.StepLibraries) // libraries stay optimised
		top := rig.Ask[api.Stack](w.User, "stack").Frames[0]
		if top.LineInferred != hit.LineInferred || hit.LineInferred && !top.Library {
			t.Errorf("at %s:%d, the step's mark is %v, and its frame's %v", hit.File, hit.Line, hit.LineInferred, top.LineInferred)
		}
		if hit.LineInferred && strings.Contains(w.Do("stack"), "(line inferred)") {
			marked++
		}
	}
	if marked == 0 {
		t.Error("no step in an optimised library was marked")
	}
	w.finish(answer, "[105]")
}
