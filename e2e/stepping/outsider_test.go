//go:build linux

package stepping

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestAStepOffATimedHandlerWithNoCallerEndsInTheLibrary(t *testing.T) {
	t.Parallel()
	w := startDetached(t)
	rig.Ask[api.Breakpoint](w.User, "break", "front", "main.page", "--times", "1")
	answer := w.get("/timed/page?", 1)
	w.Wait()
	hit := w.step(api.StepOver)
	for hit.Function == "main.page" {
		hit = w.step(api.StepInto)
	}
	if !strings.HasPrefix(hit.Function, "net/http.") && !strings.HasPrefix(hit.Function, "http.") {
		t.Errorf("the step ended in %s", hit.Function)
	}
	w.finish(answer, "page")
}
