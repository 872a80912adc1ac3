//go:build linux

package stepping

import (
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestAStepIntoALiteralOfOneLineEndsBeforeItsWork(t *testing.T) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/literal", []string{"front"}, "--debug-main")
	rig.Until(t, "the member listens", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == 1 })
	w.breakAt("front", "call", "--times", "1")
	answer := w.get("/?", 1)
	w.Wait()
	w.expect(api.StepInto, "front", "literal")
	w.expectValue("n", "5")
	w.expectValue("c.total", "100")
	w.Do("set", "c.total = 200")
	w.finish(answer, "205")
}
