package outbox

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func TestAMoveEndsThoughTheDiskRefusesItsRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, removed, room := open(t), store.Table[bool]("removed"), time.Now().Add(time.Minute)
		go func() { _ = o.Write(t.Context(), nil, nil) }()
		must.Succeed(t, o.Move(t.Context(), []hostapi.HitRecord{capture(1)}, func(tx *store.Tx) {
			if removed.Put(tx, "copy", true); time.Now().Before(room) {
				removed.Put(tx, "", true) // an empty key fails the write
			}
		}))
		if kind, _ := o.WriteOf("1"); kind == "" || must.Get(removed.Load(o.db, "copy")) {
			t.Fatal("the hit is not stored, or the removal was not refused")
		}
		if time.Sleep(2 * time.Minute); !must.Get(removed.Load(o.db, "copy")) {
			t.Error("the copy stays once there is room")
		}
	})
}

func TestStoredPassesLeaveAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, thaw, spared := open(t), make(chan struct{}), make(chan bool, 1)
		defer synctest.Wait()
		defer close(thaw)
		o.db.Post(func(*store.Tx) { <-thaw }, func(error) {})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = o.Write(ctx, nil, func([]hostapi.HitRecord) error { spared <- true; return nil }) }()
		go func() { _ = o.Move(ctx, []hostapi.HitRecord{capture(1)}, func(*store.Tx) {}) }()
		var showed error
		select {
		case <-spared:
		case <-time.After(time.Minute):
			showed = errors.New("a pass that has been read does not reach the coordinator")
		}
		knownbug.Expect(t, "stored-passes-wait-for-failed-disk", showed)
	})
}
