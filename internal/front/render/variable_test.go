package render

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestAStartHidesNoValueThatHasNoElements(t *testing.T) {
	var out strings.Builder
	long := strings.Repeat("x", 2*widestValue)
	New(&out, false).Value(api.Variable{Type: "string", Value: long}, api.Page{Start: 2})
	if out.String() != long+"\n" {
		t.Errorf("got %q", out.String())
	}
}
