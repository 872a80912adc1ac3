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
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/image"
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

var (
	manifests = store.Table[[]byte]("snapshots")
	states    = store.Table[state]("snapshot-states")
	// sources has each distinct block of snapshot.Sources once, by its hash. All snapshots of one breakpoint have the same.
	sources = store.Table[[]byte]("snapshot-sources")
)

// A state is what can change of a snapshot once it is finished.
type state struct {
	SourcesHash []byte `json:"sources_hash,omitempty"`
	// IsSafe says that all of it has been on two machines.
	IsSafe bool `json:"is_safe,omitempty"`
	IsRead bool `json:"is_read,omitempty"`
	// NoHeaps says why it has only its request's own pages.
	NoHeaps string `json:"no_heaps,omitempty"`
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
	byName   map[string]*Kept
	byHit    map[string]*Kept // those that are finished, by each moment's id
	pending  map[*Kept]bool   // drafts, and those that Confirm has yet to find safe
	files    map[*Kept]bool
	removed  map[string]time.Time // by name, files that may still be there
	segments counts[segment.ID]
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

// A Kept snapshot's Manifest does not change once it is finished.
type Kept struct {
	snapshot.Manifest
	Name string
	// These have the users whom the audit log has named for it since the coordinator started.
	Readers, Savers sync.Map

	fileSize int64     // zero unless it is a file
	finished time.Time // zero while it is a draft

	export atomic.Pointer[snapshot.Export]

	// These are guarded by the store.
	state
	isReadLogged bool
	size         int64
	holds        []segment.ID
	needs        []string // builds
}

// Open takes up the snapshots that the log and the folder have.
func Open(config Config) (*Store, error) {
	config.Life, config.HeapLife = config.LifeOrDefault(), cmp.Or(config.HeapLife, defaultHeapLife)
	s := &Store{
		config: config, hasDefaultQuota: config.Bytes == 0, byName: map[string]*Kept{}, byHit: map[string]*Kept{}, pending: map[*Kept]bool{}, files: map[*Kept]bool{},
		removed: map[string]time.Time{}, segments: counts[segment.ID]{}, builds: counts[string]{}, texts: counts[string]{}, used: map[string]int64{},
	}
	err := config.DB.View(func(tx *store.Tx) {
		if s.hasDefaultQuota {
			s.config.Bytes = max(leastQuota, quotas.At(tx, defaultKey))
		}
		for name, ending := range manifests.From(tx, "") {
			manifest, err := snapshot.ReadManifest(bytes.NewReader(ending), int64(len(ending)))
			if err != nil {
				slog.Warn("cannot read a snapshot", "name", name, "error", err)
				continue
			}
			k := &Kept{Manifest: *manifest, Name: name, state: states.At(tx, name)}
			k.isReadLogged = k.IsRead
			s.texts.add(string(k.SourcesHash))
			s.takeNeeds(k)
			s.list(k, k.Finished, !k.IsSafe)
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

// takeNeeds has a snapshot hold what its manifest and its state say that it needs, and returns what it held before. It needs s.mu.
func (s *Store) takeNeeds(k *Kept) (before []segment.ID) {
	ids, counted, size := map[segment.ID]bool{}, map[image.Chunk]bool{}, int64(0)
	for part := range k.parts(k.NoHeaps == "") {
		if !counted[part.Image] {
			size, counted[part.Image] = size+part.Bytes, true
		}
		for id := range part.Needs {
			ids[id] = true
		}
	}
	if k.fileSize == 0 {
		before, k.holds = k.holds, slices.Collect(maps.Keys(ids))
		s.segments.add(k.holds...)
		s.resize(k, size)
	}
	if k.needs == nil {
		k.needs = k.Builds()
		s.builds.add(k.needs...)
	}
	return before
}

// resize needs s.mu.
func (s *Store) resize(k *Kept, size int64) {
	if s.byName[k.Name] == k && !s.pending[k] {
		if s.used[k.Owner] += size - k.size; s.used[k.Owner] == 0 {
			delete(s.used, k.Owner)
		}
	}
	k.size = size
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
func (s *Store) list(k *Kept, finished time.Time, isPending bool) {
	s.byName[k.Name], k.finished, s.expireAt = k, finished, minTime(s.expireAt, finished.Add(min(s.config.Life, s.config.HeapLife)))
	if isPending {
		s.pending[k] = true
	} else {
		s.used[k.Owner] += k.size
	}
	s.index(k)
}

// index needs s.mu. Of two snapshots of one stop, the newer is found, and the older stays until Confirm.
func (s *Store) index(k *Kept) {
	if other := s.byHit[k.ID()]; other != nil {
		if other.finished.After(k.finished) {
			k = other
		}
		s.setPending(k, true)
	}
	for _, moment := range k.Moments {
		s.byHit[moment.Hit.ID] = k
	}
}

// setPending needs s.mu.
func (s *Store) setPending(k *Kept, isPending bool) {
	size := k.size
	if s.resize(k, 0); isPending {
		s.pending[k] = true
	} else {
		delete(s.pending, k)
	}
	s.resize(k, size)
}

// Begin starts a user's snapshot, which must be finished or removed.
func (s *Store) Begin(owner string) *Kept {
	k := &Kept{Manifest: snapshot.Manifest{Owner: owner}, Name: rand.Text()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byName[k.Name], s.pending[k] = k, true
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
	err := s.reserve(k, size)
	if err == nil {
		k.holds = append(k.holds, ids...)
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
	s.mu.Lock()
	k.SourcesHash = hash[:]
	s.texts.add(string(hash[:]))
	spare, holds := s.takeNeeds(k), k.holds
	s.mu.Unlock()
	s.release(spare)
	var syncs errgroup.Group
	for _, build := range k.needs {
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
		k.IsSafe = isSafe
		states.Put(tx, k.Name, k.state)
		k.isReadLogged = k.IsRead
	})
	s.mu.Lock()
	if err != nil { // the next leader may find it committed all the same
		s.segments.add(holds...)
		time.AfterFunc(time.Minute, func() { s.release(holds) })
	} else {
		s.list(k, k.Finished, true)
	}
	wasRead := k.IsRead
	s.mu.Unlock()
	if err == nil && wasRead {
		s.NoteRead(k)
	}
	return err
}

// saving returns the change that commits a listed snapshot's state.
func (s *Store) saving(k *Kept) func(*store.Tx) {
	return func(tx *store.Tx) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.byName[k.Name] == k && k.fileSize == 0 {
			states.Put(tx, k.Name, k.state)
		}
	}
}

// unlist needs s.mu.
func (s *Store) unlist(k *Kept) {
	wasPending := s.pending[k]
	s.setPending(k, true)
	delete(s.pending, k)
	delete(s.files, k)
	if delete(s.byName, k.Name); k.fileSize > 0 {
		s.removed[k.Name] = time.Now()
	}
	if k.finished.IsZero() {
		return
	}
	for _, moment := range k.Moments {
		if s.byHit[moment.Hit.ID] == k {
			delete(s.byHit, moment.Hit.ID)
		}
	}
	if wasPending {
		for _, older := range s.versionsOf(k) {
			s.index(older)
		}
	}
}

// versionsOf returns the other snapshots of the same stop. It needs s.mu.
func (s *Store) versionsOf(k *Kept) (others []*Kept) {
	if kind := k.Moments[0].Hit.Kind; k.Moments[0].Running && kind == api.HitSnapshot { // only a pause can be kept twice
		return nil
	}
	for _, other := range s.byName {
		if other != k && !other.finished.IsZero() && other.ID() == k.ID() {
			others = append(others, other)
		}
	}
	return others
}

// Remove deletes a snapshot. If it was finished, the audit log says who did, or whose it was.
// It fails if the log may not have heard, and then deletes the snapshot's bytes all the same.
func (s *Store) Remove(k *Kept, user, action string) error {
	s.mu.Lock()
	isListed := s.byName[k.Name] == k
	if isListed {
		s.unlist(k)
	}
	s.mu.Unlock()
	if !isListed {
		return nil
	}
	return s.erase(user, action, k)
}

// erase follows unlist. With no user, the audit log names each snapshot's owner.
func (s *Store) erase(user, action string, all ...*Kept) (err error) {
	var inLog []*Kept
	var holds []segment.ID
	for _, k := range all {
		if !k.finished.IsZero() {
			s.config.Audit(cmp.Or(user, k.Owner), action, "hit "+k.ID())
		}
		if k.fileSize > 0 {
			err = cmp.Or(s.eraseFile(k), err)
		} else if k.SourcesHash != nil {
			inLog = append(inLog, k)
		}
		s.mu.Lock()
		s.builds.release(k.needs...)
		holds, k.holds = append(holds, k.holds...), nil
		s.mu.Unlock()
	}
	defer s.release(holds)
	if len(inLog) == 0 {
		return err
	}
	return cmp.Or(store.InBatches(s.config.DB, slices.Values(inLog), func(*Kept) int { return 0 }, func(tx *store.Tx, batch []*Kept) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, k := range batch {
			manifests.Delete(tx, k.Name)
			states.Delete(tx, k.Name)
			for _, hash := range s.texts.release(string(k.SourcesHash)) {
				sources.Delete(tx, hash)
			}
		}
	}), err)
}

// List returns the finished snapshots, oldest first.
func (s *Store) List() []*Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	return finishedOf(slices.Collect(maps.Values(s.byName)))
}

func finishedOf(all []*Kept) []*Kept {
	all = slices.DeleteFunc(all, func(k *Kept) bool { return k.finished.IsZero() })
	slices.SortFunc(all, compareAges)
	return all
}

// Pending returns the finished snapshots that may not be safe yet, oldest first.
func (s *Store) Pending() []*Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	return finishedOf(slices.Collect(maps.Keys(s.pending)))
}

// compareAges puts the older first. An earlier release's backup gives all its snapshots one time.
func compareAges(a, b *Kept) int {
	return cmp.Or(a.finished.Compare(b.finished), a.Moments[0].Hit.Time.Compare(b.Moments[0].Hit.Time))
}

// Find returns the snapshot that has a hit or a step, or nil.
func (s *Store) Find(hit string) *Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byHit[hit]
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
