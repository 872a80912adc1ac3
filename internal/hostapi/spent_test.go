package hostapi

import "testing"

func TestALostSnapshotLeavesABreakpointAsItsOwnerSetIt(t *testing.T) {
	for _, isDisabled := range []bool{false, true} {
		var intent Intent
		intent.Disabled = isDisabled
		spent := intent.WithSpent(true).WithSpent(true)
		if !spent.Spent || !spent.Disabled {
			t.Errorf("a spent breakpoint is %+v", spent)
		}
		for _, back := range []Intent{spent.WithSpent(false), intent.WithSpent(false)} {
			if back.Spent || back.Disabled != isDisabled {
				t.Errorf("its owner left it with Disabled %v, and it comes back with %v", isDisabled, back.Disabled)
			}
		}
	}
}
