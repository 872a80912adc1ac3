package losses

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestAnUndecidedPassStaysInItsSumThroughAKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
		orders := hostapi.Orders{Intents: hostapi.Registry[hostapi.Intent]{}.With(1, hostapi.Intent{})}
		agent := func() *Table { return must.Get(Open(dir, orders, func() {}, time.Now)) }
		agent().Fail(1, "a nil pointer")
		var showed error
		if len(agent().FaultsAt(1)) == 0 {
			showed = errors.New("an agent that follows at once has no count of the pass")
		}
		knownbug.Expect(t, "agent-kill-skews-undecided-sums", showed)
		if time.Sleep(2 * lossDelay); len(agent().FaultsAt(1)) != 1 {
			t.Error("the count is never saved")
		}
	})
}
