package agent

import (
	"testing"

	"lull.example/lull/internal/hostapi"
)

func TestLimitsForgetClearedBreakpoints(t *testing.T) {
	limits := captureLimits{lost: map[int]int{1: 5, 2: 7}}
	limits.allow(1)
	limits.allow(2)
	limits.keepOnly(map[int]hostapi.Intent{2: {}})
	if len(limits.limiters) != 1 || limits.lostAt(1) != 0 || limits.lostAt(2) != 7 {
		t.Errorf("kept %v and %v, want only those of breakpoint 2", limits.limiters, limits.lost)
	}
}
