// Package snapshots keeps the coordinator's snapshots: one file each, within quotas, until they expire.
package snapshots

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// Extension ends the name of a snapshot's file.
const Extension = ".snapshot"

// These ended the names of earlier releases' drafts, and of their marks on snapshots that may have been discarded.
const oldUnfinished, oldDoubt = ".unfinished", ".doubted"

// Limits say how much a store keeps, and for how long. Zero is the default.
type Limits struct {
	Bytes int64
	Life  time.Duration
}

// LifeOrDefault returns how long a snapshot is kept.
func (l Limits) LifeOrDefault() time.Duration { return cmp.Or(l.Life, defaultLife) }

// The default life, and the part of Limits.Bytes that one user may have.
const (
	defaultLife = 24 * time.Hour
	userShare   = 4
)

// Builds has the binaries without which a snapshot cannot be read.
type Builds interface {
	Sync(target.BuildID) error
}

// A Store is a folder of snapshots. It is safe for concurrent use.
type Store struct {
	dir    string
	limits Limits
	// hasDefaultQuota says that nobody chose limits.Bytes, so it is no reason to drop what was stored under another.
	hasDefaultQuota bool
	builds          Builds
	// removing tells the other coordinators, before a file is deleted.
	removing func(name string) error
	arrivals uint64     // see TakeArrivals
	taking   sync.Mutex // guards that, and is taken before mu
	audit    func(user, action, detail string)
	// confirming makes each call of Confirm wait for the removals of the one before. It is taken before mu.
	confirming sync.Mutex

	mu      sync.Mutex // no file is touched under it
	byName  map[string]*Kept
	byHit   map[string]*Kept     // those that are finished, by each moment's id
	removed map[string]time.Time // by name, while their files may still be there
}

// A Kept snapshot's Manifest does not change once it is finished.
type Kept struct {
	snapshot.Manifest
	Name string
	// These have the users whom the audit log has named for it since the coordinator started.
	Readers, Savers sync.Map

	// These are guarded by the store until it is finished.
	size     int64 // on the disk, which is less than its end if blocks have been dropped
	end      int64
	needs    []string // builds
	finished time.Time
	draft    *statefile.Draft

	isUnconfirmed bool // guarded by the store: it is finished, and Confirm has yet to find it safe
}

// Open takes up the snapshots in a folder, which is made when it is needed.
func Open(dir string, limits Limits, builds Builds, removing func(name string) error, audit func(user, action, detail string)) *Store {
	limits.Life = limits.LifeOrDefault()
	s := &Store{dir: dir, limits: limits, builds: builds, removing: removing, audit: audit, byName: map[string]*Kept{}, byHit: map[string]*Kept{}, removed: map[string]time.Time{}}
	statefile.Sweep(dir)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		switch path := filepath.Join(dir, entry.Name()); filepath.Ext(path) {
		case oldUnfinished, oldDoubt:
			_ = os.Remove(path) // the next start tries again
		case Extension:
			if k, finished, err := load(path); err == nil {
				s.byName[k.Name] = k
				s.index(k, finished)
			} else {
				slog.Warn("cannot read a snapshot; it is removed once it has expired", "file", path, "error", err)
				if info, err := entry.Info(); err == nil {
					time.AfterFunc(time.Until(info.ModTime().Add(limits.Life)), func() { _ = os.Remove(path) })
				}
			}
		}
	}
	if limits.Bytes == 0 {
		room := freeBytes(dir)
		for _, k := range s.byName {
			room += k.size
		}
		s.limits.Bytes, s.hasDefaultQuota = defaultQuota(room), true
	} else {
		s.fit()
	}
	return s
}

func load(path string) (k *Kept, finished time.Time, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, finished, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, finished, err
	}
	manifest, err := snapshot.ReadManifest(file, info.Size())
	if err != nil {
		return nil, finished, err
	}
	k = &Kept{Manifest: *manifest, Name: info.Name(), size: min(info.Size(), allocated(info)), end: info.Size(), needs: manifest.Builds()}
	if k.Finished.IsZero() {
		return k, info.ModTime(), nil
	}
	k.size = k.end - k.Dropped
	return k, k.Finished, nil
}

