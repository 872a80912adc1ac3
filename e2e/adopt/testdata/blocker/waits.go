package main

import (
	"fmt"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prepareWait returns a wait with a timeout, which gives 1 if it ends as it should. One whose name ends in
// "-expires" is never released, and must not time out before even real time says so. Another waits for an hour.
func prepareWait(name string, socket int, sendByte func()) call {
	name, expires := strings.CutSuffix(name, "-expires")
	timeout := time.Hour
	if expires {
		timeout = 2 * time.Second
	}
	w := waitOf(name, socket, sendByte, timeout)
	if expires {
		w.release, w.released = func() {}, w.expired
	}
	return call{w.number, 1, func() (int, error) {
		began := realTime()
		got, _, errno := w.make()
		result := int(got)
		if errno != 0 {
			result = -int(errno)
		}
		if took := realTime() - began; result != w.released || expires && took < timeout {
			return 0, fmt.Errorf("%d after %v", result, took)
		}
		return 1, nil
	}, w.release}
}

func realTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return time.Duration(now.Nano())
}

type wait struct {
	number            int
	released, expired int // results
	make              func() (_, _ uintptr, _ unix.Errno)
	release           func()
}

func waitOf(name string, socket int, sendByte func(), timeout time.Duration) wait {
	limit, events := new(unix.NsecToTimespec(int64(timeout))), new([4]uint64)
	epoll, _ := unix.EpollCreate1(0)
	_ = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN})
	switch name {
	case "epoll_pwait":
		return wait{unix.SYS_EPOLL_PWAIT, 1, 0, func() (_, _ uintptr, _ unix.Errno) {
			return unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(events)), 1, uintptr(timeout.Milliseconds()), 0, 0)
		}, sendByte}
	case "sigtimedwait":
		set, thread := new(unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGUSR1 - 1)}}), make(chan int, 1)
		return wait{unix.SYS_RT_SIGTIMEDWAIT, int(unix.SIGUSR1), -int(unix.EAGAIN), func() (_, _ uintptr, _ unix.Errno) {
			_ = unix.PthreadSigmask(unix.SIG_BLOCK, set, nil)
			thread <- unix.Gettid()
			return unix.Syscall6(unix.SYS_RT_SIGTIMEDWAIT, uintptr(unsafe.Pointer(set)), 0, uintptr(unsafe.Pointer(limit)), 8, 0, 0)
		}, func() { _ = unix.Tgkill(unix.Getpid(), <-thread, unix.SIGUSR1) }}
	case "semtimedop":
		id, _, _ := unix.Syscall(unix.SYS_SEMGET, unix.IPC_PRIVATE, 1, 0o600)
		return wait{unix.SYS_SEMTIMEDOP, 0, -int(unix.EAGAIN), func() (_, _ uintptr, _ unix.Errno) {
			defer func() { _, _, _ = unix.Syscall(unix.SYS_SEMCTL, id, 0, unix.IPC_RMID) }()
			return unix.Syscall6(unix.SYS_SEMTIMEDOP, id, uintptr(unsafe.Pointer(&[3]int16{1: -1})), 1, uintptr(unsafe.Pointer(limit)), 0, 0)
		}, func() { _, _, _ = unix.Syscall(unix.SYS_SEMOP, id, uintptr(unsafe.Pointer(&[3]int16{1: 1})), 1) }}
	case "io_getevents":
		const poll = 5 // IOCB_CMD_POLL
		context, request := new(uintptr), &[8]uint64{2: poll | uint64(socket)<<32, 3: unix.POLLIN}
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(context)), 0)
		_, _, _ = unix.Syscall(unix.SYS_IO_SUBMIT, *context, 1, uintptr(unsafe.Pointer(&request)))
		return wait{unix.SYS_IO_GETEVENTS, 1, 0, func() (_, _ uintptr, _ unix.Errno) {
			return unix.Syscall6(unix.SYS_IO_GETEVENTS, *context, 1, 1, uintptr(unsafe.Pointer(events)), uintptr(unsafe.Pointer(limit)), 0)
		}, sendByte}
	}
	panic("no call " + name)
}
