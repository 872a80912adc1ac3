package roster

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
)

func TestARestoredHostsBootCountsOnlyOnceItHasJoinedAgain(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "state"), store.Migration{}))
	defer db.Close()
	r := &Roster{config: Config{DB: db, Orders: must.Get(intents.Open(db, "fleet", hostapi.Orders{}.TagKey))}}
	holder := func(id int, boot string) (request hostapi.JoinRequest) {
		request.Boot.ID, request.Orders.Fleet = "new", "fleet"
		request.Orders.Roster = request.Orders.Roster.With(id, hostapi.Member{Name: "h", Boot: hostapi.Boot{ID: boot}})
		return request
	}
	must.Succeed(t, db.Update(func(tx *store.Tx) { NoteRestored(tx, holder(2, "old").Orders.Roster) }))
	successor, predecessor, namesake := holder(3, "new"), holder(1, "new"), holder(2, "old")
	if !r.tookNameSinceBackup(2, "h", successor) || r.tookNameSinceBackup(2, "h", predecessor) || r.tookNameSinceBackup(2, "h", namesake) {
		t.Error("the name does not go to the successor alone")
	}
	r.noteRejoined(2)
	db.Settle()
	if r.isRestored(2) || r.tookNameSinceBackup(2, "h", successor) {
		t.Error("the host is still doubted after it has joined")
	}
}
