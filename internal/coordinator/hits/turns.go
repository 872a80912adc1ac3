package hits

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"lull.example/lull/internal/base/store"
)

// listings limits how many pages are read at once. Go's scheduler has no priorities, so
// heartbeats and clock grants would otherwise wait behind every user who lists hits.
var listings = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)/2 + 1))

func (s *Store) viewInTurn(ctx context.Context, read func(*store.Tx)) error {
	err := listings.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer listings.Release(1)
	return s.db.View(read)
}
