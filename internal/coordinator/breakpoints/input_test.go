package breakpoints

import (
	"testing"

	"lull.example/lull/internal/base/suggest"
)

func TestMistypedGroups(t *testing.T) {
	known := []string{"pricing", "api", "shard-a", "svc1", "gateway"}
	for name, want := range map[string]bool{
		"pricng": true, "pircing": true, "Pricing": true, "apj": true, "gatewya": true,
		"shard-b": false, "svc2": false, "pricing2": false, "pricing-2": false, "late": false, "billing": false,
	} {
		nearest, edits := suggest.Nearest(name, known)
		if got := LooksMistyped(name, nearest, edits); got != want {
			t.Errorf("looksMistyped(%q) = %v beside %q", name, got, nearest)
		}
	}
}
