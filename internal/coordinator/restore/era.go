// Package restore is what an operator does about a lone coordinator's disk: `lull backup`, `lull coordinator --restore`,
// and `lull recover`, until which a coordinator whose disk is old or empty answers nothing.
//
// Each of the last two begins a new era. Hosts remember commits of the earlier ones that the coordinator will never have.
package restore

import (
	"fmt"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/hostapi"
)

// facts has what the state says of its own history, under these keys.
var facts = store.Table[string]("history")

const (
	foundedKey  = "founded"  // it was made together with the key
	firstKey    = "key"      // the name of that key
	outdatedKey = "outdated" // why it must not be answered from
	gapKey      = "gap"      // what may be missing since the last new era
	eraKey      = "era"      // the gap comes from a release that has eras between coordinators: see migrate.Era
	backupKey   = "backup"   // the id of the backup that it was last restored from
)

// Found marks a state as a new fleet's. It must come before the key is made, or a crash would leave a key with no state.
func Found(db *store.DB, asThree bool) error {
	return db.Update(func(tx *store.Tx) {
		facts.Put(tx, foundedKey, "yes")
		if asThree {
			replica.FoundAsThree(tx)
		}
	})
}

// NoteFirstKey names the key that was made after Found, so that one which is put in its place later can be told from it.
func NoteFirstKey(db *store.DB, name string) error { return facts.Save(db, firstKey, name) }

// Outdated says why a state must not be answered from, if there is a reason.
func Outdated(tx *store.Tx) string {
	// Earlier releases marked no state as founded, and stored no orders until some changed. Each did store its clock's epoch.
	if facts.At(tx, foundedKey) == "" && intents.Stored(tx).Fleet == "" && clock.Epochs.At(tx, clock.EpochKey) == 0 {
		return "it has the fleet's key, but its database is lost or was damaged"
	}
	return facts.At(tx, outdatedKey)
}

// NoteOutdated stores a reason, which lasts until the next era.
func NoteOutdated(db *store.DB, why string) error { return facts.Save(db, outdatedKey, why) }

// Gap says what may be missing from the fleet's history, if anything.
func Gap(tx *store.Tx) string { return facts.At(tx, gapKey) }

// beginEra stores the orders with which a fleet goes on. It ends the breakpoints that count, since passes are missing from their counts, and returns their ids.
func beginEra(tx *store.Tx, orders hostapi.Orders, action, gap string) (ended []int) {
	for _, id := range orders.Intents.IDs() {
		if orders.Intents.ByID[id].Counts() {
			ended = append(ended, id)
			access.AppendAudit(orders.Intents.ByID[id].Owner, "breakpoint removed", fmt.Sprintf("%d: its count was lost with the coordinator's disk", id))(tx)
		}
	}
	orders.Intents = orders.Intents.Without(ended...)
	orders.Commit = hostapi.Commit{Era: max(orders.Commit.Era+1, time.Now().UnixMilli())}
	intents.Store(tx, orders)
	replica.EndStreak(tx)
	facts.Delete(tx, outdatedKey)
	facts.Put(tx, gapKey, gap)
	facts.Put(tx, eraKey, "yes")
	access.AppendAudit(access.Administrator, action, gap)(tx)
	return ended
}

func timeText(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }
