package fleettest

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

// Segments returns the files of a daemon's segments of some kind.
func (d *Daemon) Segments(kind segment.Kind) (files []string) {
	for _, folder := range []string{home.Home(d.Home).Segments(), home.Home(d.Home).AgentSegments()} {
		found, _ := filepath.Glob(filepath.Join(folder, fmt.Sprintf("%02x*", kind))) // the pattern is valid
		files = append(files, found...)
	}
	return files
}

// Segments returns those of every host, and then those of every coordinator.
func (f *Fleet) Segments(kind segment.Kind) (files []string) {
	for _, h := range f.Hosts {
		files = append(files, h.Segments(kind)...)
	}
	for _, d := range f.Coordinators {
		files = append(files, d.Segments(kind)...)
	}
	return files
}

// StallSegments makes every opening of a file among a host's segments wait until resume is called. Unlike a frozen file system,
// that lets its agent be killed meanwhile. It needs root.
func (h *Host) StallSegments() (resume func(), _ error) {
	folder := home.Home(h.Home).AgentSegments()
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	watch, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		return nil, fmt.Errorf("it needs root, and a kernel with fanotify: %w", err)
	}
	return sync.OnceFunc(func() { _ = unix.Close(watch) }), unix.FanotifyMark(watch, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, folder)
}
