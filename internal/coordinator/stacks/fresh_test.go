package stacks

import (
	"context"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
)

func TestAStopAndItsStackAreStoredWithoutTheirHostsDisk(t *testing.T) {
	c, db := &Service{Ctx: t.Context(), Floor: floor.New(t.Context(), nil, nil, time.Minute, nil)}, storetest.Open(t)
	c.Hits = hits.New(db, func(context.Context, bool) string { return "" })
	c.Readers = readers.New(t.Context(), builds.Open(t.TempDir()), func() readers.Census { return readers.Census{} })
	stalled, recovered := make(chan struct{}), make(chan struct{})
	db.Post(func(*store.Tx) {
		close(stalled)
		<-recovered
	}, func(error) {})
	<-stalled
	hit := api.Hit{ID: "a1", Kind: api.HitStop}
	c.ExpectStack("h1", NewStoppedHit(hit, hostapi.Start{}), hostapi.Announcement{Hit: hostapi.HitRecord{Hit: hit}}, 0)
	if !c.Fresh.Show(t.Context(), &hit).Storing {
		t.Error("a stop that no disk has is shown as safe")
	}
	close(recovered)
	must.Happen(t, "the stop is shown as safe", func() bool { return !c.Fresh.Show(t.Context(), &hit).Storing })

	c.storeStack(hit.ID, "h1", image.Stack{{Incarnation: 1, Build: "lost", Image: []byte{1}}})
	if !c.Fresh.showFrames(t.Context(), hit.ID, []api.Frame{{Place: api.Place{Incarnation: 1}}}) {
		t.Error("a stack whose binary is on no disk is shown as safe")
	}
	if record := must.Get(c.Hits.Recording(hit.ID)); record.Stack == nil {
		t.Error("the stack was not stored")
	}
}
