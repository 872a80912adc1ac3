package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image/copier"
)

func TestACopyCallsNoPointerFreedThatTheStopShowed(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("spent").Write(r.dir))
	r.compile()
	x := r.start(t)
	hit := x.stopAt("main.ship")
	stop := x.frames(hit)
	equal(t, "what is outside the heap", x.eval(frameOf(t, stop, "main.join"), "program[0] == '/'").Value, "true")
	for _, frozen := range []bool{true, false} {
		copied := x.copyHit(hit, copier.Options{Frozen: frozen})
		equal(t, "frames", len(copied.Frames), len(stop))
		for i, frame := range stop {
			for _, shown := range frame.Locals {
				later := variable(copied.Frames[i].Locals, shown.Name)
				mayLack := !frozen || shown.Name == "program" || shown.Name == "ctx"
				if later.Value != shown.Value && (!mayLack || !isNotCaptured(later)) {
					t.Errorf("frozen %v, frame %d: %s was %s, and the copy has %s", frozen, i, shown.Name, shown.Value, later.Value)
				}
			}
		}
	}
}

func isNotCaptured(v api.Variable) bool { return strings.Contains(v.Value, "not captured") }
