package counts

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// oneCleared has only breakpoint 1, which has been cleared.
type oneCleared struct{ noOrders }

func (oneCleared) KnownIDs() []int { return []int{1} }
func (oneCleared) Intent(int) (hostapi.Intent, bool) {
	return hostapi.Intent{BreakpointSpec: api.BreakpointSpec{HitCondition: "% 3"}}, true
}

func TestTheNextAgentWindsUpAClearedBreakpointsCounter(t *testing.T) {
	config := Config{Counters: must.Get(trap.OpenCounters(filepath.Join(t.TempDir(), "counts"))), Orders: oneCleared{}, Now: func() int64 { return 1 }}
	intent, _ := config.Orders.Intent(1)
	must.Get(New(config).CounterFor(1, intent, new(hostapi.Plan)))
	next := New(config)
	if next.Follow(); next.IsFlushed() {
		t.Error("the counter's share would never be given back")
	}
}
