package taking

import (
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestACallersWaitsAddUpOverAllHosts(t *testing.T) {
	var c Service
	var now time.Duration
	for callee, call := range []struct {
		request uint64 // of the caller, on one goroutine
		want    time.Duration
	}{{1, 10}, {1, 20}, {1, 30}, {2, 10}} {
		work := []hostapi.Work{{Incarnation: 100 + uint64(callee), Request: 1}, {}, {Incarnation: 1, Request: call.request, Goroutine: 7}}
		if got := must.Get(c.NoteDelay(t.Context(), hostapi.Delay{Work: work, From: now, To: now + 10})); got != call.want {
			t.Errorf("after call %d the sum is %v, and not %v", callee, got, call.want)
		}
		now += 10
	}
}
