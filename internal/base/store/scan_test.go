package store

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestABackwardScanPassesPagesThatItsTransactionHasEmptied(t *testing.T) {
	const log, size = Log[string]("log"), 300
	db := must.Get(Open(filepath.Join(t.TempDir(), "db"), Migration{}))
	defer db.Close()
	must.Succeed(t, db.Update(func(tx *Tx) {
		for range size {
			log.Append(tx, strings.Repeat("x", 200))
		}
	}))
	random := rand.New(rand.NewPCG(1, 1))
	spans := [][2]uint64{{100, 200}, {1, 200}, {100, size}, {1, size}}
	for range 200 {
		spans = append(spans, [2]uint64{random.Uint64N(size), random.Uint64N(size)})
	}
	for _, deleted := range spans {
		must.Get(db.Rehearse(func(tx *Tx) {
			for index := deleted[0]; index <= deleted[1]; index++ {
				log.Delete(tx, index)
			}
			for _, before := range []uint64{size + 1, 1 + random.Uint64N(size)} {
				var got, want []uint64
				for index := range log.Before(tx, before) {
					got = append(got, index)
				}
				for index := before - 1; index > 0; index-- {
					if index < deleted[0] || index > deleted[1] {
						want = append(want, index)
					}
				}
				if !slices.Equal(got, want) {
					t.Fatalf("without %v, %d entries come before %d, want %d", deleted, len(got), before, len(want))
				}
			}
		}))
	}
}
