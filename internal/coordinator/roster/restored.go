package roster

import (
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// restoredHosts marks, by id, the hosts that have not joined since a restore. Each may have rebooted or moved after the backup.
var restoredHosts = store.Table[bool]("restored-hosts")

// NoteRestored marks all the hosts of a roster that comes from a backup.
func NoteRestored(tx *store.Tx, roster hostapi.Registry[hostapi.Member]) {
	restoredHosts.Drop(tx)
	for _, id := range roster.IDs() {
		restoredHosts.Put(tx, store.Key(uint64(id)), true)
	}
}

func (r *Roster) isRestored(id int) bool {
	isMarked, err := restoredHosts.Load(r.config.DB, store.Key(uint64(id)))
	return isMarked || err != nil
}

func (r *Roster) noteRejoined(id int) {
	if r.isRestored(id) {
		r.config.DB.Post(func(tx *store.Tx) { restoredHosts.Delete(tx, store.Key(uint64(id))) }, func(error) {}) // or else at its next join
	}
}

// tookNameSinceBackup reports whether a caller's own roster shows that it had succeeded a restored host.
func (r *Roster) tookNameSinceBackup(id int, name string, request hostapi.JoinRequest) bool {
	theirs := request.Orders.Roster
	later := hostID(theirs, name)
	return request.Orders.Fleet == r.config.Orders.Get().Fleet && later >= id && theirs.ByID[later].Boot == request.Boot && r.isRestored(id)
}
