package trap

import (
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/inject/trap/cond"
)

// runUpDebt leaves the process as if it had long been waiting for an agent in vain.
func (x *target) runUpDebt() { x.header.debtEnd = x.page.Real() + int64(time.Hour) }

func (x *target) hasCopy(hit Hit) bool {
	_, err := x.Thread(hit)
	return err == nil
}

func TestAThreadIsCopiedWhileASlotIsFreeWhateverTheDebt(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{ID: 1, Places: x.entry("main.work"), Mode: Capture})
	x.runUpDebt()
	for range 3 {
		x.ask("work", 1, copySlots+5)
		for i, hit := range x.fresh() {
			if x.hasCopy(hit) != (i < copySlots) {
				t.Fatalf("pass %d has the outcome %d", i, hit.Outcome)
			}
			x.Release(hit)
		}
	}
}

func TestAFloodLeavesAQuietBreakpointItsCopy(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{ID: 1, Places: x.entry("main.work"), Mode: Capture})
	x.arm(Breakpoint{ID: 2, Places: x.entry("main.scale"), Mode: Capture})
	x.ask("work", 1, 1000)
	x.runUpDebt()
	x.ask("scale", 1)
	x.header.debtEnd = 0 // as when it has been paid off
	x.ask("work", 1, 1000)
	hits := x.fresh()
	if quiet := hits[slices.IndexFunc(hits, func(hit Hit) bool { return hit.Breakpoint == 2 })]; !x.hasCopy(quiet) {
		t.Errorf("the quiet breakpoint's hit has no copy: %+v", quiet)
	}
}

func TestTheFirstFaultsAreListedAndAllAreCounted(t *testing.T) {
	const listed, passes = 5, 20
	x := start(t)
	places := x.entry("main.work")
	places[0].Condition = cond.Load(cond.Const(0), 8)
	x.allowHolds(patience)
	x.arm(Breakpoint{ID: 1, Places: places, Mode: Stop, ListedFaults: listed})
	x.ask("work", 1, passes)
	hits := x.fresh()
	for _, hit := range hits {
		if hit.Marks != Faulted || hit.Fault != cond.NilPointer || hit.Pass != 0 || hit.Outcome != Recorded {
			t.Errorf("a pass is %+v", hit)
		}
	}
	if counted := x.Faults(1)[cond.NilPointer]; len(hits) != listed || counted != passes || x.clockHeld() {
		t.Errorf("%d passes are listed, and %d counted", len(hits), counted)
	}
	if err := x.Disarm(1); err != nil {
		t.Fatal(err)
	}
	if rest := x.UnlistedFaults(1)[cond.NilPointer]; rest != passes-listed {
		t.Errorf("once it is cleared, %d passes count as unlisted", rest)
	}
}
