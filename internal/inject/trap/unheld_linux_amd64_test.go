package trap

import (
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
)

// So does an agent of another release, which keeps the clock but cannot read the hits.
func TestThreadGoesOnIfItsHoldIsEndedWithoutIt(t *testing.T) {
	x := start(t)
	x.ask("ready")
	x.arm(Breakpoint{Places: x.entry("main.work")})
	x.allowHolds(time.Hour)
	x.send("work", 1, 1)
	hit := x.await()[0]
	must.Happen(t, "the clock is held", x.clockHeld)
	must.Get(x.page.Release(x.page.Mark(), func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}, HoldUntil: real + int64(time.Hour)}
	}))
	if x.answer(); x.IsParked(hit) {
		t.Error("the thread ran on, yet was still parked")
	}
}
