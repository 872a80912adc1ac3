package snapshots

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/segment"
)

const (
	// shortestLife is how long a snapshot is spared, while an older one could go in its place.
	shortestLife = 10 * time.Minute
	leastQuota   = 10 << 30
	// reliefPeriod is how long the disks take to report the room that dropped heaps have left.
	reliefPeriod = 3 * time.Second
)

// filledShare is the part of the disks' room that snapshots may fill. The rest is for a lost host's repair, for hits, and for bases that only deltas need.
func filledShare(capacity int64) int64 { return capacity / 4 * 3 }

// quotas has the highest default quota that any leader has measured. So no snapshot goes because hosts have left, or the lead has moved.
var quotas = store.Table[int64]("snapshot-quota")

const defaultKey = "default"

// ErrBusy passes once other snapshots have been stored.
var ErrBusy = errors.New("snapshots that are still being stored fill the quota; see the coordinator's --snapshot-disk")

// reserve counts some more bytes of a draft. Nothing is evicted for a draft, which may yet fail,
// so all of them together may take one user's share more than the limit. It needs s.mu.
func (s *Store) reserve(k *entry, size int64) error {
	total, ownDrafts := s.total(), int64(0)
	for other := range s.pending {
		if total += other.size; other.finished.IsZero() && other.sum.Owner == k.sum.Owner {
			ownDrafts += other.size
		}
	}
	switch share := s.config.Bytes / userShare; {
	case k.size+size > share:
		return fmt.Errorf("it is larger than a user's quota of %.1f MiB, a quarter of the coordinator's --snapshot-disk", float64(share)/(1<<20))
	case ownDrafts+size > share || total+size > s.config.Bytes+share:
		return ErrBusy
	}
	k.size += size
	return nil
}

func (s *Store) total() (total int64) {
	for _, size := range s.used {
		total += size
	}
	return total
}

// Confirm lets each new snapshot that is safe take the place of older ones: any of the same stop, and those that the quota has no room for.
func (s *Store) Confirm() {
	s.confirming.Lock()
	defer s.confirming.Unlock()
	for _, k := range s.Pending() {
		if !s.IsSafe(k) {
			s.removeIfLost(k)
			continue
		}
		s.mu.Lock()
		isNews, isListed, replaced := !k.sum.IsSafe, s.pending[k.entry], s.versionsOf(k.entry)
		k.sum.IsSafe = true
		s.mu.Unlock()
		if !isListed {
			continue
		}
		if isNews {
			s.config.DB.Post(s.saving(k.entry), func(error) {}) // or else the next leader finds that out again
		}
		for _, older := range replaced {
			if compareAges(older, k.entry) < 0 {
				_ = s.remove(older, k.Owner, "snapshot replaced") // the next leader does it again
			}
		}
		s.makeRoom(k.entry)
	}
}

// removeIfLost gives up a snapshot whose own process has lost its only copy. Its hit still has its stack, and its breakpoint can take another.
func (s *Store) removeIfLost(k *Kept) {
	now := s.Moment(k, 0)
	if own := now.Member(now.Incarnation); k.fileSize == 0 && own.Gap != "" && own.Lacks != "" {
		s.lost.Store(k.ID(), rpc.Errorf(rpc.Unavailable, "%s: %s", own.Process.Name, own.Lacks))
		time.AfterFunc(time.Hour, func() { s.lost.Delete(k.ID()) })
		_ = s.Remove(k, k.Owner, "snapshot not stored") // the next leader does it again
	}
}

// WhyLost returns why a hit's snapshot was lately given up after it had been finished, or nil.
func (s *Store) WhyLost(hit string) error {
	found, _ := s.lost.Load(hit)
	err, _ := found.(error)
	return err
}

// An eviction is what has been decided under the store's lock, and has yet to be committed.
type eviction struct {
	snapshots, heaps []*entry
	segments         []segment.ID
}

const (
	heapsForRoom     = "it has only its request's own pages: its heaps, which nobody had read, made room for newer ones"
	readHeapsForRoom = "it has only its request's own pages: its heaps made room for newer ones, since the hosts' disks were nearly full"
	heapsExpired     = "it has only its request's own pages: its heaps expired, since nobody had read them within %v"
)

// dropHeaps returns how many bytes that frees. It needs s.mu.
func (s *Store) dropHeaps(e *eviction, k *entry, why string) (freed int64) {
	freed = s.unshareHeaps(k)
	e.heaps, e.segments = append(e.heaps, k), append(e.segments, k.sum.Heaps...)
	k.sum.NoHeaps, k.sum.Heaps, k.sum.BaseSizes, k.sum.HeapBytes = why, nil, nil, 0
	k.sum.share()
	s.resize(k, k.sum.OwnBytes)
	return freed
}

// evict commits an eviction. If that fails, the next leader decides again.
func (s *Store) evict(e eviction, action string) {
	if len(e.heaps) > 0 {
		_ = store.InBatches(s.config.DB, slices.Values(e.heaps), func(*entry) int { return 0 }, func(tx *store.Tx, batch []*entry) {
			for _, k := range batch {
				s.saving(k)(tx)
			}
		})
		s.release(e.segments)
	}
	_ = s.erase("", action, e.snapshots...)
}

