package proc

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// EnterNetwork calls do in a process's network namespace. If the thread cannot return from there, it stays locked to the goroutine.
func EnterNetwork(pid int, do func() error) error {
	const ownNetwork = "/proc/thread-self/ns/net"
	theirs, err := os.Readlink(Path(pid, "ns/net"))
	if own, _ := os.Readlink(ownNetwork); err != nil {
		return err
	} else if theirs == own {
		return do()
	}
	enter := func(network *os.File) error { return unix.Setns(int(network.Fd()), unix.CLONE_NEWNET) }
	home, err := os.Open(ownNetwork)
	if err != nil {
		return err
	}
	defer func() { _ = home.Close() }()
	away, err := os.Open(Path(pid, "ns/net"))
	if err != nil {
		return err
	}
	defer func() { _ = away.Close() }()
	runtime.LockOSThread()
	if err = enter(away); err == nil {
		if err = do(); enter(home) != nil {
			return err // the thread ends with the goroutine
		}
	}
	runtime.UnlockOSThread()
	return err
}
