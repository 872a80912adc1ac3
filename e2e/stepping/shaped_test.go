//go:build linux

package stepping

import (
	"errors"
	"fmt"
	"testing"

	"lull.example/lull/internal/api"
)

// stepOutOfGeneric steps out of some calls that each return an *order.
func stepOutOfGeneric(t *testing.T, places ...string) (wrong error) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/shaped", []string{"exits"})
	for _, place := range places {
		w.stopAt(place)
		if got := w.step(api.StepOut).Returned; len(got) != 1 || got[0].Type != "*main.order" {
			wrong = errors.Join(wrong, fmt.Errorf("%s returned %+v", place, got))
		}
		w.Finish()
	}
	return wrong
}

func TestAGenericResultOfAnIndirectCallHasItsTrueType(t *testing.T) {
	if err := stepOutOfGeneric(t, "take", "same"); err != nil {
		t.Error(err)
	}
}

func TestAGenericResultHasItsTrueTypeWithNoDictionary(t *testing.T) {
	if err := stepOutOfGeneric(t, "peek", "inner", "wide", "unnamed", "deepest", "last"); err != nil {
		t.Error(err)
	}
}

func TestVariablesOfGenericCodeHaveTheirTrueTypesWithNoDictionary(t *testing.T) {
	t.Parallel()
	w := startProgram(t, "e2e/stepping/testdata/shaped", []string{"exits"})
	for _, place := range []string{"deepest", "last"} {
		w.stopAt(place)
		if got := w.Print("v.id"); got != "965" {
			t.Errorf("in %s, v.id is %s", place, got)
		}
		w.Finish()
	}
}
