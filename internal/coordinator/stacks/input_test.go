package stacks

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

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
