package coordinator

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

func newTestDB(t *testing.T) *store.DB {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	return db
}
