package inspect

import (
	"testing"

	"lull.example/lull/internal/api"
)

// Go makes the constant an int. The program has no such instance, so a refusal is right too.
func TestAConstantIsNotTakenForAnotherArgumentsElement(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"default", "plain"} {
		x := startWritten(t, "instances", build)
		place := x.frames(x.stopAt("main.report"))[0].Place
		x.expectShown(place, map[string]string{"halfOf(prices, seven)": "3.5", "halfOf(prices, float64(3))": "1.5"})
		if got, err := x.Eval(place, "halfOf(prices, 3)", api.Page{}); err == nil && got.Value != "1" {
			t.Errorf("in the %s build halfOf(prices, 3) is %s, and 1 in Go", build, got.Value)
		}
	}
}
