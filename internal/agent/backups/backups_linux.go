// Package backups keeps sealed files for the coordinator, in case that loses its disk.
package backups

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/hostapi"
)

var validName = regexp.MustCompile(`^[0-9a-f]{1,64}-[a-z]{1,16}-[0-9a-f]{1,64}$`)

// A Folder is safe for concurrent use.
type Folder struct {
	dir string

	mu     sync.Mutex // no file is read, written or synced under it
	names  map[string]bool
	drafts map[string]draft // between their parts
}

type draft struct {
	*statefile.Draft
	size int64
}

// Open takes up the backups in a folder, which is made when it is needed.
func Open(dir string) *Folder {
	statefile.Sweep(dir)
	f := &Folder{dir: dir, names: map[string]bool{}, drafts: map[string]draft{}}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if validName.MatchString(entry.Name()) {
			f.names[entry.Name()] = true
		}
	}
	return f
}

// ForNewSession gives up the unfinished backups, and names the others.
func (f *Folder) ForNewSession() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, d := range f.drafts {
		go d.Close()
	}
	clear(f.drafts)
	return slices.Sorted(maps.Keys(f.names))
}

func (f *Folder) path(part hostapi.BackupPart) (string, error) {
	if !validName.MatchString(part.Name) {
		return "", rpc.Errorf(rpc.Invalid, "%.80q cannot be a backup's name", part.Name)
	}
	return filepath.Join(f.dir, part.Name), nil
}

// takeDraft returns the draft that ends at an offset, if there is one, and closes any other of its name.
func (f *Folder) takeDraft(name string, offset int64) *statefile.Draft {
	f.mu.Lock()
	d := f.drafts[name]
	delete(f.drafts, name)
	f.mu.Unlock()
	if d.Draft != nil && d.size != offset {
		_ = d.Close() // nothing of it is wanted
		return nil
	}
	return d.Draft
}

// Put answers hostapi.PutBackup.
func (f *Folder) Put(_ context.Context, part hostapi.BackupPart) (none api.None, err error) {
	path, err := f.path(part)
	if err != nil {
		return none, err
	}
	file := f.takeDraft(part.Name, part.Offset)
	if file == nil && part.Offset != 0 {
		return none, rpc.Errorf(rpc.Conflict, "the earlier parts of the backup are not here")
	}
	if file == nil {
		if err := statefile.MakeFolder(f.dir); err != nil {
			return none, err
		}
		if file, err = statefile.Begin(f.dir); err != nil {
			return none, err
		}
	}
	if err := f.append(file, part.Data); err != nil {
		return none, errors.Join(err, file.Close())
	}
	if len(part.Data) == hostapi.BackupPartBytes {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.drafts[part.Name] = draft{file, part.Offset + hostapi.BackupPartBytes}
		return none, nil
	}
	defer file.Close()
	if err := file.Commit(path); err != nil && !errors.Is(err, fs.ErrExist) { // one name is one content
		return none, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.names[part.Name] = true
	return none, nil
}

// append syncs each part, since one long sync would hold up the services' own.
func (f *Folder) append(file *statefile.Draft, data []byte) error {
	if err := statefile.CheckRoom(f.dir, int64(len(data)), "backups"); err != nil {
		return fmt.Errorf("the host's %w", err)
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Sync()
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
	f.takeDraft(part.Name, -1)
	if err := statefile.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.names, part.Name)
	return none, nil
}
