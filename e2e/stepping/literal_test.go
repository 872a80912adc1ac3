//go:build linux

package stepping

import (
	"path/filepath"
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
