// Package snapshots lists the fleet's snapshots, and decides how long each part of one stays.
//
// The log has each snapshot's manifest, which names the segments that have its images. A segment stays for as long as some manifest needs it.
// Earlier releases kept each snapshot as one file on the coordinators, and `lull save` still makes such files: see files.go.
package snapshots

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// Limits say how much a store keeps, and for how long. Zero is the default.
type Limits struct {
	Bytes int64
	Life  time.Duration
	// HeapLife is how long a snapshot that nobody has read keeps more than its request's own pages.
	HeapLife time.Duration
}

// LifeOrDefault returns how long a snapshot is kept.
func (l Limits) LifeOrDefault() time.Duration { return cmp.Or(l.Life, defaultLife) }

// The default lives, and the part of Limits.Bytes that one user may have.
const (
	defaultLife, defaultHeapLife = 24 * time.Hour, time.Hour
	userShare                    = 4
)

// Segments is the part of segments.Index that a store uses.
type Segments interface {
	Add(host string, receipts ...segment.Receipt)
	AwaitListed(context.Context, ...segment.ID) error
	IsSafe(id segment.ID, length int64) bool
	Problem(id segment.ID, length int64) error
	Read(context.Context, ...segment.Extent) ([][]byte, error)
	Remove(...segment.ID)
	Room() (capacity, used int64)
}

// Config is what a store works with.
type Config struct {
	Limits
	DB       *store.DB
	Segments Segments
	// SyncBuild puts a binary on this disk. HasStored reports whether a second coordinator has some binaries, and a file unless that is "".
	SyncBuild func(target.BuildID) error
	HasStored func(file string, builds []string) bool
	// Dir has the snapshots that are files. Removing tells the other coordinators before one is deleted.
	Dir      string
	Removing func(file string) error
	Audit    func(user, action, detail string)
}

// A Store is safe for concurrent use.
type Store struct {
	config Config
	// hasDefaultQuota says that nobody chose config.Bytes, so it is no reason to drop what was stored under another.
	hasDefaultQuota bool
	arrivals        uint64     // see TakeArrivals
	taking          sync.Mutex // guards that, and is taken before mu
	// confirming makes each call of Confirm wait for the removals of the one before. It is taken before mu.
	confirming sync.Mutex
	lost       sync.Map // of error, by hit

	mu       sync.Mutex // may be taken in a transaction; only Segments' lock is taken under it
	byName   map[string]*entry
	byHit    map[string]*entry // those that are finished, by each moment's id
	pending  map[*entry]bool   // drafts, and those that Confirm has yet to find safe
	files    map[*entry]bool
	removed  map[string]time.Time // by name, files that may still be there
	segments counts[segment.ID]
	sharers  map[segment.ID][]sharer // in the order of compareSharers
	builds   counts[string]
	texts    counts[string]   // of sources, by hash
	used     map[string]int64 // by owner, the bytes of those that are not pending
	expireAt time.Time        // nothing is due sooner
	relieved time.Time        // see relieve
}

// counts says how many snapshots need each thing.
type counts[K comparable] map[K]int

func (c counts[K]) add(keys ...K) {
	for _, key := range keys {
		c[key]++
	}
}

func (c counts[K]) release(keys ...K) (unneeded []K) {
	for _, key := range keys {
		if c[key]--; c[key] <= 0 {
			delete(c, key)
			unneeded = append(unneeded, key)
		}
	}
	return unneeded
}

