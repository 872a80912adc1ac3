package local

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/fleettest"
)

// A disk changes the home of a daemon that is down.
type disk func(home string) error

func keepDisk(string) error { return nil }

// emptyDisk spares the coordinator's credential.
func emptyDisk(home string) error {
	entries, err := os.ReadDir(home)
	for _, entry := range entries {
		if entry.Name() != "identity.pem" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(home, entry.Name())))
		}
	}
	return err
}

func (r *run) oldDisk(home string) error {
	return errors.Join(emptyDisk(home), copyFiles(r.backupOf(home), home))
}

func (r *run) backupOf(home string) string {
	return filepath.Join(r.Dir, "backup", filepath.Base(home))
}

// backUp copies each home while its daemon is stopped, as a snapshot of its disk would.
func (r *run) backUp() error {
	homes := map[string]int{}
	for _, coordinator := range r.fleet.Coordinators {
		homes[coordinator.Home] = coordinator.Pid
	}
	for _, host := range r.fleet.Hosts {
		pid, err := host.AgentPID(context.Background())
		if err != nil {
			return err
		}
		homes[host.Home] = pid
	}
	for home, pid := range homes {
		if err := errors.Join(syscall.Kill(pid, syscall.SIGSTOP), copyFiles(home, r.backupOf(home)), syscall.Kill(pid, syscall.SIGCONT)); err != nil {
			return err
		}
	}
	return nil
}

// copyFiles leaves out sockets.
func copyFiles(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(from, path))
		target := filepath.Join(to, path)
		return errors.Join(err, os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, data, 0o600))
	})
}

// damagedDisk cuts short, or spoils parts of, each database, binary and plan. It spares the credentials.
func (s scene) damagedDisk(home string) error {
	return fs.WalkDir(os.DirFS(home), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || filepath.Dir(path) == "." && !strings.HasSuffix(path, ".db") {
			return err
		}
		path = filepath.Join(home, path)
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		if s.random.IntN(3) == 0 {
			data = data[:s.random.IntN(len(data))]
		} else {
			for range 1 + len(data)>>16 {
				rest := data[s.random.IntN(len(data)):]
				clear(rest[:min(len(rest), 512)])
			}
		}
		return errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600)) // it may be a link to a running program
	})
}

// fillDisk makes a daemon's writes fail for a while. A limit on its files' size needs no privilege, as a small file system would.
func (s scene) fillDisk(pid int) error {
	limit := func(bytes uint64) error {
		return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil)
	}
	return errors.Join(limit(8192), fleettest.Sleep(s.ctx, 6*time.Second), limit(unix.RLIM_INFINITY))
}

func (s scene) fillAgentsDisk() error {
	pid, err := s.host().AgentPID(s.ctx)
	if err != nil {
		return err
	}
	return s.fillDisk(pid)
}
