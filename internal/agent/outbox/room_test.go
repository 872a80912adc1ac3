package outbox

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func open(t *testing.T) *Outbox {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	lost := must.Get(losses.Open(members.RunDir(filepath.Join(t.TempDir(), "none")), hostapi.Orders{}, func() {}, time.Now))
	return must.Get(Open(db, lost))
}

var largeStack = make([]byte, 1<<20)

func capture(number int) hostapi.HitRecord {
	return hostapi.HitRecord{Hit: api.Hit{ID: strconv.Itoa(number), Breakpoint: 1, Kind: api.HitCapture}, Stack: largeStack}
}

// expectStacks wants every hit, the first with their stacks, and the others with a reason.
func expectStacks(t *testing.T, hits []hostapi.HitRecord, count, bytes int) {
	if len(hits) != count {
		t.Fatalf("%d hits of %d are left", len(hits), count)
	}
	for i, hit := range hits {
		if whole := i < bytes/len(largeStack); hit.ID != strconv.Itoa(i) || whole != (hit.Stack != nil) || whole != (hit.Note == "") || whole == hit.Skipped {
			t.Fatalf("hit %d has %d bytes, and is %+v", i, len(hit.Stack), hit.Hit)
		}
	}
}

func TestHitsThatNoDiskTakesHaveBoundedMemory(t *testing.T) {
	const count = 1000
	o := open(t)
	must.Succeed(t, o.db.Close()) // as if it were full
	var hasRoom atomic.Bool
	var spared []hostapi.HitRecord
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_ = o.Write(ctx, nil, func(hits []hostapi.HitRecord) error {
			if !hasRoom.Load() {
				return errors.New("it is full too")
			}
			spared = append(spared, hits...)
			return nil
		})
	}()
	for number := range count {
		o.Expect(1)
		o.Add(capture(number), func() {})
	}
	hasRoom.Store(true)
	must.Succeed(t, o.Flush(ctx))
	expectStacks(t, spared, count, queueBytes)
	must.Succeed(t, o.AddAndWait(ctx, capture(count)))
	if spared[count].Stack == nil {
		t.Error("the room was not given back")
	}
}

func TestPassesThatWaitToBeCountedHaveBoundedRoom(t *testing.T) {
	const count = 50
	o := open(t)
	for range 2 { // the room is given back
		var passes, judged []hostapi.HitRecord
		for number := range count {
			pass := capture(number)
			pass.HitCondition, pass.Waits = ">= 1", hitlog.Place{Key: 1}
			passes = append(passes, pass)
		}
		must.Succeed(t, o.save(passes, func(*store.Tx) {}))
		for len(must.Get(o.Unjudged())) > 0 {
			must.Get(o.JudgeOldest(1, func(pass *hostapi.HitRecord) bool {
				judged = append(judged, *pass)
				return false
			}))
		}
		expectStacks(t, judged, count, waitingBytesEach)
	}
}
