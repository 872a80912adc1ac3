package counts

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/inject/trap"
)

func TestANewAgentTellsOfPassesThatWaitForAReader(t *testing.T) {
	for after, inCounter := range map[string]uint64{"a reboot": 0, "a restart": 3} {
		areUnread := true
		table := New(Config{
			Counters: must.Get(trap.OpenCounters(filepath.Join(t.TempDir(), "counts"))), Outbox: must.Get(outbox.Open(storetest.Open(t), new(losses.Table))),
			Now: func() int64 { return 1 }, Unread: func(int) bool { return areUnread },
			Untested: func(int) (none hitcount.Watermark) { return none },
		})
		must.Get(table.get(Spec{Breakpoint: 1, Key: 7, HitCondition: "== 5"})).Passes.Add(inCounter)
		if word := table.Waiting(1, 0); word.Since != hitcount.AnyTime || word.Untested < 3 {
			t.Errorf("after %s, with 3 passes in the reader's queue, it says %+v", after, word)
		}
		areUnread = false
		if word := table.Waiting(1, 0); word.Watermark != (hitcount.Watermark{}) {
			t.Errorf("after %s, with none left, it says %+v", after, word)
		}
	}
}
