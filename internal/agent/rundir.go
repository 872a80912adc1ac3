package agent

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/launch"
)

// sharedMemory is a tmpfs, where a service's write to a mapped page never waits for a disk.
const sharedMemory = "/dev/shm"

// A runDir holds what an agent shares with its services, and a record of each.
// It outlives the agent, and not the boot.
type runDir string

func openRunDir(h home.Home) (runDir, error) {
	prefix := filepath.Join(sharedMemory, fmt.Sprintf("lull-%d-", os.Geteuid()))
	sweepRunDirs(prefix)
	real, err := filepath.EvalSymlinks(string(h))
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(real))
	dir := runDir(fmt.Sprintf("%s%x", prefix, sum[:8]))
	if err := dir.create(); err != nil {
		return "", err
	}
	if _, err := os.Stat(dir.clockPage()); err != nil {
		_ = os.Remove(dir.gate()) // the processes that have it read another clock
	}
	if err := os.Symlink(real, dir.path("home")); !errors.Is(err, fs.ErrExist) {
		return dir, err
	}
	return dir, nil
}

func (d runDir) create() error {
	if d.isPrivate() {
		return nil
	}
	if err := os.Mkdir(string(d), 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if !d.isPrivate() {
		return fmt.Errorf("%s is not a private folder of this user; remove it", d)
	}
	return nil
}

func (d runDir) isPrivate() bool {
	info, err := os.Lstat(string(d))
	return err == nil && info.Mode() == fs.ModeDir|0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// sweepRunDirs frees the memory that killed agents left, once their homes and services are gone.
func sweepRunDirs(prefix string) {
	paths, _ := filepath.Glob(prefix + "*")
	for _, path := range paths {
		dir := runDir(path)
		target, err := os.Readlink(dir.path("home"))
		if err != nil || !dir.isPrivate() {
			continue
		}
		if _, err := os.Stat(target); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if clock.InUse(dir.clockPage()) || launch.HasUnfinished(path) { // its agent may have other mounts and pids
			continue
		}
		if records, err := dir.records(); err == nil && !slices.ContainsFunc(records, func(r memberRecord) bool { return r.ID.Alive() }) {
			_ = os.RemoveAll(path)
		}
	}
}

func (d runDir) removeIfUnused() {
	if records, err := d.records(); err == nil && len(records) == 0 && !launch.HasUnfinished(string(d)) {
		_ = os.RemoveAll(string(d))
	}
}

func (d runDir) path(name string) string { return filepath.Join(string(d), name) }

func (d runDir) clockPage() string { return d.path("clock") }

func (d runDir) gate() string { return d.path("gate") }

func (d runDir) trapFile(incarnation uint64) string {
	return d.path(fmt.Sprintf("%x.trap", incarnation))
}

func (d runDir) recordFile(incarnation uint64) string {
	return d.path(fmt.Sprintf("%x.json", incarnation))
}

func (d runDir) ordersFile() string { return d.path("orders") }

func (d runDir) lossesFile() string { return d.path("losses") }

// save lets a process go on after a failure, since only the next agent needs the record.
func (d runDir) save(record memberRecord) {
	if err := writeJSON(d.recordFile(record.Incarnation), record); err != nil {
		slog.Warn("cannot record a process; if the agent restarts, it will take no breakpoints", "process", record.Name, "error", err)
	}
}

func (d runDir) drop(incarnation uint64) {
	_ = os.Remove(d.trapFile(incarnation)) // only Go programs have one
	_ = os.Remove(d.recordFile(incarnation))
}

// dropUnrecorded removes the trap files of launches that the last agent did not get to record.
func (d runDir) dropUnrecorded() {
	paths, _ := filepath.Glob(d.path("*.trap"))
	for _, path := range paths {
		if _, err := os.Stat(strings.TrimSuffix(path, ".trap") + ".json"); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}

func (d runDir) records() ([]memberRecord, error) {
	paths, err := filepath.Glob(d.path("*.json"))
	records := make([]memberRecord, len(paths))
	for i, path := range paths {
		if err := readJSON(path, &records[i]); err != nil {
			return nil, err
		}
	}
	return records, err
}

func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := runDir(filepath.Dir(path)).create(); err != nil { // it may have been removed
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		_ = os.Remove(path + ".new")
		return err
	}
	return os.Rename(path+".new", path)
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