// Open takes up the snapshots that the log and the folder have.
func Open(config Config) (*Store, error) {
	config.Life, config.HeapLife = config.LifeOrDefault(), cmp.Or(config.HeapLife, defaultHeapLife)
	s := &Store{
		config: config, hasDefaultQuota: config.Bytes == 0, byName: map[string]*entry{}, byHit: map[string]*entry{}, pending: map[*entry]bool{}, files: map[*entry]bool{},
		removed: map[string]time.Time{}, segments: counts[segment.ID]{}, builds: counts[string]{}, texts: counts[string]{}, used: map[string]int64{},
		sharers: map[segment.ID][]sharer{},
	}
	err := config.DB.View(func(tx *store.Tx) {
		if s.hasDefaultQuota {
			s.config.Bytes = max(leastQuota, quotas.At(tx, defaultKey))
		}
		for name, data := range summaries.From(tx, "") {
			e := &entry{Name: name}
			if err := cbor.Unmarshal(data, &e.sum); err != nil || len(e.sum.Hits) == 0 {
				slog.Error("cannot read a snapshot's summary", "name", name, "error", err)
				continue
			}
			e.isReadLogged = e.sum.IsRead
			s.takeNeeds(e)
			s.list(e, time.UnixMicro(e.sum.Finished), !e.sum.IsSafe)
		}
	})
	if err != nil {
		return nil, err
	}
	if s.openFiles(); !s.hasDefaultQuota {
		s.fit()
	}
	return s, nil
}

// takeNeeds has a snapshot hold what its summary names. It needs s.mu.
func (s *Store) takeNeeds(e *entry) {
	e.sum.share()
	s.builds.add(e.sum.Builds...)
	if e.fileSize == 0 {
		s.texts.add(string(e.sum.Sources))
		s.segments.add(e.sum.Own...)
		s.segments.add(e.sum.Heaps...)
		e.size = e.sum.OwnBytes + e.sum.HeapBytes
	}
}

// resize needs s.mu.
func (s *Store) resize(e *entry, size int64) {
	if s.byName[e.Name] == e && !s.pending[e] {
		if s.used[e.sum.Owner] += size - e.size; s.used[e.sum.Owner] == 0 {
			delete(s.used, e.sum.Owner)
		}
	}
	e.size = size
}

// release deletes those of some segments that no other snapshot holds.
func (s *Store) release(ids []segment.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if unneeded := s.segments.release(ids...); len(unneeded) > 0 {
		s.config.Segments.Remove(unneeded...)
	}
}

// list lets a finished snapshot be found. It needs s.mu, once the store is open.
func (s *Store) list(e *entry, finished time.Time, isPending bool) {
	s.byName[e.Name], e.finished, s.expireAt = e, finished, minTime(s.expireAt, finished.Add(min(s.config.Life, s.config.HeapLife)))
	if isPending {
		s.pending[e] = true
	} else {
		s.used[e.sum.Owner] += e.size
	}
	s.shareHeaps(e)
	s.index(e)
}

// index needs s.mu. Of two snapshots of one stop, the newer is found, and the older stays until Confirm.
func (s *Store) index(e *entry) {
	if other := s.byHit[e.id()]; other != nil {
		if other.finished.After(e.finished) {
			e = other
		}
		s.setPending(e, true)
	}
	for _, hit := range e.sum.Hits {
		s.byHit[hit] = e
	}
}

// setPending needs s.mu.
func (s *Store) setPending(e *entry, isPending bool) {
	size := e.size
	if s.resize(e, 0); isPending {
		s.pending[e] = true
	} else {
		delete(s.pending, e)
	}
	s.resize(e, size)
}

// Begin starts a user's snapshot, which must be finished or removed.
func (s *Store) Begin(owner string) *Kept {
	k := &Kept{snapshot.Manifest{Owner: owner}, &entry{Name: rand.Text(), sum: summary{Owner: owner}}}
	s.mu.Lock()
	defer s.mu.Unlock()
	k.whole, s.byName[k.Name], s.pending[k.entry] = k, k.entry, true
	return k
}

// Hold gives a draft some images that a host has written, and begins their second copies. It fails if the quota has no room for them.
func (s *Store) Hold(k *Kept, host string, images ...snapshot.Stored) error {
	var receipts []segment.Receipt
	var size int64
	for _, stored := range images {
		receipts, size = append(receipts, stored.Segments...), size+stored.Bytes
	}
	var ids []segment.ID
	for _, receipt := range receipts {
		ids = append(ids, receipt.ID)
	}
	s.mu.Lock()
	s.segments.add(ids...)
	err := s.reserve(k.entry, size)
	if err == nil {
		k.draftHolds = append(k.draftHolds, ids...)
	}
	s.mu.Unlock()
	if s.config.Segments.Add(host, receipts...); err != nil { // even then, so that the host is told to delete them
		s.release(ids)
	}
	return err
}

