package snapshots

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/base/store"
)

// shortestLife is how long a snapshot is spared, while an older one could go in its place.
const shortestLife = 10 * time.Minute

// defaultQuota is for a disk with so much room for snapshots. At its most, it holds shortestLife of 250 users' snapshots of 30 MB, at one each in two minutes.
func defaultQuota(room int64) int64 { return min(max(room/2, 10<<30), 40<<30) }

// quotas has the highest default quota that any leader has measured.
var quotas = store.Table[int64]("snapshot-quota")

// RecallQuota keeps the default quota from falling with a restart or an election. Nobody else uses the store yet.
func (s *Store) RecallQuota(db *store.DB) error {
	const key = "default"
	if !s.hasDefaultQuota {
		return nil
	}
	stored, err := quotas.Load(db, key)
	if err != nil {
		return err
	}
	if measured := s.limits.Bytes; measured > stored {
		db.Post(func(tx *store.Tx) { quotas.Put(tx, key, measured) }, func(error) {}) // the disk reports its own trouble
	}
	s.limits.Bytes = max(s.limits.Bytes, stored)
	return nil
}

// ErrBusy passes once other snapshots have been stored.
var ErrBusy = errors.New("snapshots that are still being stored fill the quota; see the coordinator's --snapshot-disk")

// reserve finds the place of some more bytes of a draft. Nothing is evicted for a draft, which
// may yet fail, so all of them together may take one user's share more than the limit.
func (s *Store) reserve(k *Kept, size int64) (offset int64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var total, ownDrafts int64
	for _, other := range s.byName {
		total += other.size
		if other.draft != nil && other.Owner == k.Owner {
			ownDrafts += other.size
		}
	}
	switch share := s.limits.Bytes / userShare; {
	case k.size+size > share:
		return 0, fmt.Errorf("it is larger than a user's quota of %.1f MiB, a quarter of the coordinator's --snapshot-disk", float64(share)/(1<<20))
	case ownDrafts+size > share || total+size > s.limits.Bytes+share:
		return 0, ErrBusy
	}
	offset = k.end
	k.end, k.size = k.end+size, k.size+size
	return offset, nil
}

// Confirm lets each new snapshot that is safe take the place of older ones: any of the same stop, and those that the quota has no room for.
func (s *Store) Confirm(isSafe func(*Kept) bool) {
	s.confirming.Lock()
	defer s.confirming.Unlock()
	all := s.List()
	for i, k := range all {
		s.mu.Lock()
		isNew := k.isUnconfirmed && s.byName[k.Name] == k
		s.mu.Unlock()
		if !isNew || !isSafe(k) {
			continue
		}
		for _, older := range all[:i] {
			if older.ID() == k.ID() {
				_ = s.Remove(older, k.Owner, "snapshot replaced") // the next leader does it again
			}
		}
		s.makeRoom(k)
	}
}

// makeRoom counts a snapshot toward the quota, and removes those that are then in its way.
func (s *Store) makeRoom(newest *Kept) {
	var evicted []*Kept
	s.mu.Lock()
	newest.isUnconfirmed = false
	for old := s.inTheWay(newest); old != nil; old = s.inTheWay(newest) {
		s.unlist(old)
		evicted = append(evicted, old)
	}
	s.mu.Unlock()
	for _, old := range evicted {
		_ = s.erase(old, old.Owner, "snapshot dropped for room") // the next leader does it again
	}
}

// inTheWay returns a snapshot that must go now that another is finished: the oldest of that one's owner if they are over
// their share, or of whoever has the most if all together are over. Those within their shortestLife come last. The caller holds s.mu.
func (s *Store) inTheWay(newest *Kept) (oldest *Kept) {
	var total int64
	used := map[string]int64{}
	for _, k := range s.byName {
		if k.draft == nil && !k.isUnconfirmed {
			used[k.Owner], total = used[k.Owner]+k.size, total+k.size
		}
	}
	isOver := used[newest.Owner] > s.limits.Bytes/userShare
	if !isOver && total <= s.limits.Bytes {
		return nil
	}
	rank := func(k *Kept) int {
		if time.Since(k.finished) < shortestLife {
			return 0
		}
		return 1
	}
	for _, k := range s.byName {
		if k == newest || k.draft != nil || k.isUnconfirmed || isOver && k.Owner != newest.Owner {
			continue
		}
		if oldest == nil || cmp.Or(rank(k)-rank(oldest), cmp.Compare(used[k.Owner], used[oldest.Owner]), compareAges(oldest, k)) > 0 {
			oldest = k
		}
	}
	return oldest
}

// fit drops what is over limits that may be lower than when the snapshots were taken. Nobody else uses the store yet.
func (s *Store) fit() {
	used := map[string]int64{}
	for _, k := range slices.Backward(s.List()) {
		if used[k.Owner] += k.size; used[k.Owner] > s.limits.Bytes/userShare {
			_ = s.Remove(k, k.Owner, "snapshot dropped for room") // the next leader does it again
		}
	}
	for old := s.inTheWay(new(Kept)); old != nil; old = s.inTheWay(new(Kept)) {
		_ = s.Remove(old, old.Owner, "snapshot dropped for room") // the next leader does it again
	}
}
