package snapshots

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/snapshot"
)

// holeBytes is the size of the runs of zeros that a restored file leaves out.
const holeBytes = 64 << 10

// A heading is the first line of a backup.
type heading struct {
	Name     string    `json:"name"`
	Finished time.Time `json:"finished"`
	Size     int64     `json:"size"`
}

// lacks reports whether a snapshot is neither here, nor just removed, nor expired.
func (s *Store) lacks(h heading) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byName[h.Name] == nil && s.removed[h.Name].IsZero() && time.Since(h.Finished) <= s.config.Life
}

// Import takes up a snapshot from a backup of the fourth release, unless it was removed. It expires when it would have. Calls must take turns.
func (s *Store) Import(from *bufio.Reader, wasRemoved func(name string) bool) error {
	line, err := from.ReadBytes('\n')
	var h heading
	if err == nil {
		err = json.Unmarshal(line, &h)
	}
	if err != nil || !s.lacks(h) || wasRemoved(h.Name) {
		return err
	}
	if err := statefile.MakeFolder(s.config.Dir); err != nil {
		return err
	}
	draft, err := statefile.Begin(s.config.Dir)
	if err != nil {
		return err
	}
	defer draft.Close()
	k := &Kept{entry: &entry{Name: h.Name, fileSize: h.Size}}
	if k.size, err = s.fill(draft, from, h.Size); err != nil {
		return err
	}
	manifest, err := snapshot.ReadManifest(draft, h.Size)
	if err != nil {
		return err
	}
	k.Manifest = *manifest
	if err := os.Remove(s.path(k.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) { // it could not be read
		return err
	}
	if err := errors.Join(draft.SetTime(h.Finished), draft.Commit(s.path(k.Name))); err != nil {
		return err
	}
	s.takeUp(k, h.Finished)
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
		if err := statefile.CheckRoom(s.config.Dir, holeBytes, "snapshots"); err != nil {
			return 0, fmt.Errorf("the coordinator's %w", err)
		}
		if _, err := draft.WriteAt(block, offset); err != nil {
			return 0, err
		}
		used += int64(len(block))
	}
	return used, nil
}
