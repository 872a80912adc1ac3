package dlv

import (
	"strings"
	"testing"
)

func TestATracepointIsRefusedACountThatWouldDrift(t *testing.T) {
	err := new(session).arm(t.Context(), new(breakpoint), breakpointView{Tracepoint: true, HitCond: "% 4", TotalHitCount: 1})
	if err == nil || !strings.Contains(err.Error(), "set it anew") {
		t.Errorf("it gives %v", err)
	}
}
