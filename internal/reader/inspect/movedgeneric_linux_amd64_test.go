package inspect

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

func TestAGenericLocalOnTheHeapHasItsTrueType(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "movedgeneric", "debug-main")
	frame := x.frames(x.stopAt("main.probe"))[1]
	equal(t, "the argument's type", x.eval(frame, "items").Type, "[]*main.order")
	var showed error
	moved := x.eval(frame, "moved")
	if moved.Type != "*main.order" {
		showed = fmt.Errorf("moved is %s", moved.Value)
	}
	knownbug.Expect(t, "captured-variable-shown-as-shape", showed)
}
