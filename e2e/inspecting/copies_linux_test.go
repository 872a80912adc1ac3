package inspecting

import (
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestHitNamesTheCopyOfALiteralThatRan(t *testing.T) {
	t.Parallel()
	d := start(t, rig.Program(rig.Lull(), "e2e/inspecting/testdata/copies"))
	d.arm("copies/main.go:14")
	var named, stacked []string
	d.eachStop(d.members[0].send("", 0), func(hit *api.Hit) {
		named, stacked = append(named, hit.Function), append(stacked, d.frames()[0].Function)
	})
	if len(stacked) != 2 || stacked[0] == stacked[1] {
		t.Fatalf("stopped in %q, want two different copies", stacked)
	}
	if !slices.Equal(named, stacked) {
		t.Errorf("the hits name %q, but their stacks begin in %q", named, stacked)
	}
}