// Finish commits a snapshot's manifest, with a block of its sources if that is not nil. It can be found from then on.
// No older snapshot goes before Confirm, so one that fails or is lost costs nothing.
func (s *Store) Finish(ctx context.Context, k *Kept, text []byte) error {
	k.Finished, k.Sources = time.Now().Truncate(time.Microsecond), snapshot.Block{Size: int64(len(text))}
	ending, hash := k.Ending(), sha256.Sum256(text)
	if _, err := snapshot.ReadManifest(bytes.NewReader(ending), int64(len(ending))); err != nil { // or else a restart would lose it
		return fmt.Errorf("its list of steps and processes cannot be read back, so it may be too long: %w", err)
	}
	sum := summarize(&k.Manifest)
	s.mu.Lock()
	sum.Sources, sum.IsRead = hash[:], k.sum.IsRead
	spare, holds := k.draftHolds, slices.Concat(sum.Own, sum.Heaps)
	k.sum, k.draftHolds = sum, nil
	s.takeNeeds(k.entry)
	s.mu.Unlock()
	s.release(spare)
	var syncs errgroup.Group
	for _, build := range k.Builds() {
		syncs.Go(func() error { return s.config.SyncBuild(target.BuildID(build)) })
	}
	if err := syncs.Wait(); err != nil {
		return fmt.Errorf("storing its binaries: %w", err)
	}
	if err := s.config.Segments.AwaitListed(ctx, holds...); err != nil {
		return err
	}
	isSafe := s.IsSafe(k)
	err := s.config.DB.Update(func(tx *store.Tx) {
		if _, isKnown := sources.Get(tx, string(hash[:])); !isKnown && len(text) > 0 {
			sources.Put(tx, string(hash[:]), text)
		}
		manifests.Put(tx, k.Name, ending)
		s.mu.Lock()
		defer s.mu.Unlock()
		k.sum.IsSafe, k.isReadLogged = isSafe, k.sum.IsRead
		summaries.Put(tx, k.Name, k.sum.encode())
	})
	s.mu.Lock()
	if err != nil { // the next leader may find it committed all the same
		s.segments.add(holds...)
		time.AfterFunc(time.Minute, func() { s.release(holds) })
	} else {
		k.whole, k.lastRead = nil, weak.Make(k)
		s.list(k.entry, k.Finished, true)
	}
	wasRead := k.sum.IsRead
	s.mu.Unlock()
	if err == nil && wasRead {
		s.NoteRead(k)
	}
	return err
}

// saving returns the change that commits a listed snapshot's summary.
func (s *Store) saving(e *entry) func(*store.Tx) {
	return func(tx *store.Tx) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.byName[e.Name] == e && e.fileSize == 0 {
			summaries.Put(tx, e.Name, e.sum.encode())
		}
	}
}

// unlist needs s.mu.
func (s *Store) unlist(e *entry) {
	wasPending := s.pending[e]
	s.unshareHeaps(e)
	s.setPending(e, true)
	delete(s.pending, e)
	delete(s.files, e)
	if delete(s.byName, e.Name); e.fileSize > 0 {
		s.removed[e.Name] = time.Now()
	}
	if e.finished.IsZero() {
		return
	}
	for _, hit := range e.sum.Hits {
		if s.byHit[hit] == e {
			delete(s.byHit, hit)
		}
	}
	if wasPending {
		for _, older := range s.versionsOf(e) {
			s.index(older)
		}
	}
}

// versionsOf returns the other snapshots of the same stop. It needs s.mu.
func (s *Store) versionsOf(e *entry) (others []*entry) {
	if !e.sum.IsPaused {
		return nil
	}
	for _, other := range s.byName {
		if other != e && !other.finished.IsZero() && other.id() == e.id() {
			others = append(others, other)
		}
	}
	return others
}

