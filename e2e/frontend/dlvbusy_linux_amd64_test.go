package frontend

import (
	"context"
	"sync"
	"testing"

	delve "github.com/go-delve/delve/service/api"

	"lull.example/lull/e2e/rig"
)

// Requests never cease, so hits of the breakpoint with no condition are on their way at each stage of the change.
func TestDelvesConditionOnABusyLineShowsOnlyHitsThatMeetIt(t *testing.T) {
	for _, role := range []string{"debug", "snapshot"} {
		t.Run(role, func(t *testing.T) {
			s := startShop(t)
			d := s.invite("ann", role).connectDelve("pricing")
			ctx, stop := context.WithCancel(t.Context())
			var load sync.WaitGroup
			for range 3 {
				load.Go(func() {
					for i := 0; ctx.Err() == nil; i++ {
						s.order(i % 20)()
					}
				})
			}
			defer load.Wait()
			defer func() { rig.Check(t, d.Detach(false)) }() // which ends its stop
			defer stop()
			for range 5 {
				set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
				set.Cond = "quantity == 13"
				rig.Check(t, d.AmendBreakpoint(set))
				for range 2 {
					d.continueOnce()
					equal(t, "the quantity", d.value("quantity"), "13")
				}
				rig.Must(d.ClearBreakpoint(set.ID))
			}
		})
	}
}
