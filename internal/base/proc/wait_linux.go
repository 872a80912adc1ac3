package proc

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Child is the news that Wait brings: siginfo_t, as waitid fills it in.
type Child struct {
	_, _, code, _ int32
	Pid, _        int32 // 0 if there is no news
	Status        int32 // of a ptrace stop: the event<<8 | the signal
	_             [100]byte
}

// Trapped reports whether the news is of a ptrace stop, not of an end.
func (c Child) Trapped() bool {
	const cldTrapped = 4
	return c.code == cldTrapped
}

// Wait reports a stop or the end of a traced thread, or of any if tid is 0. Unlike
// wait4 it takes WNOWAIT.
func Wait(tid, flags int) (c Child, err error) {
	which := unix.P_PID
	if tid == 0 {
		which = unix.P_ALL
	}
	if _, _, errno := unix.Syscall6(unix.SYS_WAITID, uintptr(which), uintptr(tid), uintptr(unsafe.Pointer(&c)), uintptr(flags|unix.WEXITED|unix.WSTOPPED), 0, 0); errno != 0 {
		return c, errno
	}
	return c, nil
}
