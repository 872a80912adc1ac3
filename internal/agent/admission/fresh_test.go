package admission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/hostapi"
)

type learner struct {
	fakeHost
	newest atomic.Int64
}

func (l *learner) Learn(intents hostapi.Registry[hostapi.Intent]) {
	l.newest.Store(int64(intents.LastID))
}

// The breakpoint is set during an earlier start's poll, or just after it.
func TestStartLearnsOfABreakpointThatWasSetJustBeforeIt(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for _, after := range []time.Duration{roundTrip / 2, 2 * roundTrip} {
		synctest.Test(t, func(t *testing.T) {
			var host learner
			var peerHas atomic.Int64
			gate := New(&host, func(context.Context, bool) peers.Poll {
				intents := hostapi.Registry[hostapi.Intent]{LastID: int(peerHas.Load())}
				time.Sleep(roundTrip)
				return peers.Poll{Others: 1, Answers: 1, Intents: []hostapi.Registry[hostapi.Intent]{intents}}
			})
			go gate.CatchUp(t.Context())
			time.Sleep(after)
			peerHas.Store(1)
			if gate.CatchUp(t.Context()); host.newest.Load() != 1 {
				t.Errorf("a member that starts %v after another lacks the breakpoint", after)
			}
		})
	}
}
