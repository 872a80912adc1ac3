//go:build linux

package stepping

import (
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestAStepOutOfAGoroutineWhoseStarterHasYetToWait(t *testing.T) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/lagging", []string{"front"})
	rig.Until(t, "the member listens", func() bool { return len(rig.Must(filepath.Glob(filepath.Join(w.dir, "*@*")))) == 1 })
	stopChild := func(handler string) <-chan string {
		w.breakAt("front", handler+"-child", "--times", "1")
		answer := w.get("/"+handler+"?", 1)
		w.Wait()
		return answer
	}
	for _, handler := range []string{"joins", "groups"} {
		answer := stopChild(handler)
		w.expect(api.StepOut, "front", handler+"-wait", handler+"-after")
		w.finish(answer, "ok")
	}
	answer := stopChild("forgets")
	hit := w.step(api.StepOut)
	if !strings.Contains(hit.Note, "the goroutine is ending") {
		t.Errorf("with a starter that never waits, stepout ended at %+v", hit)
	}
	w.finish(answer, "ok")
}
