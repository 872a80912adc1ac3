package inspect

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

// Go makes the constant an int. The program has no such instance, so a refusal is right too.
func TestAConstantIsNotTakenForAnotherArgumentsElement(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("instances").Write(r.dir))
	r.compile()
	x := r.start(t)
	place := x.frames(x.stopAt("main.report"))[0].Place
	x.expectShown(place, map[string]string{"halfOf(prices, seven)": "3.5"})
	if got, err := x.Eval(place, "halfOf(prices, 3)", api.Page{}); err == nil && got.Value != "1" {
		t.Errorf("halfOf(prices, 3) is %s, and 1 in Go", got.Value)
	}
}
