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

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/snapshot"
)

// Extension ends the name of a snapshot's file.
const Extension = ".snapshot"

const unfinished = ".unfinished"

// Limits say how much a store keeps, and for how long. Zero is the default.
type Limits struct {
	Bytes int64
	Life  time.Duration
}

// Defaults, and the part of Limits.Bytes that one user may have.
const (
	defaultBytes = 10 << 30
	defaultLife  = 24 * time.Hour
	userShare    = 4
)

// A Store is a folder of snapshots. It is safe for concurrent use.
type Store struct {
	dir    string
	limits Limits
	audit  func(user, action, detail string)

	mu     sync.Mutex // no file is touched under it
	byName map[string]*Kept
	byHit  map[string]*Kept // those that are finished, by each moment's id
	used   map[string]int64 // by owner
}

// A Kept snapshot's Manifest does not change once it is finished.
type Kept struct {
	snapshot.Manifest
	Name string
	// These have the users whom the audit log has named for it since the coordinator started.
	Readers, Savers sync.Map

	// These are guarded by the store until it is finished.
	size     int64
	finished time.Time
	draft    *os.File
}

// Open takes up the snapshots in a folder, which is made when it is needed.
func Open(dir string, limits Limits, audit func(user, action, detail string)) *Store {
	limits = Limits{cmp.Or(limits.Bytes, defaultBytes), cmp.Or(limits.Life, defaultLife)}
	s := &Store{dir: dir, limits: limits, audit: audit, byName: map[string]*Kept{}, byHit: map[string]*Kept{}, used: map[string]int64{}}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		switch path := filepath.Join(dir, entry.Name()); filepath.Ext(path) {
		case unfinished:
			_ = os.Remove(path) // the next start tries again
		case Extension:
			if err := s.load(path); err != nil {
				slog.Warn("cannot read a snapshot; it is removed once it has expired", "file", path, "error", err)
				if info, err := entry.Info(); err == nil {
					time.AfterFunc(time.Until(info.ModTime().Add(limits.Life)), func() { _ = os.Remove(path) })
				}
			}
		}
	}
	return s
}

func (s *Store) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	manifest, err := snapshot.ReadManifest(file, info.Size())
	if err != nil {
		return err
	}
	k := &Kept{Manifest: *manifest, Name: info.Name(), size: info.Size()}
	s.byName[k.Name] = k
	s.used[k.Owner] += k.size
	s.index(k, info.ModTime())
	return nil
}

func (s *Store) index(k *Kept, finished time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k.finished, k.draft = finished, nil
	for _, moment := range k.Moments {
		s.byHit[moment.Hit.ID] = k
	}
}

