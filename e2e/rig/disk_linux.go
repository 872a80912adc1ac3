package rig

import (
	"testing"

	"golang.org/x/sys/unix"
)

// FillDisk makes every write of a daemon to its database fail, until it is undone. That needs no privilege, as a small file system would.
func FillDisk(t testing.TB, pid int) (undo func()) {
	limit := func(bytes uint64) {
		Check(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limit(8192)
	return func() { limit(unix.RLIM_INFINITY) }
}
