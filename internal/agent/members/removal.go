package members

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/home"
)

// A file that has been removed cannot be given a name again. But while the agent has it open, its watchdog
// can open it too, and leave the next agent a link to that descriptor.

const (
	removalPeriod = time.Second
	removedMark   = " (deleted)" // after the path in a link of /proc/PID/fd
)

// WatchForRemoval makes the folder again whenever it has gone, and then calls hold, which should lead to HeldFiles.Hold.
func (d RunDir) WatchForRemoval(ctx context.Context, h home.Home, table *Table, hold func(RunDir)) {
	for wasGone := false; ctx.Err() == nil; notify.Sleep(ctx, removalPeriod) {
		_, err := os.Lstat(d.ClockPage())
		gone := errors.Is(err, fs.ErrNotExist)
		if gone && wasGone { // by now the removal is over
			if _, real, err := RunDirOf(h); err == nil && d.prepare(real) == nil {
				for _, m := range table.Living() {
					d.Save(m.Record)
				}
				hold(d)
			}
		}
		wasGone = gone
	}
}

// HeldFiles are removed files that a watchdog keeps open, by their paths.
type HeldFiles map[string]*os.File

// Hold opens the files of a folder that only an agent still has, and links to them. Where that
// fails, the next agent finds no clock page, and names the services to restart.
func (held HeldFiles) Hold(d RunDir, agent int) {
	theirs := map[string]string{}
	descriptors, _ := filepath.Glob(proc.Path(agent, "fd/*"))
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		if path, removed := strings.CutSuffix(target, removedMark); removed && filepath.Dir(path) == string(d) {
			theirs[path] = descriptor
		}
	}
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(theirs)), func(path string) bool { return path == d.ClockPage() })
	for _, path := range append(paths, d.ClockPage()) { // last, since it stands for the rest
		if _, err := os.Lstat(path); err != nil && held.link(path, theirs[path]) != nil {
			return
		}
	}
}

func (held HeldFiles) link(path, descriptor string) error {
	file, err := os.Open(descriptor)
	if err != nil {
		return err
	}
	own := proc.Path(os.Getpid(), fmt.Sprint("fd/", file.Fd()))
	if !leadsTo(own, path) {
		err = errors.New("the descriptor has been used again")
	} else if err = os.Symlink(own, path); err == nil {
		file, held[path] = held[path], file
	}
	_ = file.Close() // the one that is not needed, if any
	return err
}

// Prune closes the files whose links have gone.
func (held HeldFiles) Prune() {
	for path, file := range held {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			_ = file.Close()
			delete(held, path)
		}
	}
}

func leadsTo(descriptor, removed string) bool {
	target, _ := os.Readlink(descriptor)
	return target == removed+removedMark
}

// dropDeadLinks removes the links of a watchdog that has ended. Its pid may be another's by now.
func (d RunDir) dropDeadLinks() {
	paths, _ := filepath.Glob(d.Path("*"))
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/proc/") && strings.Contains(target, "/fd/") && !leadsTo(target, path) {
			_ = os.Remove(path)
		}
	}
}
