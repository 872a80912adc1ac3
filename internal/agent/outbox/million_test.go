package outbox

import (
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestAPassThatHasNoRoomToWaitEndsItsCount(t *testing.T) {
	o := open(t)
	var passes []hostapi.HitRecord
	for number := range 3 {
		pass := capture(number)
		pass.Stack, pass.HitCondition, pass.Waits = nil, ">= 1", hitlog.Place{Key: 1}
		pass.Time = time.Unix(0, int64(100+number))
		passes = append(passes, pass)
	}
	must.Succeed(t, o.update(func(tx *store.Tx) {
		editRoom(tx, func(room *waitingRoom) { room.Waiting[1], room.Bytes[1] = KeptHits.Hits-2, 0 })
	}))
	must.Succeed(t, o.save(passes, func(*store.Tx) {}))
	if end := o.FullSince(1); end != 102 {
		t.Errorf("the count is to end at %d, and the third pass came at 102", end)
	}
	kept := ""
	must.Get(o.JudgeOldest(1, func(pass *hostapi.HitRecord) bool { kept += pass.ID; return false }))
	skipped := 0
	for _, run := range o.losses.RunsToList(true) {
		skipped += run.Passes
	}
	if kept[:2] != "01" || len(kept)+skipped != len(passes) {
		t.Errorf("the passes %s were kept, and %d counted as skipped", kept, skipped)
	}
}
