package breakpoints

import (
	"strconv"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func TestFleetHasNoMoreCountedBreakpointsThanAHostCanCount(t *testing.T) {
	standing, counted := map[int]hostapi.Intent{}, api.BreakpointSpec{Times: 1}
	for id := 1; checkQuota(standing, "ada", counted) == nil; id++ {
		if standing[id] = (hostapi.Intent{BreakpointSpec: counted, Owner: strconv.Itoa(id)}); id > hitcount.MaxCounted {
			t.Fatal("one too many was accepted")
		}
	}
	if err := checkQuota(standing, "ada", api.BreakpointSpec{}); err != nil || len(standing) != hitcount.MaxCounted {
		t.Errorf("after %d counted breakpoints, a plain one gets %v", len(standing), err)
	}
}
