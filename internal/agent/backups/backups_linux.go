// Package backups serves the sealed files that the fourth release kept on hosts, until the coordinator has them dropped.
package backups

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/hostapi"
)

var validName = lazy.Regexp(`^[0-9a-f]{1,64}-[a-z]{1,16}-[0-9a-f]{1,64}$`)

// A Folder is safe for concurrent use.
type Folder struct {
	dir string

	mu    sync.Mutex // no file is read, written or synced under it
	names map[string]bool
}

// Open takes up the backups in a folder, if there is one.
func Open(dir string) *Folder {
	statefile.Sweep(dir)
	f := &Folder{dir: dir, names: map[string]bool{}}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if validName().MatchString(entry.Name()) {
			f.names[entry.Name()] = true
		}
	}
	return f
}

// Names names the backups.
func (f *Folder) Names() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.names))
}

func (f *Folder) path(part hostapi.BackupPart) (string, error) {
	if !validName().MatchString(part.Name) {
		return "", rpc.Errorf(rpc.Invalid, "%.80q cannot be a backup's name", part.Name)
	}
	return filepath.Join(f.dir, part.Name), nil
}

// Get answers hostapi.GetBackup.
func (f *Folder) Get(_ context.Context, part hostapi.BackupPart) ([]byte, error) {
	path, err := f.path(part)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, rpc.Errorf(rpc.NotFound, "the backup has been removed")
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, hostapi.BackupPartBytes)
	n, err := file.ReadAt(data, part.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

// Drop answers hostapi.DropBackup.
func (f *Folder) Drop(_ context.Context, part hostapi.BackupPart) (none api.None, err error) {
	path, err := f.path(part)
	if err != nil {
		return none, err
	}
	if err := statefile.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.names, part.Name)
	return none, nil
}