// Begin starts a user's snapshot, which must be finished or removed.
func (s *Store) Begin(owner string) (*Kept, error) {
	k := &Kept{Manifest: snapshot.Manifest{Owner: owner}, Name: rand.Text() + Extension}
	err := os.MkdirAll(s.dir, 0o700)
	if err == nil {
		k.draft, err = os.OpenFile(s.path(k)+unfinished, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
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

// Append adds blocks to an unfinished snapshot. Older snapshots go to make room for them.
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

func (s *Store) reserve(k *Kept, size int64) (offset int64, _ error) {
	for {
		s.mu.Lock()
		victim, err := s.inTheWay(k, size)
		if victim == nil && err == nil {
			offset = k.size
			k.size += size
			s.used[k.Owner] += size
		}
		s.mu.Unlock()
		if victim == nil {
			return offset, err
		}
		s.Remove(victim, victim.Owner, "snapshot dropped for room")
	}
}

// inTheWay returns the oldest snapshot of a user who is over their share, or of whoever has the most if all together are over.
func (s *Store) inTheWay(k *Kept, size int64) (oldest *Kept, _ error) {
	var total int64
	owner, share := k.Owner, s.limits.Bytes/userShare
	for _, used := range s.used {
		total += used
	}
	isOver := s.used[owner]+size > share
	switch {
	case k.size+size > share:
		return nil, fmt.Errorf("it is larger than a user's quota of %.1f MiB, a quarter of the coordinator's --snapshot-disk", float64(share)/(1<<20))
	case !isOver && total+size <= s.limits.Bytes:
		return nil, nil
	}
	for _, other := range s.byName {
		if other.finished.IsZero() || isOver && other.Owner != owner {
			continue
		}
		if oldest == nil || cmp.Or(cmp.Compare(s.used[other.Owner], s.used[oldest.Owner]), oldest.finished.Compare(other.finished)) > 0 {
			oldest = other
		}
	}
	if oldest == nil {
		return nil, errors.New("snapshots that are still being stored fill the quota; see the coordinator's --snapshot-disk")
	}
	return oldest, nil
}

// Finish stores a snapshot's manifest. It can be found once it is safe on the disk.
func (s *Store) Finish(k *Kept) error {
	if _, err := s.Append(k, k.Ending()); err != nil {
		return err
	}
	draft := k.draft
	if err := draft.Sync(); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), s.path(k)); err != nil {
		return err
	}
	folder, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(folder.Sync(), folder.Close()); err != nil {
		return err
	}
	s.index(k, time.Now())
	_ = draft.Close() // it has been synced
	return nil
}

// Remove deletes a snapshot. If it was finished, the audit log says who did, or whose it was.
func (s *Store) Remove(k *Kept, user, action string) {
	s.mu.Lock()
	present, draft := s.byName[k.Name] == k, k.draft
	if present {
		delete(s.byName, k.Name)
		maps.DeleteFunc(s.byHit, func(_ string, other *Kept) bool { return other == k })
		if s.used[k.Owner] -= k.size; s.used[k.Owner] == 0 {
			delete(s.used, k.Owner)
		}
	}
	s.mu.Unlock()
	if !present {
		return
	}
	if draft != nil {
		_ = errors.Join(draft.Close(), os.Remove(draft.Name())) // the next start tries again
	} else {
		s.audit(user, action, "hit "+k.ID())
	}
	if err := os.Remove(s.path(k)); err != nil && draft == nil {
		slog.Warn("cannot remove a snapshot", "error", err)
	}
}

// Expire removes the snapshots whose time is up.
func (s *Store) Expire(now time.Time) {
	for _, k := range s.List() {
		if now.Sub(k.finished) > s.limits.Life {
			s.Remove(k, k.Owner, "snapshot expired")
		}
	}
}

// List returns the finished snapshots, oldest first.
func (s *Store) List() []*Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := slices.DeleteFunc(slices.Collect(maps.Values(s.byName)), func(k *Kept) bool { return k.finished.IsZero() })
	slices.SortFunc(list, func(a, b *Kept) int { return a.finished.Compare(b.finished) })
	return list
}

// Find returns the snapshot that has a hit or a step, or nil.
func (s *Store) Find(hit string) *Kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byHit[hit]
}

// Needs reports whether some snapshot needs a build.
func (s *Store) Needs(build string) bool {
	return slices.ContainsFunc(s.List(), func(k *Kept) bool { return slices.Contains(k.Builds(), build) })
}

// Describe sums up a finished snapshot.
func (s *Store) Describe(k *Kept) api.Snapshot {
	about := api.Snapshot{Hit: k.Moments[0].Hit, Steps: len(k.Moments) - 1, Builds: k.Builds(), Bytes: k.size, HeldMS: float64(k.Held.Microseconds()) / 1000, Expires: k.finished.Add(s.limits.Life).UTC()}
	for _, moment := range k.Moments {
		for _, member := range moment.Members {
			if member.Gap == "" && !slices.Contains(about.Processes, member.Process.Name) {
				about.Processes = append(about.Processes, member.Process.Name)
			}
		}
	}
	return about
}

// Read returns a part of the file with a name, which may be unfinished. It is short at the file's end.
func (s *Store) Read(name string, at snapshot.Block) ([]byte, error) {
	if at.Offset < 0 || at.Size < 0 || at.Size > snapshot.MaxBlock {
		return nil, rpc.Errorf(rpc.Invalid, "a snapshot is read from an offset in it, %d MiB at a time at most", snapshot.MaxBlock>>20)
	}
	s.mu.Lock()
	k := s.byName[name]
	isDraft := k != nil && k.draft != nil
	s.mu.Unlock()
	if k == nil {
		return nil, rpc.Errorf(rpc.NotFound, "the snapshot has expired, or was removed")
	}
	path := s.path(k)
	if isDraft {
		path += unfinished
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, at.Size)
	n, err := file.ReadAt(data, at.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}
