package inspecting

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// Each turn of the loop stops in the same frame of the same goroutine, so a late read finds a place that looks right.
func TestReadOfAHitNeverGivesALaterStopsValue(t *testing.T) {
	t.Parallel()
	const turns, readers = 60, 6
	d := start(t, woven(debugMain))
	d.arm(mark("body"))
	reply, calls := d.members[0].send("loop", turns), d.API()
	var answered atomic.Int64
	for turn := range turns {
		hit := d.Wait()
		ctx, stop := context.WithCancel(t.Context())
		var reading sync.WaitGroup
		before := answered.Load()
		for range readers {
			reading.Go(func() {
				for ctx.Err() == nil {
					if i, err := api.Eval.Call(t.Context(), calls, api.EvalRequest{Scope: api.Scope{Hit: hit.ID}, Expr: "i"}); err == nil && !i.Unavailable {
						answered.Add(1)
						equal(t, "i at hit "+hit.ID, i.Value, fmt.Sprint(turn))
					}
				}
			})
		}
		rig.Until(t, "the stop is being read", func() bool { return answered.Load() > before })
		d.Do("continue")
		stop()
		reading.Wait()
	}
	<-reply
}

func TestRefusedSetIsNotAuditedAsMade(t *testing.T) {
	t.Parallel()
	d := start(t, woven(debugMain))
	d.arm(mark("quote"))
	d.members[0].send("quote", 1)
	d.Wait()
	d.Refused("7.5", "set", "rate = 7.5")
	d.Do("set", "rate = 7")
	var sets []string
	for _, entry := range rig.Ask[api.AuditLog](d.User, "audit").Entries {
		if entry.Action == "set" {
			sets = append(sets, entry.Detail)
		}
	}
	equal(t, "the audited assignments", fmt.Sprint(sets), "[rate = 7 in depot-1 main.quote]")
}

// The end of a capture writes to the process, which may be while a reader plans the step's next move.
func TestStepsOverACapturingBreakpointFinish(t *testing.T) {
	t.Parallel()
	const steps = 100
	d := start(t, woven(debugMain), woven(debugMain))
	caller, callee := d.members[0], d.members[1]
	d.arm(mark("weigh"), "--capture")
	d.arm(mark("label"))
	for n := range steps {
		reply := caller.send("via/"+callee.address+"/label", n)
		d.Wait()
		equal(t, "the line after the step", rig.Ask[api.FleetState](d.User, "next").Hit.Line, lineOf("label")+1)
		d.Do("continue")
		<-reply
	}
}
