package proc

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Watch calls onExit once, from a goroutine of its own, when the process exits,
// unless ctx ends first. It costs one descriptor and no thread. If the process
// has already exited, Watch returns ErrGone and never calls onExit.
func Watch(ctx context.Context, id ID, onExit func()) error {
	return WatchStatus(ctx, id, func(*unix.WaitStatus) { onExit() })
}

// WatchStatus is Watch with the exit status. Before Linux 6.15, that is nil if the parent has already collected it.
func WatchStatus(ctx context.Context, id ID, onExit func(*unix.WaitStatus)) error {
	fd, err := id.Open()
	if err != nil {
		return err
	}
	if err := unix.SetNonblock(fd, true); err != nil { // which puts it on Go's poller
		return errors.Join(err, unix.Close(fd))
	}
	file := os.NewFile(uintptr(fd), "pidfd")
	conn, err := file.SyscallConn()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	stop := context.AfterFunc(ctx, func() { _ = file.Close() })
	go func() {
		var status *unix.WaitStatus
		err := conn.Read(readable)
		if err == nil {
			err = conn.Control(func(fd uintptr) { status = id.exitStatus(int(fd)) })
		}
		_ = file.Close()
		if stop() && err == nil {
			onExit(status)
		}
	}()
	return nil
}

// exitStatus asks the zombie, and then its pidfd, which learns the status as the zombie goes.
func (id ID) exitStatus(pidfd int) *unix.WaitStatus {
	stat, err := ReadStat(id.Pid)
	if err == nil && stat.ID == id && stat.ExitStatus != 0 {
		return &stat.ExitStatus
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	switch errInfo := unix.IoctlPidfdInfo(pidfd, &info); {
	case errInfo == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0:
		return new(unix.WaitStatus(info.Exit_code))
	case err == nil && stat.ID == id:
		return &stat.ExitStatus
	}
	return nil
}

// Open returns a pidfd for the process, which the caller closes, or ErrGone.
func (id ID) Open() (int, error) {
	fd, err := unix.PidfdOpen(id.Pid, 0)
	switch alive := id.Alive(); { // checked second, so the pidfd is not a successor's
	case err == nil && alive:
		return fd, nil
	case err == nil:
		_ = unix.Close(fd)
	case alive:
		return -1, fmt.Errorf("open a pidfd for process %d: %w", id.Pid, err)
	}
	return -1, ErrGone
}

// HasExited asks the kernel itself. For an instant, /proc shows a process as gone when
// a thread other than its main one execs.
func HasExited(pid int) bool {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Close(fd) }()
	return readable(uintptr(fd))
}

func readable(fd uintptr) bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return n > 0
		}
	}
}
