package roster

import (
	"slices"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// Lists of hits name each host that was lost, for as long as a breakpoint usually lasts.
const lossLife = 4 * time.Hour

var (
	lossesTable = store.Table[[]Loss]("lost-hosts")
	// memories has each host's last hostapi.JoinRequest.Memory, so that a new leader can tell that it has changed.
	memories = store.Table[uint64]("host-memories")
)

// A Loss is a host that lost power, or was dropped, and so may have taken hits along.
type Loss struct {
	Host string    `json:"host"`
	At   time.Time `json:"at"` // when the coordinator last learnt of it
}

// RecentLosses returns them, oldest first.
func RecentLosses(tx *store.Tx) []Loss {
	return slices.DeleteFunc(lossesTable.At(tx, "recent"), func(loss Loss) bool { return time.Since(loss.At) > lossLife })
}

// noteLoss is for a host that will never send what it had in memory. Call it before the roster changes, so that
// no leader finds that change without the loss. What the host last reported proves nothing: hits outlive their
// processes and their breakpoints, and a host that is cut off still arms new members.
func (r *Roster) noteLoss(host string) {
	if r.config.Orders.Get().Intents.IsBlank() {
		return
	}
	r.storeLoss(Loss{host, time.Now()})
}

// noteLossesSince notes the hosts that left or rebooted between a stored roster and orders that a full disk refused. Nothing says how they left.
func (r *Roster) noteLossesSince(stored hostapi.Registry[hostapi.Member], later hostapi.Orders) {
	for id, member := range stored.ByID {
		now, stays := later.Roster.ByID[id]
		if !later.Intents.IsBlank() && (!stays || member.Boot.ID != "" && member.Boot != now.Boot) {
			r.storeLoss(Loss{member.Name, time.Now()})
		}
	}
}

// unknownHost stands for the name of a host that is on no roster.
const unknownHost = "of unknown name"

// noteUnseenLosses notes that some host has both joined and left in orders that a full disk refused.
func (r *Roster) noteUnseenLosses(stored hostapi.Registry[hostapi.Member], later hostapi.Orders) {
	if later.Intents.IsBlank() {
		return
	}
	for _, span := range append([]hostapi.Span{{First: stored.LastID + 1, Last: later.Roster.LastID}}, later.Roster.Apart...) {
		for id := span.First; id <= span.Last; id++ {
			if _, stays := later.Roster.ByID[id]; !stays && !stored.Knows(id) {
				r.storeLoss(Loss{unknownHost, time.Now()})
				return
			}
		}
	}
}

// storeLoss tries until the disk has room. Meanwhile lists of hits fail.
func (r *Roster) storeLoss(loss Loss) {
	r.config.DB.Post(func(tx *store.Tx) {
		others := slices.DeleteFunc(RecentLosses(tx), func(other Loss) bool { return other.Host == loss.Host })
		lossesTable.Put(tx, "recent", append(others, loss))
	}, func(err error) {
		if r.config.Hits.NoteUnstoredLoss(loss.Host, err); err != nil && r.config.Ctx.Err() == nil {
			time.AfterFunc(time.Second, func() { r.storeLoss(loss) })
		}
	})
}

// noteReturn notes a loss if a host joins with another boot or other shared memory than it had.
func (r *Roster) noteReturn(host string, request hostapi.JoinRequest) {
	roster := r.config.Orders.Get().Roster
	member, isListed := roster.ByID[hostID(roster, host)]
	memory, _ := memories.Load(r.config.DB, host) // the disk reports its own trouble
	hasRebooted := member.Boot.ID != "" && member.Boot != request.Boot
	hasNewMemory := request.Memory != 0 && request.Memory != memory
	if isListed && (hasRebooted || hitcount.Memory{Inode: request.Memory}.Replaces(hitcount.Memory{Inode: memory})) {
		r.noteLoss(host)
	}
	if hasNewMemory {
		r.post(func(tx *store.Tx) { memories.Put(tx, host, request.Memory) })
	}
}

func (r *Roster) forgetHost(host string) {
	r.post(func(tx *store.Tx) {
		memories.Delete(tx, host)
		caughtUpIn.Delete(tx, host)
	})
}

func (r *Roster) post(change func(*store.Tx)) {
	r.config.DB.Post(change, func(error) {}) // the disk reports its own trouble
}
