// Package storetest gives tests a database.
package storetest

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

// Open returns an empty database, which is closed when the test ends.
func Open(t testing.TB) *store.DB {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	return db
}
