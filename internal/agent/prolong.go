package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
)

const (
	// brakeAfter spares the fleet's clock when a large capture is quick.
	brakeAfter = 10 * time.Millisecond
	// longestProlonged is in real time, for a clock that stands still.
	longestProlonged = 200 * time.Millisecond
	prolongPeriod    = 2 * time.Millisecond
)

// prolongPark lets a large capture's thread wait for copier.LongestPark of fleet time, and slows the
// clock so that this is enough. The park is granted bit by bit, so it ends in time whoever stalls.
func (v *visit) prolongPark() (done func()) {
	a := v.hits
	ctx, done := context.WithCancel(a.ctx)
	began := a.fleetTime() - v.age()
	go func() {
		for ; ctx.Err() == nil; notify.Sleep(ctx, prolongPeriod) {
			age := v.age() // first, so that a stall between the two readings grants too little
			left := copier.LongestPark - (a.fleetTime() - began)
			if left <= 0 || !v.Member.Traps.ExtendBy(v.Hit, min(age+left, longestProlonged)-trap.DefaultParkLimit) {
				return
			}
		}
	}()
	go func() {
		notify.Sleep(ctx, brakeAfter-v.age())
		if ctx.Err() == nil && a.uplink.Connected() {
			defer a.governor.Brake(ctx, brake.LargeCapture, hostapi.Payer{User: v.intent.Owner, Breakpoint: int(v.Breakpoint), Weight: 1})()
			<-ctx.Done()
		}
	}()
	return done
}