// Remove deletes a snapshot. If it was finished, the audit log says who did, or whose it was.
// It fails if the log may not have heard, and then deletes the snapshot's bytes all the same.
func (s *Store) Remove(k *Kept, user, action string) error { return s.remove(k.entry, user, action) }

func (s *Store) remove(e *entry, user, action string) error {
	s.mu.Lock()
	isListed := s.byName[e.Name] == e
	if isListed {
		s.unlist(e)
	}
	s.mu.Unlock()
	if !isListed {
		return nil
	}
	return s.erase(user, action, e)
}

// erase follows unlist. With no user, the audit log names each snapshot's owner.
func (s *Store) erase(user, action string, all ...*entry) (err error) {
	var inLog []*entry
	var holds []segment.ID
	for _, e := range all {
		if !e.finished.IsZero() {
			s.config.Audit(cmp.Or(user, e.sum.Owner), action, "hit "+e.id())
		}
		s.mu.Lock()
		s.builds.release(e.sum.Builds...)
		if e.sum.Sources != nil {
			inLog, holds = append(inLog, e), append(append(holds, e.sum.Own...), e.sum.Heaps...)
		}
		holds = append(holds, e.draftHolds...)
		s.mu.Unlock()
		if e.fileSize > 0 {
			err = cmp.Or(s.eraseFile(e), err)
		}
	}
	defer s.release(holds)
	if len(inLog) == 0 {
		return err
	}
	return cmp.Or(store.InBatches(s.config.DB, slices.Values(inLog), func(*entry) int { return 0 }, func(tx *store.Tx, batch []*entry) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, e := range batch {
			manifests.Delete(tx, e.Name)
			summaries.Delete(tx, e.Name)
			for _, hash := range s.texts.release(string(e.sum.Sources)) {
				sources.Delete(tx, hash)
			}
		}
	}), err)
}

// List returns the finished snapshots, oldest first.
func (s *Store) List() []*Kept { return s.loadFinished(maps.Values(s.byName)) }

// Pending returns the finished snapshots that may not be safe yet, oldest first.
func (s *Store) Pending() []*Kept { return s.loadFinished(maps.Keys(s.pending)) }

func (s *Store) loadFinished(entries iter.Seq[*entry]) []*Kept {
	s.mu.Lock()
	all := slices.DeleteFunc(slices.Collect(entries), func(e *entry) bool { return e.finished.IsZero() })
	s.mu.Unlock()
	slices.SortFunc(all, compareAges)
	return s.load(all...)
}

// Find returns the snapshot that has a hit or a step, or nil.
func (s *Store) Find(hit string) *Kept {
	s.mu.Lock()
	e := s.byHit[hit]
	s.mu.Unlock()
	if e == nil {
		return nil
	}
	return cmp.Or(s.load(e)...)
}

// Needs reports whether some snapshot needs a build.
func (s *Store) Needs(build string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.builds[build] > 0
}

// Needed returns the builds of every snapshot.
func (s *Store) Needed() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.builds))
}

// Keeper is the segments.Keeper of snapshots' segments.
func (s *Store) Keeper() (func(segment.ID) bool, error) {
	return func(id segment.ID) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.segments[id] > 0
	}, nil
}

// Describe sums up a finished snapshot.
func (s *Store) Describe(k *Kept) api.Snapshot {
	about := api.Snapshot{Hit: s.Moment(k, 0).Hit, Steps: len(k.Moments) - 1, Builds: k.Builds(), HeldMS: float64(k.Held.Microseconds()) / 1000, Expires: k.finished.Add(s.config.Life).UTC()}
	about.Processes, about.Paused = k.Processes(), !k.Moments[0].Running
	about.Checkpoints, about.DelayMS = len(k.Checkpoints.List), float64(k.Checkpoints.Delay.Microseconds())/1000
	s.mu.Lock()
	defer s.mu.Unlock()
	if about.Bytes = k.size; k.hasSpareHeaps() && s.config.HeapLife < s.config.Life {
		about.HeapsExpire = k.finished.Add(s.config.HeapLife).UTC()
	}
	return about
}
