package frontend

import (
	"fmt"
	"slices"
	"testing"

	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/e2e/rig"
)

func TestDelvesClientPagesAMap(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	price := s.order(6)
	d.continueOnce()
	var values []string
	for _, expr := range []string{"limits", "limits[1:]"} {
		page := rig.Must(d.EvalVariable(delve.EvalScope{GoroutineID: -1}, expr, delve.LoadConfig{MaxArrayValues: 1}))
		equal(t, "the length of "+expr+", its children and its key's", fmt.Sprint(page.Len, len(page.Children), len(page.Children[0].Children)), "2 2 1")
		equal(t, "the length of its key's first part", page.Children[0].Children[0].Len, 210)
		values = append(values, page.Children[1].Value)
	}
	equal(t, "the values", fmt.Sprint(slices.Sorted(slices.Values(values))), "[10 20]")
	inOrder(t, d.value("limits[2:]"), "out of bounds")
	inOrder(t, d.value("cents[1:]"), "cannot slice")
	s.Finish()
	equal(t, "the price", price(), "43")
}
