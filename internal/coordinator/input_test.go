package coordinator

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/suggest"
)

func TestMistypedGroups(t *testing.T) {
	known := []string{"pricing", "api", "shard-a", "svc1", "gateway"}
	for name, want := range map[string]bool{
		"pricng": true, "pircing": true, "Pricing": true, "apj": true, "gatewya": true,
		"shard-b": false, "svc2": false, "pricing2": false, "pricing-2": false, "late": false, "billing": false,
	} {
		nearest, edits := suggest.Nearest(name, known)
		if got := looksMistyped(name, nearest, edits); got != want {
			t.Errorf("looksMistyped(%q) = %v beside %q", name, got, nearest)
		}
	}
}

func TestFindRecorded(t *testing.T) {
	locals := []api.Variable{{Name: "order", Children: []api.Variable{
		{Name: "Items", Children: []api.Variable{{Name: "[0]", Value: "7"}}},
	}}}
	for expr, want := range map[string]string{
		"order.Items[0]":     "7",
		"(order).Items[ 0 ]": "7",
		"order.Itms":         `did you mean "Items"?`,
		"order.Items[0] + 1": "is a recording",
		"order.":             "not a Go expression",
	} {
		found, err := findRecorded(locals, expr, api.Page{})
		got := found.Value
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s = %q, want %q", expr, got, want)
		}
	}
}
