package hits

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

func TestAListingWaitsWhileOthersHaveEveryTurn(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	s := New(db, nil)
	for _, request := range []api.HitsRequest{{}, {Back: true, Latest: 1}} {
		var taken int64
		for listings.TryAcquire(1) {
			taken++
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		_, err := s.page(ctx, request, "")
		cancel()
		listings.Release(taken)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%+v gave %v", request, err)
		}
		must.Get(s.page(t.Context(), request, ""))
	}
}
