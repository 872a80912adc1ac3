package roster

import (
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
)

// caughtUpIn has, by host, the last era in which the coordinator had all that host's hits.
var caughtUpIn = store.Table[int64]("hosts-caught-up")

// HasCaughtUpIn reports whether a host has given back its hits since the restore or the recovery that began an era.
func HasCaughtUpIn(db *store.DB, host string, era int64) bool {
	last, err := caughtUpIn.Load(db, host)
	return err == nil && last == era
}

func (r *Roster) noteCaughtUp(link *hosts.Link) {
	if era := r.config.Orders.Get().Commit.Era; era != 0 && !HasCaughtUpIn(r.config.DB, link.Name, era) {
		_ = caughtUpIn.Save(r.config.DB, link.Name, era) // or else at its next report
	}
	r.config.Hosts.CaughtUp(link)
}
