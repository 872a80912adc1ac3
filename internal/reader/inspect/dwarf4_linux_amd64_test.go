package inspect

import "testing"

func TestVariablesAreReadFromDWARF4(t *testing.T) {
	t.Setenv("GOEXPERIMENT", "nodwarf5")
	x := startWritten(t, "inferred", "plain")
	x.expectShown(x.frames(x.stopAt(markIn("inferred", "computes")))[0].Place, map[string]string{"sum": "16", "o.items": "0"})
}
