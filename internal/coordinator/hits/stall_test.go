package hits

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
)

func TestAListSaysThatTheDiskHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, mended := storetest.Open(t), make(chan struct{})
		s := New(db, func(context.Context, bool) string { return "" })
		lacking := func() string { return must.Get(s.List(t.Context(), api.HitsRequest{}, "")).Incomplete }
		go func() { _ = db.Update(func(*store.Tx) { <-mended }) }()
		time.Sleep(2 * store.StallLimit)
		during := lacking()
		close(mended)
		synctest.Wait()
		if after := lacking(); !strings.Contains(during, "stalled") || after != "" {
			t.Errorf("it says %q, and then %q", during, after)
		}
	})
}
