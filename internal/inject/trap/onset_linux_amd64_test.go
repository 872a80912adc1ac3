package trap

import "testing"

func TestAFloodThatBeginsReplacesOnlyItsOwnCopies(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{ID: 1, Places: x.entry("main.work"), Mode: Capture})
	x.arm(Breakpoint{ID: 2, Places: x.entry("main.scale"), Mode: Capture})
	for range quietSlots {
		x.ask("scale", 1)
	}
	for range 2 * copySlots {
		x.header.debtEnd = 0
		x.ask("work", 1, 1)
	}
	hits := x.fresh()
	for i, hit := range hits {
		if (hit.Breakpoint == 2 || i == len(hits)-1) && !x.hasCopy(hit) {
			t.Errorf("pass %d, of breakpoint %d, has no copy", i, hit.Breakpoint)
		}
	}
}
