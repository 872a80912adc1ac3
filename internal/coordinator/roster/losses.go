package roster

import (
	"slices"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
)

// Lists of hits name the last few hosts that were lost, for as long as a breakpoint usually lasts.
const keptLosses, lossLife = 3, 4 * time.Hour

var lossesTable = store.Table[[]Loss]("lost-hosts")

// A Loss is a host that lost power, or was dropped, while breakpoints were armed on it.
type Loss struct {
	Host string    `json:"host"`
	At   time.Time `json:"at"` // when the coordinator learnt of it
}

// RecentLosses returns them, oldest first.
func RecentLosses(tx *store.Tx) []Loss {
	return slices.DeleteFunc(lossesTable.At(tx, "recent"), func(loss Loss) bool { return time.Since(loss.At) > lossLife })
}

// noteLoss is for a session whose host will never send what it had in memory. It may be nil.
func (r *Roster) noteLoss(link *hosts.Link) {
	if link == nil {
		return
	}
	var wasArmed bool
	for _, arming := range r.config.Hosts.InventoryOf(link).Arming {
		wasArmed = wasArmed || arming.Armed > 0
	}
	if !wasArmed {
		return
	}
	loss := Loss{link.Name, time.Now()}
	r.config.DB.Post(func(tx *store.Tx) {
		all := RecentLosses(tx)
		lossesTable.Put(tx, "recent", append(all[max(0, len(all)+1-keptLosses):], loss))
	}, func(error) {}) // the disk reports its own trouble
}
