package outbox

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestABreakpointWaitsForAFloodOnlyIfItHasHitsInIt(t *testing.T) {
	o := open(t)
	write := func(id string, breakpoint int) hitlog.Versions {
		must.Succeed(t, o.save([]hostapi.HitRecord{{Hit: api.Hit{ID: id, Breakpoint: breakpoint}}}, func(*store.Tx) {}))
		return hitlog.Versions{o.lastWrite.Run: o.lastWrite.Number}
	}
	expect := func(when string, waits bool) {
		t.Helper()
		if o.SendsOnlyOthers(func(breakpoint int) bool { return breakpoint == 2 }) == waits {
			t.Errorf("%s, it waits: %v", when, !waits)
		}
	}
	own, flood := write("a", 2), write("b", 1)
	o.Compared(flood, nil)
	expect("before its hit is sent", true)
	o.Compared(flood, own)
	expect("once that is sent", false)
	better := write("a", 2)
	expect("with a better reading", true)
	o.Compared(hitlog.Versions{7: 1}, better)
	expect("while an earlier run's hits are not sent", true)
}
