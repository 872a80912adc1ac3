package stacks

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token"
)

func TestWalkReadsEachCallerOnceAndGoesOnPastAGap(t *testing.T) {
	const depth, silent = 6, 3
	link := func(hop int) token.Link {
		if hop > depth {
			return token.Link{}
		}
		return token.Link{Incarnation: token.Incarnation(hop)}
	}
	originOf := func(hop int) hostapi.Origin { return hostapi.Origin{Caller: link(hop + 1), Above: link(hop + 2)} }
	var reads atomic.Int32
	w := &walk[token.Link]{read: func(at token.Link) (token.Link, hostapi.Origin) {
		if reads.Add(1); at == link(silent) {
			return at, hostapi.Origin{Missing: true}
		}
		return at, originOf(int(at.Incarnation))
	}}
	if list := w.callers(t.Context(), originOf(0)); len(list) != depth || reads.Load() != depth || list[silent] != link(silent+1) {
		t.Errorf("%d reads gave %+v", reads.Load(), list)
	}
}

// In a bubble, time passes only while everything waits.
func TestEndOfAPauseWaitsForItsStacksButOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fresh Fresh
		began := time.Now()
		fresh.expect("a1", "h1")
		time.AfterFunc(time.Millisecond, func() { fresh.arrive("a1", "h2", image.Stack{{Process: "forged"}}) })
		time.AfterFunc(time.Second, func() { fresh.arrive("a1", "h1", image.Stack{{Process: "own"}}) })
		if stack := fresh.get(t.Context(), "a1"); len(stack) != 1 || stack[0].Process != "own" || time.Since(began) != time.Second {
			t.Errorf("got %+v after %v", stack, time.Since(began))
		}
		fresh.expect("a2", "h1")
		if fresh.Await(t.Context()); time.Since(began) != time.Second+recordPatience {
			t.Errorf("a silent host held the pause for %v", time.Since(began))
		}
	})
}
