package stitch

import (
	"testing"

	"lull.example/lull/internal/api"
)

func TestTitlesPassOverSharedPlumbing(t *testing.T) {
	caller := func(handler string, calls ...api.Call) api.Call {
		return api.Call{Frames: []api.Frame{{Function: "grpc.Invoke", Library: true}, {Function: "mesh.Call"}, {Function: handler}, {Function: "mesh.Serve"}}, Calls: calls}
	}
	root := caller("checkout", caller("pricing", api.Call{Frames: []api.Frame{{Gap: api.GapUntraced}}}))
	pickTitles(&root)
	if got := [...]int{root.Title, root.Calls[0].Title, root.Calls[0].Calls[0].Title}; got != [...]int{2, 2, 0} {
		t.Fatalf("the titles are frames %v", got)
	}
}
