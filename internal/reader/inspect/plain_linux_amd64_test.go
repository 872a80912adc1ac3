package inspect

import "testing"

func TestAStoreThatMayBeMergedHidesNoPlainVariable(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "plain", "default")
	x.expectShown(x.frames(x.stopAt(markIn("plain", "assigned")))[0].Place, map[string]string{"word": `""`, "n": "2"})
}
