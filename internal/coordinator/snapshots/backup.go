package snapshots

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"time"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/snapshot"
)

// holeBytes is the size of the runs of zeros that a restored file leaves out, as Drop did.
const holeBytes = 64 << 10

// A heading is the first line of a backup.
type heading struct {
	Name     string    `json:"name"`
	Finished time.Time `json:"finished"`
	Size     int64     `json:"size"`
}

// Save writes a finished snapshot for Restore.
func (s *Store) Save(k *Kept, to io.Writer) error {
	file, err := os.Open(s.path(k))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := json.NewEncoder(to).Encode(heading{k.Name, k.finished, k.end}); err != nil {
		return err
	}
	_, err = io.CopyN(to, file, k.end)
	return err
}

// lacks reports whether a snapshot is neither here, nor removed, nor expired.
func (s *Store) lacks(h heading) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byName[h.Name] == nil && s.removed[h.Name].IsZero() && time.Since(h.Finished) <= s.limits.Life
}

// Restore takes up a snapshot that has been lost. It expires when it would have. Calls must take turns.
func (s *Store) Restore(from *bufio.Reader) error { return s.restore(from, false) }

func (s *Store) restore(from *bufio.Reader, inDoubt bool) error {
	line, err := from.ReadBytes('\n')
	var h heading
	if err == nil {
		err = json.Unmarshal(line, &h)
	}
	if err != nil || !s.lacks(h) {
		return err
	}
	if err := statefile.MakeFolder(s.dir); err != nil {
		return err
	}
	draft, err := statefile.Begin(s.dir)
	if err != nil {
		return err
	}
	defer draft.Close()
	k := &Kept{Name: h.Name, end: h.Size}
	if k.size, err = s.fill(draft, from, h.Size); err != nil {
		return err
	}
	manifest, err := snapshot.ReadManifest(draft, h.Size)
	if err != nil {
		return err
	}
	k.Manifest, k.needs = *manifest, manifest.Builds()
	if err := os.Remove(s.path(k)); err != nil && !errors.Is(err, fs.ErrNotExist) { // it could not be read
		return err
	}
	if inDoubt {
		if err := s.doubt(k.Name); err != nil {
			return err
		}
	}
	if err := errors.Join(setTime(draft.File, h.Finished), draft.Commit(s.path(k))); err != nil {
		return err
	}
	s.evict(s.admit(k, h.Finished, &Kept{Manifest: snapshot.Manifest{Owner: k.Owner}})) // it may itself be the oldest
	s.Forget(nil)                                                                       // it may have been removed meanwhile
	return nil
}

// fill copies into a draft, and returns the room that this has taken.
func (s *Store) fill(draft *statefile.Draft, from io.Reader, size int64) (used int64, err error) {
	block, zeros := make([]byte, holeBytes), make([]byte, holeBytes)
	for offset := int64(0); offset < size; offset += holeBytes {
		block = block[:min(holeBytes, size-offset)]
		if _, err := io.ReadFull(from, block); err != nil {
			return 0, err
		}
		if bytes.Equal(block, zeros) && offset+holeBytes < size {
			continue
		}
		if err := checkRoom(s.dir, holeBytes); err != nil {
			return 0, err
		}
		if _, err := draft.WriteAt(block, offset); err != nil {
			return 0, err
		}
		used += int64(len(block))
	}
	return used, nil
}

// Removed says when each snapshot was removed whose backup may not have expired yet.
func (s *Store) Removed() map[string]time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.removed, func(_ string, at time.Time) bool { return time.Since(at) > max(s.limits.Life, defaultLife) })
	return maps.Clone(s.removed)
}

// Forget takes in what Removed gave earlier, and removes those snapshots if an old disk still has them.
func (s *Store) Forget(removed map[string]time.Time) {
	s.mu.Lock()
	maps.Copy(s.removed, removed)
	s.mu.Unlock()
	all := s.Removed()
	for _, k := range s.List() {
		if !all[k.Name].IsZero() {
			s.Remove(k, k.Owner, "snapshot removed again")
		}
	}
}
