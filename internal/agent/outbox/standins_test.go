package outbox

import (
	"context"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

func TestStandInIsListedOnlyIfItsHitIsNot(t *testing.T) {
	o := open(t)
	for number := range 2 {
		must.Succeed(t, o.StandIn(stripped(capture(number), "it stands in")))
	}
	must.Succeed(t, o.save([]hostapi.HitRecord{capture(0)}, func(*store.Tx) {}))

	next := must.Get(Open(o.db, o.losses))
	if len(next.queue) != 1 {
		t.Fatalf("the next agent has %d stand-ins", len(next.queue))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = next.Write(ctx, nil, nil) }()
	must.Succeed(t, next.Flush(ctx))
	must.Succeed(t, o.db.View(func(tx *store.Tx) {
		finished, _ := hitlog.Find(tx, "0")
		if standIn, found := hitlog.Find(tx, "1"); !found || !standIn.Skipped || finished.Skipped {
			t.Errorf("the hits are %+v and %+v", finished.Hit, standIn.Hit)
		}
	}))
	if left := must.Get(Open(o.db, o.losses)).queue; len(left) > 0 {
		t.Error("a stand-in stayed")
	}
}
