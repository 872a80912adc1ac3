// Package statefile writes private files so that a crash, even of the machine, leaves
// either the whole file or what was there before. No other package syncs or renames for that.
package statefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
)

// Write replaces the file at path, and makes its folder if need be. The data is on the disk when it returns.
func Write(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := MakeFolder(dir); err != nil {
		return err
	}
	draft, err := Begin(dir)
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return commit(draft.File, path, draft.Publish)
}

// Rename moves a file that something else has written, such as a database, over another.
// Both its data and its new name are on the disk when it returns.
func Rename(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return commit(file, to, func(to string) error { return os.Rename(from, to) })
}

// Sync puts a file on the disk, under the name by which it was opened.
func Sync(file *os.File) error {
	return commit(file, file.Name(), func(string) error { return nil })
}

// Remove deletes a file, which no loss of power then brings back.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// commit is the one order of steps that survives a loss of power: the data, then the name, then the folder.
func commit(file *os.File, path string, name func(path string) error) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := name(path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// making keeps a goroutine from relying on a folder that another has made and not yet synced.
var making sync.Mutex

// MakeFolder is os.MkdirAll for private folders, which are on the disk when it returns.
func MakeFolder(path string) error {
	making.Lock()
	defer making.Unlock()
	var missing []string
	for dir := path; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, dir)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, dir := range missing {
		if err := syncFolder(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	return nil
}

func syncFolder(path string) error {
	if runtime.GOOS == "windows" { // it cannot sync a folder
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