// makeRoom counts a snapshot toward the quota, and evicts what is then in its way.
func (s *Store) makeRoom(newest *entry) {
	var e eviction
	s.mu.Lock()
	s.setPending(newest, false)
	for {
		old := s.inTheWay(newest)
		if old == nil {
			break
		}
		if old.hasSpareHeaps() {
			s.dropHeaps(&e, old, heapsForRoom)
		} else {
			s.unlist(old)
			e.snapshots = append(e.snapshots, old)
		}
	}
	s.mu.Unlock()
	s.evict(e, "snapshot dropped for room")
}

// inTheWay returns the snapshot that must give way next, if there is one: that of the newest's owner if they are over their share,
// or of whoever has the most if all together are over. Unread heaps come first, and what is within its shortestLife last. It needs s.mu.
func (s *Store) inTheWay(newest *entry) (oldest *entry) {
	isOver := s.used[newest.sum.Owner] > s.config.Bytes/userShare
	if !isOver && s.total() <= s.config.Bytes {
		return nil
	}
	oldestRank, spared := 0, time.Now().Add(-shortestLife)
	for _, k := range s.byName {
		if k == newest || s.pending[k] || isOver && k.sum.Owner != newest.sum.Owner {
			continue
		}
		rank := 0
		if k.hasSpareHeaps() {
			rank = 2
		}
		if !k.finished.After(spared) {
			rank++
		}
		if oldest == nil || cmp.Or(rank-oldestRank, cmp.Compare(s.used[k.sum.Owner], s.used[oldest.sum.Owner]), compareAges(oldest, k)) > 0 {
			oldest, oldestRank = k, rank
		}
	}
	return oldest
}

// fit drops what is over limits that may be lower than when the snapshots were taken. Nobody else uses the store yet.
func (s *Store) fit() {
	for _, owner := range slices.SortedFunc(maps.Keys(s.used), func(a, b string) int { return cmp.Compare(s.used[b], s.used[a]) }) {
		s.makeRoom(&entry{sum: summary{Owner: owner}})
	}
}

// Expire removes the snapshots and the unread heaps whose time is up, and more of those heaps while the fleet's disks are short of room.
func (s *Store) Expire(now time.Time) {
	var e eviction
	s.mu.Lock()
	maps.DeleteFunc(s.removed, func(_ string, at time.Time) bool { return now.Sub(at) > time.Hour })
	if now.After(s.expireAt) {
		s.expire(&e, now)
	}
	if now.Sub(s.relieved) > reliefPeriod {
		s.relieved = now
		s.relieve(&e)
	}
	s.mu.Unlock()
	s.evict(e, "snapshot expired")
}

// expire needs s.mu. It looks at every snapshot, so the more there are, the longer it rests.
func (s *Store) expire(e *eviction, now time.Time) {
	next := now.Add(s.config.Life)
	for _, k := range s.byName {
		due, heapsDue := k.finished.Add(s.config.Life), k.finished.Add(s.config.HeapLife)
		switch {
		case k.finished.IsZero():
			continue
		case now.After(due):
			s.unlist(k)
			e.snapshots = append(e.snapshots, k)
			continue
		case !k.hasSpareHeaps():
		case now.After(heapsDue):
			s.dropHeaps(e, k, fmt.Sprintf(heapsExpired, s.config.HeapLife))
		default:
			due = minTime(due, heapsDue)
		}
		next = minTime(next, due)
	}
	const restForEach = 100 * time.Microsecond
	s.expireAt = next.Add(time.Duration(len(s.byName)) * restForEach)
}

func minTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// relieve follows the room that the disks really have, which the default quota does not: that leaves out the bases that only deltas need.
// The oldest unread heaps go for that. Those that were read go only past nine tenths of the most room that the disks ever had, and so never because hosts left. It needs s.mu.
func (s *Store) relieve(e *eviction) {
	capacity, used := s.config.Segments.Room()
	if quota := filledShare(capacity); s.hasDefaultQuota && quota > s.config.Bytes+s.config.Bytes/100 {
		s.config.Bytes = quota
		s.config.DB.Post(func(tx *store.Tx) { quotas.Put(tx, defaultKey, quota) }, func(error) {}) // the disk reports its own trouble
	}
	freed := s.dropOldestHeaps(e, used-filledShare(capacity), heapsForRoom, (*entry).hasSpareHeaps)
	if s.hasDefaultQuota {
		s.dropOldestHeaps(e, used-freed-s.config.Bytes/5*6, readHeapsForRoom, func(k *entry) bool { return len(k.sum.Heaps) > 0 && !k.sum.NeedsHeaps })
	}
}

// dropOldestHeaps needs s.mu.
func (s *Store) dropOldestHeaps(e *eviction, excess int64, why string, mayGo func(*entry) bool) (freed int64) {
	if excess <= 0 {
		return 0
	}
	all := slices.DeleteFunc(slices.Collect(maps.Values(s.byName)), func(k *entry) bool { return s.pending[k] || !mayGo(k) })
	slices.SortFunc(all, compareAges)
	for i := 0; i < len(all) && freed < excess; i++ {
		freed += s.dropHeaps(e, all[i], why)
	}
	return freed
}
