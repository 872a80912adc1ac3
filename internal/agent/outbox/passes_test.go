package outbox

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestAPassThatTheNextAgentStoresAgainWaitsOnce(t *testing.T) {
	o, pass := open(t), capture(1)
	pass.HitCondition, pass.Waits = ">= 1", hitlog.Place{Key: 1, Epoch: 2, Pass: 3}
	for range 2 {
		o = must.Get(Open(o.db, o.losses))
		must.Succeed(t, o.save([]hostapi.HitRecord{pass}, func(*store.Tx) {}))
	}
	if waited := must.Get(o.JudgeOldest(1, func(*hostapi.HitRecord) bool { return false })); waited != 1 {
		t.Errorf("%d passes waited", waited)
	}
}
