package trap

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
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
	var err error
	if total[first] != passes || total[second] != passes {
		err = fmt.Errorf("of %d passes each, these were kept or counted as lost: %v", passes, total)
	}
	knownbug.Expect(t, "breakpoints-share-skipped-count", err)
}
