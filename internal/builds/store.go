// Package builds keeps binaries by their content, and moves them between daemons.
// A stored hit can be read only with its build, long after that has stopped running.
package builds

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/target"
)

// A Store is a folder of binaries. They are large and a stop may be waiting for one, so they reach
// the disk only with Sync: a checksum in each name tells if a crash has damaged the file.
type Store struct {
	dir  string
	sums memo.Cache[string]
	// pruning is held from the answer that a build is not needed until it is gone.
	pruning sync.Mutex
}

// Open returns the store in a folder, which is made when it is needed.
func Open(dir string) *Store {
	statefile.Sweep(dir)
	return &Store{dir: dir}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(file io.ReaderAt) (string, error) {
	hash := crc32.New(castagnoli)
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, MaxSize))
	return fmt.Sprintf(".%08x", hash.Sum32()), err
}

// CheckFile reads a store's file afresh, and fails unless it has the checksum in its name.
func CheckFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum, err := checksum(file)
	if err == nil && sum != filepath.Ext(path) {
		return errors.New("the binary is damaged")
	}
	return err
}

// Get opens a build, or fails with fs.ErrNotExist.
func (s *Store) Get(id target.BuildID) (*os.File, error) {
	entries, _ := os.ReadDir(s.dir)
	for _, entry := range entries {
		if idOf(entry) != id {
			continue
		}
		file, err := os.Open(filepath.Join(s.dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		if sum, err := s.sums.OfFile(file, checksum); err == nil && sum == filepath.Ext(entry.Name()) {
			return file, nil
		}
		_ = errors.Join(file.Close(), os.Remove(file.Name())) // it is damaged
	}
	return nil, fmt.Errorf("build %s: %w", id, fs.ErrNotExist)
}

func idOf(entry fs.DirEntry) target.BuildID {
	id, _, _ := strings.Cut(entry.Name(), ".")
	return target.BuildID(id)
}

// Put stores what fill writes, if that is the build.
func (s *Store) Put(id target.BuildID, fill func(*os.File) error) error {
	if err := statefile.MakeFolder(s.dir); err != nil {
		return err
	}
	file, err := statefile.Begin(s.dir)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := fill(file.File); err != nil {
		return err
	}
	var sum string
	var checks errgroup.Group
	checks.Go(func() error { return verify(id, file) })
	checks.Go(func() (err error) {
		sum, err = checksum(file)
		return err
	})
	err = checks.Wait()
	if err != nil {
		return err
	}
	path := filepath.Join(s.dir, string(id)+sum)
	err = file.Publish(path)
	if err == nil {
		s.noteSum(path, sum)
	}
	return err
}

// noteSum spares Get a second reading of a file that has just been written.
func (s *Store) noteSum(path, sum string) {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		_, _ = s.sums.OfFile(file, func(io.ReaderAt) (string, error) { return sum, nil })
	}
}

// Sync puts a build on the disk, or fails as Get does. If Prune is by now told that it is needed, it stays there.
func (s *Store) Sync(id target.BuildID) error {
	s.pruning.Lock()
	file, err := s.Get(id)
	s.pruning.Unlock()
	if err != nil {
		return err
	}
	defer file.Close()
	return statefile.Sync(file)
}

func verify(id target.BuildID, file io.ReaderAt) error {
	if found, err := target.Identify(file); err != nil || found != id {
		return fmt.Errorf("the binary of build %s changed while it was copied", id)
	}
	return nil
}

// A Kept build is one in a store.
type Kept struct {
	ID   target.BuildID
	Size int64
	At   time.Time
	name string
}

// List returns the builds, the newest first.
func (s *Store) List() (list []Kept) {
	entries, _ := os.ReadDir(s.dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && idOf(entry).IsValid() {
			list = append(list, Kept{idOf(entry), info.Size(), info.ModTime(), entry.Name()})
		}
	}
	slices.SortFunc(list, func(a, b Kept) int { return b.At.Compare(a.At) })
	return list
}

// Prune removes the builds that are not needed, but for the newest that fit in spare bytes.
func (s *Store) Prune(spare int64, needed func(target.BuildID) bool) {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	for _, kept := range s.List() {
		if needed(kept.ID) {
			continue
		}
		if spare -= kept.Size; spare < 0 {
			_ = os.Remove(filepath.Join(s.dir, kept.name)) // the next pruning tries again
		}
	}
}
