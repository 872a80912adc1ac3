package counts

import (
	"errors"
	"testing"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
)

// onFullDisk starts a coordinator whose transactions all fail. Each begins with what others does, as if they shared it.
func (f *fleet) onFullDisk(others func(*store.Tx)) {
	f.hosts = []string{"a"}
	f.start(f.db.Through(func(change func(*store.Tx)) error {
		tx := store.Memory{}.Tx()
		others(tx)
		change(tx)
		return errors.New("no room")
	}))
}

func TestAHitInAFailedTransactionKeepsItsPlace(t *testing.T) {
	f, first := newFleet(t, "", 1), passAt(1, 1)
	var sent []hitlog.Record
	f.onFullDisk(func(tx *store.Tx) { (&hitlog.Log{Limits: hitlog.Limits{Hits: 9}, Run: 1}).Add(tx, "a", sent...) })
	f.report("a", hitcount.Report{Epoch: 10, Wanted: 1}, first)
	sent = append(sent, first.Record)
	f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 2})
	sent = nil
	if f.report("a", hitcount.Report{Epoch: 11, Wanted: 1}, passAt(3, 1)).Rulings["3"].Met {
		t.Error("a second pass is a hit")
	}
}

func TestHitsThatWereNeverStoredKeepTheirPlacesThroughARestart(t *testing.T) {
	f := newFleet(t, "", 2)
	f.onFullDisk(func(*store.Tx) {})
	f.spec.Unstored = []hitlog.Record{passAt(1, 1).Record}
	reply := f.report("a", hitcount.Report{Epoch: 10, Decided: 1, Limit: 1, Wanted: 3}, passAt(2, 2), passAt(3, 3))
	if !reply.Rulings["2"].Met || reply.Rulings["3"].Met {
		t.Errorf("the rulings are %+v", reply.Rulings)
	}
}
