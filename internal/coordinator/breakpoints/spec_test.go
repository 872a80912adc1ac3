package breakpoints

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestSpecsThatSayTooMuchOrNothingAreRefused(t *testing.T) {
	long := strings.Repeat("x", 60_000)
	for name, spec := range map[string]api.BreakpointSpec{
		"a long in_module": {InModule: long}, "a long own_copy": {OwnCopy: long}, "a header with no pair": {Header: "\n"}, "a query with no pair": {Query: "\n\n"},
	} {
		spec.Group, spec.Location = "pricing", "quote.go:4"
		if CheckSpec(spec) == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	if err := CheckSpec(api.BreakpointSpec{Group: "pricing", Location: "quote.go:4", Log: long[:4000], InModule: long[:200], OwnCopy: long[:500], Header: "a=b"}); err != nil {
		t.Error(err)
	}
}
