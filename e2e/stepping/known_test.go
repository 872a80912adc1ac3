//go:build linux

package stepping

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

func TestAGenericResultThroughAnInterfaceHasItsTrueType(t *testing.T) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/shaped", []string{"exits"})
	w.stopAt("take")
	var err error
	if got := w.step(api.StepOut).Returned; len(got) != 1 {
		err = fmt.Errorf("the call returned %d values", len(got))
	} else if got[0].Type != "*main.order" {
		err = fmt.Errorf("an *order is shown as %s of type %s", got[0].Value, got[0].Type)
	}
	knownbug.Expect(t, "indirect-result-shown-as-shape", err)
}
