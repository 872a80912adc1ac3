package hitlog

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

// BenchmarkAdd gives the time for each hit, in a log that is at its limit after 200,000.
func BenchmarkAdd(b *testing.B) {
	db := must.Get(store.Open(filepath.Join(b.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	log, n := Log{Limits{Hits: 200_000, StackBytes: 1 << 20}, NewRun()}, 0
	var batch []Record
	for b.Loop() {
		n++
		if batch = append(batch, Record{Hit: api.Hit{
			ID: fmt.Sprintf("%012x-%d", n%20*7919, n/20), Breakpoint: 1, Process: "pricing-1", Group: "pricing", Host: "h1", Owner: "ada", Kind: api.HitLog,
			File: "shop.example/shop/pricing/quote.go", Line: 42, Function: "main.quote", Time: time.Now(), Message: "order 7",
		}}); len(batch) == 500 {
			must.Succeed(b, db.Update(func(tx *store.Tx) { log.Add(tx, "", batch...) }))
			batch = nil
		}
	}
}
