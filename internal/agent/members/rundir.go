package members

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/launch"
)

// SharedMemory is a tmpfs, where a service's write to a mapped page never waits for a disk.
const SharedMemory = "/dev/shm"

// A RunDir holds what an agent shares with its services, and a record of each.
// It outlives the agent, and not the boot.
type RunDir string

func runDirPrefix() string { return filepath.Join(SharedMemory, fmt.Sprintf("lull-%d-", os.Geteuid())) }

// RunDirOf names the folder of this user's agent in a home, and returns the home's path without links.
func RunDirOf(h home.Home) (_ RunDir, real string, err error) {
	real, err = filepath.EvalSymlinks(string(h))
	sum := sha256.Sum256([]byte(real))
	return RunDir(fmt.Sprintf("%s%x", runDirPrefix(), sum[:8])), real, err
}

func OpenRunDir(h home.Home) (RunDir, error) {
	sweepRunDirs(runDirPrefix())
	dir, real, err := RunDirOf(h)
	if err != nil {
		return "", err
	}
	if err := dir.succeed(h); err != nil {
		return "", err
	}
	if dir.isPrivate() {
		dir.dropDeadLinks()
	}
	if err := dir.prepare(real); err != nil {
		return "", err
	}
	if _, err := os.Stat(dir.ClockPage()); err != nil {
		_ = os.Remove(dir.Gate()) // the processes that have it read another clock
	}
	return dir, nil
}

// prepare makes the folder, and notes whose it is.
func (d RunDir) prepare(home string) error {
	if err := d.Create(); err != nil {
		return err
	}
	if err := d.claim(); err != nil {
		return err
	}
	if err := os.Symlink(home, d.Path("home")); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// claim refuses an agent that could not see the last one's services, or would set their clock wrongly.
func (d RunDir) claim() error {
	pids, _ := os.Readlink("/proc/self/ns/pid")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // absent from some kernels
	ours, path := pids+string(offsets), d.Path("namespaces")
	theirs, err := os.Readlink(path) // a short link takes no room
	if theirs == ours {
		return nil
	}
	if used, _ := clock.InUse(d.ClockPage()); used && err == nil {
		return errors.New("this home's services still run, under an agent of another PID or time namespace; start the agent in those namespaces, or end the services")
	}
	_ = os.Remove(path) // if it stays, Symlink says so
	return os.Symlink(ours, path)
}

func (d RunDir) Create() error {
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

func (d RunDir) isPrivate() bool {
	info, err := os.Lstat(string(d))
	return err == nil && info.Mode() == fs.ModeDir|0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// sweepRunDirs frees the memory that killed agents left, once their homes and services are gone.
func sweepRunDirs(prefix string) {
	paths, _ := filepath.Glob(prefix + "*")
	for _, path := range paths {
		dir := RunDir(path)
		target, err := os.Readlink(dir.Path("home"))
		if err != nil || !dir.isPrivate() {
			continue
		}
		if _, err := os.Stat(target); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if used, err := clock.InUse(dir.ClockPage()); err == nil && !used && !launch.HasUnfinished(path) { // its agent and services may have other mounts and pids
			_ = os.RemoveAll(path)
		}
	}
}

func (d RunDir) RemoveIfUnused() {
	if records, err := d.Records(); err == nil && len(records) == 0 && !launch.HasUnfinished(string(d)) {
		_ = os.RemoveAll(string(d))
	}
}

func (d RunDir) Path(name string) string { return filepath.Join(string(d), name) }

func (d RunDir) ClockPage() string { return d.Path("clock") }

func (d RunDir) Gate() string { return d.Path("gate") }

func (d RunDir) Counters() string { return d.Path("counts") }

func (d RunDir) TrapFile(incarnation uint64) string {
	return d.Path(fmt.Sprintf("%x.trap", incarnation))
}

func (d RunDir) recordFile(incarnation uint64) string {
	return d.Path(fmt.Sprintf("%x.json", incarnation))
}

func (d RunDir) OrdersFile() string { return d.Path("orders") }

func (d RunDir) EnrolmentFile() string { return d.Path("enrolment") }

func (d RunDir) PassesFile() string { return d.Path("passes") }

func (d RunDir) LossesFile() string { return d.Path("losses") }

// Save lets a process go on after a failure, since only the next agent needs the record.
func (d RunDir) Save(record Record) {
	if err := WriteJSON(d.recordFile(record.Incarnation), record); err != nil {
		slog.Warn("cannot record a process; if the agent restarts, it will take no breakpoints", "process", record.Name, "error", err)
	}
}

func (d RunDir) Drop(incarnation uint64) {
	_ = os.Remove(d.TrapFile(incarnation)) // only Go programs have one
	_ = os.Remove(d.recordFile(incarnation))
}

// DropUnrecorded removes the trap files of launches that the last agent did not get to record.
func (d RunDir) DropUnrecorded() {
	paths, _ := filepath.Glob(d.Path("*.trap"))
	for _, path := range paths {
		if _, err := os.Stat(strings.TrimSuffix(path, ".trap") + ".json"); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}

func (d RunDir) Records() ([]Record, error) {
	paths, err := filepath.Glob(d.Path("*.json"))
	records := make([]Record, len(paths))
	for i, path := range paths {
		if err := ReadJSON(path, &records[i]); err != nil {
			return nil, err
		}
	}
	return records, err
}

func WriteJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFile(path, data)
}

// WriteFile replaces a file of a run folder at one stroke.
func WriteFile(path string, data []byte) error {
	if err := RunDir(filepath.Dir(path)).Create(); err != nil { // it may have been removed
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		_ = os.Remove(path + ".new")
		return err
	}
	return os.Rename(path+".new", path)
}

func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
