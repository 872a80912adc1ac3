package outbox

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestASecondLostDiskIsNoticed(t *testing.T) {
	wait := func(o *Outbox, numbers ...int) {
		for _, number := range numbers {
			pass := capture(number)
			pass.HitCondition, pass.Waits = ">= 1", hitlog.Place{Key: 1, Epoch: 2, Pass: uint64(number)}
			must.Succeed(t, o.save([]hostapi.HitRecord{pass}, func(*store.Tx) {}))
		}
	}
	old := open(t)
	wait(old, 1, 2, 3)
	wait(must.Get(Open(open(t).db, old.losses)), 4)
	old.losses.Flush()
	before := old.losses.At(1)
	must.Get(Open(old.db, old.losses))
	if old.losses.Flush(); before != 3 || old.losses.At(1) != 1 { // the first disk's are back
		t.Errorf("%d passes count as lost with the first disk, which had 3, and %d with the second, which had 1", before, old.losses.At(1))
	}
}
