package agent

import (
	"testing"
	"testing/synctest"

	"lull.example/lull/internal/budget"
	"lull.example/lull/internal/hostapi"
)

func TestLimitsForgetClearedBreakpoints(t *testing.T) {
	var limits captureLimits
	limits.allow(1)
	limits.allow(2)
	limits.keepOnly(map[int]hostapi.Intent{2: {}})
	if len(limits.limiters) != 1 || limits.limiters[2] == nil {
		t.Errorf("kept %v, want only that of breakpoint 2", limits.limiters)
	}
}

func TestCallersHostAsksForAWaitBeforeItRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, warned := &agent{budget: budget.New(1)}, false
		for range 10_000 {
			part, _ := a.segment(t.Context(), hostapi.SegmentRequest{Capture: 1})
			if part.Refused {
				if stop, _ := a.segment(t.Context(), hostapi.SegmentRequest{}); !warned || !part.Missing || stop.Refused {
					t.Errorf("warned %v; a capture got %+v, and a stop %+v", warned, part, stop)
				}
				return
			}
			warned = part.Wait > 0
		}
		t.Error("it never refused")
	})
}
