package migrate

import (
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// Era stores the era of a state that the fifth release has restored. That release began an era for the hosts, in the orders, but none
// for the coordinators. A coordinator needs its era before it calls the others, so this is no step: each converts its own file,
// and all get the same result. Members that were lost before the restore have an earlier era.
func Era(db *store.DB) error {
	const key = "era"
	eras, history := store.Table[int64]("era"), store.Table[string]("history")
	missing, err := store.Read(db, func(tx *store.Tx) int64 {
		if eras.At(tx, key) != 0 || history.At(tx, "gap") == "" || history.At(tx, key) != "" {
			return 0
		}
		return store.Table[hostapi.Orders]("orders").At(tx, "orders").Commit.Era
	})
	if err != nil || missing == 0 {
		return err
	}
	return db.Update(func(tx *store.Tx) {
		eras.Put(tx, key, missing)
		store.Table[bool]("era-unproven").Put(tx, key, true) // the restore may have been a mistake
	})
}
