package trap

import "testing"

func TestEachBreakpointHasItsOwnCountOfLostHits(t *testing.T) {
	const first, second, later = 3, 3 + 128, 50
	x := start(t)
	x.arm(Breakpoint{ID: first, Places: x.entry("main.work"), Mode: Record})
	x.arm(Breakpoint{ID: second, Places: x.entry("main.work"), Mode: Record})
	const passes = largestWindow/2 + later
	x.ask("work", 1, passes)
	total := x.LostBy()
	for _, hit := range x.Hits(0) {
		total[hit.Breakpoint]++
	}
	if total[first] != passes || total[second] != passes {
		t.Errorf("of %d passes each, these were kept or counted as lost: %v", passes, total)
	}
}