// TakeArrivals takes up the files that have come from other coordinators, if their count has changed.
func (s *Store) TakeArrivals(count uint64) {
	s.taking.Lock()
	defer s.taking.Unlock()
	if count == s.arrivals {
		return
	}
	s.arrivals = count
	entries, _ := os.ReadDir(s.dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != Extension || !s.lacks(heading{Name: entry.Name(), Finished: time.Now()}) {
			continue
		}
		if k, finished, err := load(filepath.Join(s.dir, entry.Name())); err == nil { // Open has told of any other
			s.takeUp(k, finished)
		}
	}
}

// index needs s.mu, once the store is open. Of two snapshots of one stop, the newer is found, and the older stays until Confirm.
func (s *Store) index(k *Kept, finished time.Time) {
	if k.finished.IsZero() { // it is read with no lock from then on
		k.finished, k.draft = finished, nil
	}
	if other := s.byHit[k.ID()]; other != nil {
		if other.finished.After(finished) {
			k = other
		}
		k.isUnconfirmed = true
	}
	for _, moment := range k.Moments {
		s.byHit[moment.Hit.ID] = k
	}
}

// Begin starts a user's snapshot, which must be finished or removed.
func (s *Store) Begin(owner string) (*Kept, error) {
	k := &Kept{Manifest: snapshot.Manifest{Owner: owner}, Name: rand.Text() + Extension}
	err := statefile.MakeFolder(s.dir)
	if err == nil {
		k.draft, err = statefile.Begin(s.dir)
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byName[k.Name] = k
	return k, nil
}

func (s *Store) path(k *Kept) string { return filepath.Join(s.dir, k.Name) }

// Append adds blocks to an unfinished snapshot.
func (s *Store) Append(k *Kept, blocks ...[]byte) ([]snapshot.Block, error) {
	data := slices.Concat(blocks...)
	if err := checkRoom(s.dir, int64(len(data))); err != nil {
		return nil, err
	}
	offset, err := s.reserve(k, int64(len(data)))
	if err != nil {
		return nil, err
	}
	if _, err := k.draft.WriteAt(data, offset); err != nil {
		return nil, err
	}
	places := make([]snapshot.Block, len(blocks))
	for i, block := range blocks {
		places[i], offset = snapshot.Block{Offset: offset, Size: int64(len(block))}, offset+int64(len(block))
	}
	return places, nil
}

// Drop gives back the room of some blocks that an unfinished snapshot will not use, such as those of a process that did not fit.
func (s *Store) Drop(k *Kept, blocks []snapshot.Block) {
	var ranges []image.Range
	for _, block := range blocks {
		ranges = append(ranges, image.Range{Addr: uint64(block.Offset), Size: uint64(block.Size)})
	}
	var freed int64
	for _, r := range image.Merge(ranges) {
		if punchHole(k.draft.File, int64(r.Addr), int64(r.Size)) == nil {
			freed += int64(r.Size)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	k.size -= freed
}

// Finish stores a snapshot's manifest. It can be found once it and its builds are safe on the disk.
// No older snapshot goes before Confirm, so one that fails or is lost costs nothing.
func (s *Store) Finish(k *Kept) error {
	s.mu.Lock()
	k.Finished, k.Dropped = time.Now().Truncate(time.Microsecond), k.end-k.size
	s.mu.Unlock()
	places, err := s.Append(k, k.Ending())
	if err != nil {
		return err
	}
	draft, needs := k.draft, k.Builds()
	if _, err := snapshot.ReadManifest(draft, places[0].Offset+places[0].Size); err != nil { // or else a restart would lose it
		return fmt.Errorf("its list of steps and processes cannot be read back, so it may be too long: %w", err)
	}
	s.mu.Lock()
	k.needs = needs
	s.mu.Unlock()
	var syncs errgroup.Group
	for _, build := range needs {
		syncs.Go(func() error { return s.builds.Sync(target.BuildID(build)) })
	}
	if err := syncs.Wait(); err != nil {
		return fmt.Errorf("storing its binaries: %w", err)
	}
	if err := errors.Join(draft.SetTime(k.Finished), draft.Commit(s.path(k))); err != nil {
		return err
	}
	s.mu.Lock()
	k.isUnconfirmed = true
	s.index(k, k.Finished)
	s.mu.Unlock()
	_ = draft.Close() // it has been synced
	return nil
}

// takeUp lists a snapshot that was stored elsewhere. Under a quota that was given, it may itself be the oldest, and go.
func (s *Store) takeUp(k *Kept, finished time.Time) {
	s.mu.Lock()
	s.byName[k.Name] = k
	s.index(k, finished)
	s.mu.Unlock()
	if !s.hasDefaultQuota {
		s.makeRoom(&Kept{Manifest: snapshot.Manifest{Owner: k.Owner}})
	}
}

// unlist needs s.mu.
func (s *Store) unlist(k *Kept) {
	if delete(s.byName, k.Name); k.draft == nil {
		s.removed[k.Name] = time.Now()
	}
	maps.DeleteFunc(s.byHit, func(_ string, other *Kept) bool { return other == k })
	for _, older := range s.byName {
		if k.isUnconfirmed && older.draft == nil && older.ID() == k.ID() {
			s.index(older, older.finished)
		}
	}
}

// Remove deletes a snapshot. If it was finished, the audit log says who did, or whose it was.
// It fails if the other coordinators may not have heard, and then deletes this disk's file all the same.
func (s *Store) Remove(k *Kept, user, action string) error {
	s.mu.Lock()
	present, draft := s.byName[k.Name] == k, k.draft
	if present {
		s.unlist(k)
	}
	s.mu.Unlock()
	switch {
	case !present:
	case draft != nil:
		_ = errors.Join(draft.Close(), os.Remove(s.path(k))) // it has that name only if its folder could not be synced
	default:
		return s.erase(k, user, action)
	}
	return nil
}

func (s *Store) erase(k *Kept, user, action string) error {
	s.audit(user, action, "hit "+k.ID())
	told := s.removing(k.Name)
	if err := statefile.Remove(s.path(k)); err != nil {
		slog.Warn("cannot remove a snapshot", "error", err)
	}
	return told
}

// Expire removes the snapshots whose time is up.
func (s *Store) Expire(now time.Time) {
	for _, k := range s.List() {
		if now.Sub(k.finished) > s.limits.Life {
			_ = s.Remove(k, k.Owner, "snapshot expired") // the next leader does it again
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.removed, func(_ string, at time.Time) bool { return now.Sub(at) > time.Hour })
}

// List returns the finished snapshots, oldest first.
func (s *Store) List() []*Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := slices.DeleteFunc(slices.Collect(maps.Values(s.byName)), func(k *Kept) bool { return k.finished.IsZero() })
	slices.SortFunc(list, compareAges)
	return list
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
func (s *Store) Needs(build string) bool { return slices.Contains(s.Needed(), build) }

// Needed returns the builds of every snapshot.
func (s *Store) Needed() (builds []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.byName {
		builds = append(builds, k.needs...)
	}
	return builds
}

// Describe sums up a finished snapshot.
func (s *Store) Describe(k *Kept) api.Snapshot {
	about := api.Snapshot{Hit: k.Moments[0].Hit, Steps: len(k.Moments) - 1, Builds: k.Builds(), Bytes: k.size, HeldMS: float64(k.Held.Microseconds()) / 1000, Expires: k.finished.Add(s.limits.Life).UTC()}
	about.Processes, about.Paused = k.Processes(), !k.Moments[0].Running
	return about
}

// Read returns a part of the file with a name, which may be unfinished. It is short at the file's end.
func (s *Store) Read(name string, at snapshot.Block) ([]byte, error) {
	if at.Offset < 0 || at.Size < 0 || at.Size > snapshot.MaxBlock {
		return nil, rpc.Errorf(rpc.Invalid, "a snapshot is read from an offset in it, %d MiB at a time at most", snapshot.MaxBlock>>20)
	}
	s.mu.Lock()
	k := s.byName[name]
	var draft *statefile.Draft
	if k != nil {
		draft = k.draft
	}
	s.mu.Unlock()
	if k == nil {
		return nil, rpc.Errorf(rpc.NotFound, "the snapshot has expired, or was removed")
	}
	if draft != nil {
		if data, err := readBlock(draft, at); !errors.Is(err, os.ErrClosed) { // or else it has just been finished
			return data, err
		}
	}
	file, err := os.Open(s.path(k))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readBlock(file, at)
}

func readBlock(file io.ReaderAt, at snapshot.Block) ([]byte, error) {
	data := make([]byte, at.Size)
	n, err := file.ReadAt(data, at.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}
