package snapshots

import (
	"bufio"
	"os"
	"path/filepath"
	"slices"

	"lull.example/lull/internal/base/statefile"
)

// doubtExtension follows a snapshot's name in that of an empty file, by which its doubt outlives a restart.
const doubtExtension = ".doubted"

// RestoreInDoubt is Restore for a snapshot that may have been discarded. It is kept like any other, and hidden until EndDoubts.
func (s *Store) RestoreInDoubt(from *bufio.Reader) error { return s.restore(from, true) }

func (s *Store) doubt(name string) error {
	if err := statefile.Write(filepath.Join(s.dir, name+doubtExtension), nil); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubted[name] = true
	return nil
}

// HasDoubts reports whether EndDoubts has anything to do.
func (s *Store) HasDoubts() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.doubted) > 0
}

// EndDoubts says that Forget has been told of every removal.
func (s *Store) EndDoubts() {
	s.mu.Lock()
	doubted := s.doubted
	s.doubted = map[string]bool{}
	s.mu.Unlock()
	for name := range doubted {
		_ = os.Remove(filepath.Join(s.dir, name+doubtExtension)) // or else the next start doubts it again
	}
}

// Shown is List, but for those in doubt.
func (s *Store) Shown() []*Kept {
	list := s.List()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(list, func(k *Kept) bool { return s.doubted[k.Name] })
}
