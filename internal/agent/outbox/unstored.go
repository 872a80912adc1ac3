package outbox

import (
	"fmt"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// unstoredOf has the hits of a count that the coordinator has numbered, but could not store.
func unstoredOf(key uint64) store.Log[hostapi.HitRecord] {
	return store.Log[hostapi.HitRecord](fmt.Sprintf("unstored-hits-%x", key))
}

// Unstored returns the hits that AddUnstored has kept for a count.
func (o *Outbox) Unstored(key uint64) (hits []hostapi.HitRecord) {
	_ = o.db.View(func(tx *store.Tx) { // a damaged file restarts the agent
		for _, hit := range unstoredOf(key).After(tx, 0) {
			hits = append(hits, hit)
		}
	})
	return hits
}

// AddUnstored keeps hits that the coordinator has only in its memory. It does not wait long for the disk.
func (o *Outbox) AddUnstored(key uint64, hits []hostapi.HitRecord) {
	o.db.UpdateBriefly(func(tx *store.Tx) {
		for _, hit := range hits {
			unstoredOf(key).Append(tx, hit)
		}
	}, func(error) {}) // the disk reports its own trouble
}

// DropUnstored forgets a count's unstored hits. If some stay, the coordinator ignores those that it has.
func (o *Outbox) DropUnstored(key uint64) {
	if last, _ := store.Read(o.db, unstoredOf(key).Last); last > 0 { // there are seldom any
		o.db.Post(unstoredOf(key).Drop, func(error) {})
	}
}
