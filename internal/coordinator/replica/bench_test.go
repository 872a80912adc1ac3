package replica

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// The members share this process, and the disk of the temporary folder.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{1, 3} {
		for _, batch := range []int{1, 500} {
			b.Run(fmt.Sprintf("members=%d/hits=%d", size, batch), func(b *testing.B) {
				_, term := startGroup(b, size, 0).leader()
				log := hitlog.Log{Limits: hitlog.Limits{Hits: 2_000_000, StackBytes: 1 << 30}, Run: 1}
				records, n := make([]hitlog.Record, batch), 0
				for b.Loop() {
					for i := range records {
						n++
						records[i].Hit = api.Hit{
							ID: fmt.Sprintf("%012x-%d", n%20*7919, n/20), Breakpoint: 1, Process: "pricing-1", Group: "pricing", Host: "h1", Owner: "ada", Kind: api.HitLog,
							File: "shop.example/shop/pricing/quote.go", Line: 42, Function: "main.quote", Time: time.Now(), Message: fmt.Sprint("order ", n),
						}
					}
					must.Succeed(b, term.DB.Update(func(tx *store.Tx) { log.Add(tx, "h1", records...) }))
				}
				b.ReportMetric(float64(n)/b.Elapsed().Seconds(), "hits/s")
			})
		}
	}
}
