package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

func TestWhatAGenericLiteralCapturesHasItsTrueType(t *testing.T) {
	t.Parallel()
	want := map[string]string{
		"b": "*main.box[*main.order,*main.user]", "copied": "*main.order", "other": "*main.user",
		"changed": "*main.order", "list": "[]*main.user", "hidden": "*main.user",
	}
	for _, build := range []string{"debug-main", "default", "plain"} {
		t.Run(build, func(t *testing.T) {
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, written("literaltypes").Write(r.dir))
			r.compile()
			x := r.start(t)
			x.arm(trap.Stop, "main.probe", "")
			right, noted := 0, 0
			r.run(x, func(_ int, hit trap.Hit) {
				frame := must.Get(x.AtHit(hit, api.Detail{})).Frames[1]
				for _, v := range must.Get(x.Locals(frame.Place)) {
					switch {
					case v.Unavailable:
					case v.Type == want[v.Name]:
						right++
					case !strings.Contains(v.Type, "go.shape."):
						t.Errorf("%s has type %s", v.Name, v.Type)
					case strings.HasPrefix(v.Value, "unsafe.Pointer"):
						noted++
						equal(t, v.Value+" has a note", strings.HasSuffix(v.Value, "(its true type is optimised away)"), true)
						equal(t, "printed", x.eval(frame, v.Name).Value, v.Value)
					}
				}
			})
			// The DWARF may have no type parameter for a local in the heap, and the optimiser drops a dictionary that is not used.
			const arguments = 4
			if right+noted == 0 || build == "debug-main" && right < arguments {
				t.Errorf("%d have their true types, and %d a note", right, noted)
			}
		})
	}
}
