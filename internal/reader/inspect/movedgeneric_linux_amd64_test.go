package inspect

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

// shapesInMovedGeneric returns an error if a variable of that program lacks its true type at one of its probes.
func shapesInMovedGeneric(t *testing.T, build string) (showed error) {
	x := startWritten(t, "movedgeneric", build)
	x.arm(trap.Stop, "main.probe", "")
	x.send()
	for i, name := range []string{"moved", "moved", "inner", "inner"} {
		hit, _ := x.next()
		frame := x.frames(hit)[1]
		if i == 0 {
			equal(t, "the argument's type", x.eval(frame, "items").Type, "[]*main.order")
		}
		if got := x.eval(frame, name); got.Type != "*main.order" {
			showed = fmt.Errorf("on line %d, %s is %s", frame.Line, name, got.Value)
		}
		x.release(hit)
	}
	return showed
}

func TestAGenericLocalOnTheHeapHasItsTrueType(t *testing.T) {
	t.Parallel()
	must.Succeed(t, shapesInMovedGeneric(t, "debug-main"))
}

func TestAGenericLocalOnTheHeapHasItsTrueTypeInTheDefaultBuild(t *testing.T) {
	t.Parallel()
	must.Succeed(t, shapesInMovedGeneric(t, "default"))
}
