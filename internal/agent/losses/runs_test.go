package losses

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestAnHourOfOverflowIsListedExactlyInFewRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, from := members.RunDir(t.TempDir()), Source{9, "api-1", "api"}
		must.Succeed(t, os.Chmod(string(dir), 0o700))
		must.Succeed(t, os.WriteFile(dir.TrapFile(from.Incarnation), nil, 0o600))
		orders := hostapi.Orders{Fleet: "ours"}
		orders.Intents = orders.Intents.With(1, hostapi.Intent{})
		var table *Table
		listed, listings := map[string]Run{}, 0
		list := func(all bool) {
			table.ForgetListedRuns()
			for _, run := range table.RunsToList(all) {
				listed[run.ID] = run
				listings++
			}
		}
		const seconds, perSecond = 3600, 7
		for second := range uint64(seconds) {
			if second%1000 == 0 { // a new agent
				table = must.Get(Open(dir, orders, func() {}, time.Now))
			}
			table.Overflowed(from, (second+1)*perSecond, 1)
			list(false)
			time.Sleep(time.Second)
		}
		list(true)
		passes := 0
		for _, run := range listed {
			if passes += run.Passes; run.Source != from || run.Reason != api.NotRecorded || run.Last.Before(run.First) {
				t.Errorf("a run is %+v", run)
			}
		}
		if passes != seconds*perSecond || len(listed) > 15 || listings > seconds/4 {
			t.Errorf("%d runs, listed %d times, have %d passes", len(listed), listings, passes)
		}
		time.Sleep(2 * runGap)
		if list(false); table.HasRuns() {
			t.Error("runs that have ended are still kept")
		}
		table.Flush()
	})
}
