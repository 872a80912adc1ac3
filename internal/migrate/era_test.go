package migrate

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hostapi"
)

// e2e/sharing has such states in real fleets.
func TestOnlyARestoreByTheFifthReleaseGetsAnUnprovenEra(t *testing.T) {
	for name, test := range map[string]struct {
		history      map[string]string
		stored, want int64
	}{
		"never restored":              {},
		"restored by the fifth":       {history: map[string]string{"gap": "some"}, want: 5},
		"recovered by a later one":    {history: map[string]string{"gap": "some", "era": "yes"}},
		"given an era by a later one": {history: map[string]string{"gap": "some"}, stored: 9, want: 9},
	} {
		db, eras := storetest.Open(t), store.Table[int64]("era")
		must.Succeed(t, db.Update(func(tx *store.Tx) {
			store.Table[hostapi.Orders]("orders").Put(tx, "orders", hostapi.Orders{Commit: hostapi.Commit{Era: 5}})
			eras.Put(tx, "era", test.stored)
			for key, fact := range test.history {
				store.Table[string]("history").Put(tx, key, fact)
			}
		}))
		must.Succeed(t, Era(db))
		era, isUnproven := must.Get(eras.Load(db, "era")), must.Get(store.Table[bool]("era-unproven").Load(db, "era"))
		if era != test.want || isUnproven != (test.want != test.stored) {
			t.Errorf("%s: the era is %d, and it is unproven: %v", name, era, isUnproven)
		}
	}
}
