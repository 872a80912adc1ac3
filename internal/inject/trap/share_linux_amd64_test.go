package trap

import "testing"

func TestFloodLeavesRoomForAnotherBreakpoint(t *testing.T) {
	const hot, quiet, later = 3, 4, 50
	x := start(t)
	x.arm(Breakpoint{ID: hot, Places: x.entry("main.work"), Mode: Record})
	x.ask("work", 1, largestWindow)
	x.arm(Breakpoint{ID: quiet, Places: x.entry("main.work"), Mode: Record})
	x.ask("work", 1, later)
	kept := map[uint32]int{}
	for _, hit := range x.Hits(0) {
		kept[hit.Breakpoint]++
	}
	if lost := x.LostBy(); kept[hot] != largestWindow || kept[quiet] != later || lost[hot] != later || lost[quiet] != 0 {
		t.Errorf("these were kept: %v, and these lost: %v", kept, lost)
	}
}
