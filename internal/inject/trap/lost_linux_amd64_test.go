package trap

import (
	"testing"

	"golang.org/x/sys/unix"
)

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

func TestLostHitsAreCountedApartForHundredsOfBreakpoints(t *testing.T) {
	const breakpoints = 300
	x := start(t)
	for id := range uint32(breakpoints) {
		x.arm(Breakpoint{ID: 1 + id, Places: x.entry("main.scale"), Mode: Record})
	}
	x.header.nothing[unix.SYS_GETTID/8] |= 1 << (unix.SYS_GETTID % 8)
	x.ask("sandbox", 1) // its one pass is lost to each of them
	lost := x.LostBy()
	for id := range uint32(breakpoints) {
		if lost[1+id] != 1 {
			t.Fatalf("breakpoint %d is charged with %d passes", 1+id, lost[1+id])
		}
	}
}
