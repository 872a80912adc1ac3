package snapshots

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/snapshot"
)

// A snapshot of an earlier release, or one that `lull open` has unpacked, is a file in the coordinator's folder. It is read as it is until
// it expires, and package blobs gives it to the other coordinators. No new snapshot is stored this way.

// Extension ends the name of a snapshot's file.
const Extension = ".snapshot"

// These ended the names of earlier releases' drafts, and of their marks on snapshots that may have been discarded.
const oldUnfinished, oldDoubt = ".unfinished", ".doubted"

// File returns the name of a snapshot's file, or "" if it is in segments.
func (k *Kept) File() string {
	if k.fileSize == 0 {
		return ""
	}
	return k.Name
}

// Files returns the snapshots that are files.
func (s *Store) Files() []*Kept { return s.loadFinished(maps.Keys(s.files)) }

func (s *Store) path(name string) string { return filepath.Join(s.config.Dir, name) }

func (s *Store) openFiles() {
	statefile.Sweep(s.config.Dir)
	entries, _ := os.ReadDir(s.config.Dir)
	for _, entry := range entries {
		switch path := s.path(entry.Name()); filepath.Ext(path) {
		case oldUnfinished, oldDoubt:
			_ = os.Remove(path) // the next start tries again
		case Extension:
			if k, finished, err := loadFile(path); err == nil {
				s.listFile(k, finished)
			} else {
				slog.Warn("cannot read a snapshot; it is removed once it has expired", "file", path, "error", err)
				if info, err := entry.Info(); err == nil {
					time.AfterFunc(time.Until(info.ModTime().Add(s.config.Life)), func() { _ = os.Remove(path) })
				}
			}
		}
	}
}

func (s *Store) listFile(k *Kept, finished time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k.sum, k.whole, s.files[k.entry] = summarize(&k.Manifest), k, true
	k.sum.Own, k.sum.Heaps, k.sum.BaseSizes = nil, nil, nil // whatever a saved file claims
	s.takeNeeds(k.entry)
	s.list(k.entry, finished, false)
}

func loadFile(path string) (k *Kept, finished time.Time, _ error) {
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
	allocated := info.Sys().(*syscall.Stat_t).Blocks * 512 // which leaves out its holes
	k = &Kept{*manifest, &entry{Name: info.Name(), size: min(info.Size(), allocated), fileSize: info.Size()}}
	if k.Finished.IsZero() {
		return k, info.ModTime(), nil
	}
	k.size = k.fileSize - k.Dropped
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
	entries, _ := os.ReadDir(s.config.Dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != Extension || !s.lacks(heading{Name: entry.Name(), Finished: time.Now()}) {
			continue
		}
		if k, finished, err := loadFile(s.path(entry.Name())); err == nil { // Open has told of any other
			s.takeUp(k, finished)
		}
	}
}

// takeUp lists a file that was stored elsewhere. Under a quota that was given, it may itself be the oldest, and go.
func (s *Store) takeUp(k *Kept, finished time.Time) {
	if s.listFile(k, finished); !s.hasDefaultQuota {
		s.makeRoom(&entry{sum: summary{Owner: k.Owner}})
	}
}

func (s *Store) eraseFile(k *entry) error {
	told := s.config.Removing(k.Name)
	if err := statefile.Remove(s.path(k.Name)); err != nil {
		slog.Warn("cannot remove a snapshot", "error", err)
	}
	return told
}

// readFile is short at the file's end.
func (s *Store) readFile(k *entry, at snapshot.Block) ([]byte, error) {
	file, err := os.Open(s.path(k.Name))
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
