//go:build linux

package stepping

import (
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A step that runs one process reuses the callers that were read before it.
func TestCallersAreTrueAfterStepsAndAssignments(t *testing.T) {
	t.Parallel()
	w := startWalk(t, "--debug-main")
	w.breakAt("back", "handler-1", "--times", "1")
	answer := w.get("/front?via=back&", 6)
	w.Wait()
	expectCallersID := func(want string) (frame int) {
		t.Helper()
		frames := rig.Ask[api.Stack](w.User, "stack", "--locals").Frames
		frame = slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == "main.front" })
		if !slices.ContainsFunc(frames[frame].Locals, func(v api.Variable) bool { return v.Name == "id" && v.Value == want }) {
			t.Fatalf("the caller has %+v, want id = %s", frames[frame].Locals, want)
		}
		return frame
	}
	w.Do("set", "--frame", fmt.Sprint(expectCallersID("6")), "id = 77")
	w.expect(api.StepOver, "back", "handler-2")
	w.Do("set", "--frame", fmt.Sprint(expectCallersID("77")), "id = 78")
	expectCallersID("78")
	w.expect(api.StepOver, "back", "handler-end")
	expectCallersID("78")
	w.Finish()
	<-answer
}
