package memo

import (
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"weak"
)

type fileVersion struct {
	device, inode uint64
	size          int64
	changed       syscall.Timespec
}

func versionOf(file *os.File) (fileVersion, error) {
	info, err := file.Stat()
	if err != nil {
		return fileVersion{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fileVersion{stat.Dev, stat.Ino, stat.Size, stat.Ctim}, nil
}

// OfFile is Get for what is read from an open file, until that file changes.
// The value outlasts the file, so it must be small. Large ones go in a Weak.
func (c *Cache[Value]) OfFile(file *os.File, read func(io.ReaderAt) (Value, error)) (value Value, err error) {
	version, err := versionOf(file)
	if err != nil {
		return value, err
	}
	return c.Get(version, func() (Value, error) { return read(file) })
}

// recentFiles is how many values a Weak keeps that nobody uses. They serve a service that restarts, and a command that is run again.
const recentFiles = 4

// A Weak is a cache of large values that are read from files, such as a program's symbols. It keeps each only while
// some caller still points to it, or while it is among the last recentFiles that were asked for.
// It is safe for concurrent use, and its zero value is ready.
type Weak[Value any] struct {
	loading Cache[*Value] // shares each reading that is under way

	mu     sync.Mutex
	values map[fileVersion]weak.Pointer[Value]
	recent []*Value // newest first
}

// OfFile is as a Cache's.
func (w *Weak[Value]) OfFile(file *os.File, read func(io.ReaderAt) (*Value, error)) (*Value, error) {
	version, err := versionOf(file)
	if err != nil {
		return nil, err
	}
	defer w.loading.Forget(version)
	return w.loading.Get(version, func() (value *Value, err error) {
		w.mu.Lock()
		value = w.values[version].Value()
		w.mu.Unlock()
		if value == nil {
			value, err = read(file)
		}
		if err == nil {
			w.keep(version, value)
		}
		return value, err
	})
}

func (w *Weak[Value]) keep(version fileVersion, value *Value) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.values == nil {
		w.values = map[fileVersion]weak.Pointer[Value]{}
	}
	maps.DeleteFunc(w.values, func(_ fileVersion, p weak.Pointer[Value]) bool { return p.Value() == nil })
	w.values[version] = weak.Make(value)
	others := slices.DeleteFunc(w.recent, func(other *Value) bool { return other == value })
	w.recent = append([]*Value{value}, others[:min(len(others), recentFiles-1)]...)
}
