package roster

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/hostapi"
)

// A new leader has no inventory of a host that was lost with the last one. So the log says which hosts are idle.
// Such a host starts no service before a coordinator has erased that, or another host has been asked.

// idleAfter is how long a host must have neither run a service nor asked to start one, before it is stored as idle.
const idleAfter = 1500 * time.Millisecond

var idleTable = store.Table[idleness]("idle-hosts") // by id

type idleness struct {
	Since  time.Time `json:"since"`
	Peers  []int     `json:"peers"`  // the ids on the host's copy of the roster
	Streak uint64    `json:"streak"` // see replica.Streak
}

// An idleRecord is this leader's knowledge of one host's entry in the idleTable.
type idleRecord struct {
	mu       sync.Mutex // held across a write
	stirred  time.Time
	isErased bool
	peers    []int // as stored, if this leader has
}

func (r *Roster) idleRecord(id int) *idleRecord {
	record, _ := r.idle.LoadOrStore(id, &idleRecord{stirred: time.Now()})
	return record.(*idleRecord)
}

// stir must succeed before a host is told anything that lets it start a service.
func (r *Roster) stir(id int) error {
	record, key := r.idleRecord(id), store.Key(uint64(id))
	record.mu.Lock()
	defer record.mu.Unlock()
	if record.stirred = time.Now(); record.isErased {
		return nil
	}
	stored, err := idleTable.Load(r.config.DB, key)
	if err != nil || !stored.Since.IsZero() || record.peers != nil {
		err = r.config.DB.Update(func(tx *store.Tx) { idleTable.Delete(tx, key) })
	}
	if err == nil {
		record.isErased, record.peers = true, nil
	}
	return err
}

// storeIdleHosts runs until ctx ends. A lone coordinator stores none, since it cannot tell whether its disk is old.
func (r *Roster) storeIdleHosts(ctx context.Context) {
	for ; ctx.Err() == nil; notify.SleepToBeat(ctx, idleAfter/3) {
		var writes sync.WaitGroup
		for _, link := range r.config.Hosts.Connected() {
			if !r.config.IsAlone() {
				writes.Go(func() { r.storeIfIdle(link) })
			}
		}
		writes.Wait()
	}
}

func (r *Roster) storeIfIdle(link *hosts.Link) {
	if r.config.Hosts.InventoryOf(link).MayServe() {
		_ = r.stir(link.ID) // the next round tries again
		return
	}
	record, peers := r.idleRecord(link.ID), link.Peers()
	record.mu.Lock()
	defer record.mu.Unlock()
	if time.Since(record.stirred) < idleAfter || slices.Equal(peers, record.peers) {
		return
	}
	since := time.Now().Add(-link.Unheard())
	record.isErased, record.peers = false, peers // even a write that fails may have been made
	_ = r.config.DB.Update(func(tx *store.Tx) {
		idleTable.Put(tx, store.Key(uint64(link.ID)), idleness{since, peers, replica.Streak(tx)})
	})
}

func (r *Roster) forgetIdleness(id int) {
	r.idle.Delete(id)
	r.config.DB.Post(func(tx *store.Tx) { idleTable.Delete(tx, store.Key(uint64(id))) }, func(error) {}) // ids are not used again
}

// A lastWord is what is known of a host that does not answer.
type lastWord struct {
	inventory hostapi.Inventory
	peers     []int
	at        time.Time // zero if nothing is
}

func (r *Roster) lastWordOf(id int, link *hosts.Link) lastWord {
	if link != nil {
		return lastWord{r.config.Hosts.InventoryOf(link), link.Peers(), time.Now().Add(-link.Unheard())}
	}
	var stored idleness
	_ = r.config.DB.View(func(tx *store.Tx) { // without it, the host may have any services
		entry := idleTable.At(tx, store.Key(uint64(id)))
		if entry.Streak != 0 && entry.Streak == replica.Streak(tx) {
			stored = entry
		}
	})
	if r.config.Unsure || r.config.IsAlone() {
		stored = idleness{}
	}
	return lastWord{hostapi.Inventory{Vitals: &hostapi.Vitals{Waits: !stored.Since.IsZero()}}, stored.Peers, stored.Since}
}
