package proc

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// OpenNetwork opens a process's network namespace.
func OpenNetwork(pid int) (*os.File, error) { return os.Open(Path(pid, "ns/net")) }

// EnterNetwork calls do in a process's network namespace.
func EnterNetwork(pid int, do func() error) error {
	away, err := OpenNetwork(pid)
	if err != nil {
		return err
	}
	defer func() { _ = away.Close() }()
	return InNetwork(away, do)
}

// InNetwork calls do in a network namespace. If the thread cannot return from there, it stays locked to the goroutine.
func InNetwork(away *os.File, do func() error) error {
	enter := func(network *os.File) error { return unix.Setns(int(network.Fd()), unix.CLONE_NEWNET) }
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer func() { _ = home.Close() }()
	own, _ := home.Stat() // after a failure they differ, and entering tells
	if theirs, _ := away.Stat(); os.SameFile(own, theirs) {
		return do()
	}
	runtime.LockOSThread()
	if err = enter(away); err == nil {
		if err = do(); enter(home) != nil {
			return err // the thread ends with the goroutine
		}
	}
	runtime.UnlockOSThread()
	return err
}
