package freeze

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel locks a process's memory map while it forks, so every thread that writes to memory waits for the fork.
// A forking thread that loses its core would keep them all waiting until its next turn, which on full cores is tens of
// milliseconds away. So it forks with a real-time priority, if the tracer may give one, which needs CAP_SYS_NICE.

// mayHurry reports whether a thread has the ordinary policy, and can go back to that by itself.
func mayHurry(pid, tid int) bool {
	var limit unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_RTTIME, nil, &limit)
	if err != nil || limit.Cur != unix.RLIM_INFINITY { // the kernel would signal the process
		return false
	}
	attr, err := unix.SchedGetAttr(tid, 0)
	return err == nil && attr.Policy == unix.SCHED_NORMAL && attr.Flags == 0 && isAllowed(pid, tid, unix.SYS_SCHED_SETSCHEDULER)
}

// setUrgent keeps the thread's niceness.
func setUrgent(tid int, isUrgent bool) {
	policy, priority := uintptr(unix.SCHED_NORMAL), int32(0)
	if isUrgent {
		policy, priority = unix.SCHED_FIFO, 1
	}
	_, _, _ = unix.Syscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(tid), policy, uintptr(unsafe.Pointer(&priority))) // a fork works without
}
