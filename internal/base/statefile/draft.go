package statefile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// unfinished begins the name of a draft that must have one. It is not hidden, so that a user sees what a crash has left.
const unfinished = "unfinished-"

// A Draft is a file that is being written, which only its owner may read. Where the system allows, it
// has no name until it is committed, so nothing is left of it however the process ends. It must be closed.
type Draft struct {
	*os.File
	temporary string // its name meanwhile, if it has one
}

// Begin starts a file that will be in a folder.
func Begin(dir string) (*Draft, error) {
	if file, err := createUnnamed(dir); err == nil {
		return &Draft{File: file}, nil
	}
	return beginNamed(dir)
}

func beginNamed(dir string) (*Draft, error) {
	path := temporaryIn(dir)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &Draft{File: file, temporary: path}, nil
}

func temporaryIn(dir string) string { return filepath.Join(dir, unfinished+"lull-"+rand.Text()) }

// Commit gives the draft a path in its folder, or fails with fs.ErrExist. It is on the disk when that returns.
func (d *Draft) Commit(path string) error { return commit(d.File, path, d.link) }

func (d *Draft) link(path string) error {
	if d.temporary == "" {
		return linkUnnamed(d.File, path)
	}
	if _, err := os.Lstat(path); err == nil { // a hard link would leave no gap after this check, but not every file system has them
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return d.rename(path)
}

// Publish gives the draft a path in its folder, in place of any file there, and does not wait for the disk.
// Until Sync, a loss of power may leave any part of it.
func (d *Draft) Publish(path string) error {
	if d.temporary == "" { // only a rename replaces a file
		temporary := temporaryIn(filepath.Dir(path))
		if err := linkUnnamed(d.File, temporary); err != nil {
			return err
		}
		d.temporary = temporary
	}
	return d.rename(path)
}

func (d *Draft) rename(path string) error {
	if runtime.GOOS == "windows" { // it cannot rename an open file
		if err := d.File.Close(); err != nil {
			return err
		}
	}
	if err := os.Rename(d.temporary, path); err != nil {
		return err
	}
	d.temporary = ""
	return nil
}

// Close discards the draft, unless it has been given a path.
func (d *Draft) Close() error {
	err := d.File.Close()
	if d.temporary != "" {
		err = errors.Join(err, os.Remove(d.temporary))
	}
	return err
}

// Sweep removes the drafts that a crash has left in a folder. Nothing may be writing there.
func Sweep(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), unfinished) {
			_ = os.Remove(filepath.Join(dir, entry.Name())) // the next sweep tries again
		}
	}
}

// IsDraft reports whether a file's name is that of a draft.
func IsDraft(name string) bool { return strings.HasPrefix(name, unfinished) }
