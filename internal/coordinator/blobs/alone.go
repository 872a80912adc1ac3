package blobs

import (
	"os"
	"strings"

	"lull.example/lull/internal/base/store"
)

// listDisk makes a lone coordinator's catalog say what its disk has.
func (s *Store) listDisk(isWanted func(name string) bool) {
	onDisk := map[string]bool{}
	for _, name := range s.mirror.list(Snapshots, Builds, Sources) {
		onDisk[name] = !strings.HasPrefix(name, Snapshots) || isWanted(name)
	}
	var changed []string
	s.locked(func() {
		for name, blob := range s.entries {
			if _, isHere := onDisk[name]; blob.exists() && !isHere {
				changed = append(changed, name)
			}
		}
		for name, isDue := range onDisk {
			if isDue && !s.entries[name].exists() {
				changed = append(changed, name)
			}
		}
	})
	if len(changed) > 0 {
		s.list(changed...)
	}
}

// list commits a lone coordinator's entries for some files, and drops those of files that have gone. Keep makes up for a failure.
func (s *Store) list(names ...string) {
	found := map[string]Blob{}
	for _, name := range names {
		found[name] = Blob{}
		if info, err := os.Stat(s.mirror.path(name)); err == nil {
			found[name] = Blob{Size: info.Size(), Made: info.ModTime()}
		}
	}
	forEach := func(do func(name string, blob Blob)) {
		for name, blob := range found {
			s.locked(func() {
				if !s.isGoneForGood(name) {
					do(name, blob)
				}
			})
		}
	}
	err := s.db.Update(func(tx *store.Tx) {
		forEach(func(name string, blob Blob) { put(tx, name, blob) })
	})
	if err == nil {
		forEach(func(name string, blob Blob) { s.entries[name] = blob })
	}
}
