//go:build ignore

package syscall

import (
	"runtime"
	"unsafe"
)

// The kernel counts an inherited alarm in real time, until it is set again.
func init() {
	if left, interval := runtime.LullInheritedAlarm(); left != 0 {
		const realAlarm = 0 // ITIMER_REAL
		setting := [2]Timeval{NsecToTimeval(interval), NsecToTimeval(left)}
		Syscall(SYS_SETITIMER, realAlarm, uintptr(unsafe.Pointer(&setting)), 0)
	}
}

// All of this package's system calls, and those of x/sys/unix, go through RawSyscall6. Their
// arguments may point into the stack, so nothing on the way may grow that.

// lullFirstError is the lowest result that is an error's number, negated.
const lullFirstError = 1<<64 - 4095

//go:nosplit
//go:norace
func lullIsTimed(trap uintptr) bool { return runtime.LullIsTimed(trap) }

//go:nosplit
//go:norace
func lullTimed(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {
	call := runtime.LullSyscall{Trap: trap, Args: [6]uintptr{a1, a2, a3, a4, a5, a6}}
	result := runtime.LullTimed(&call, lullKernel)
	if result < 0 {
		return ^uintptr(0), 0, Errno(-result)
	}
	return uintptr(result), 0, 0
}

//go:nosplit
//go:norace
func lullKernel(c runtime.LullSyscall) int {
	result, _, err := RawSyscall6(c.Trap, c.Args[0], c.Args[1], c.Args[2], c.Args[3], c.Args[4], c.Args[5])
	if err != 0 {
		return -int(err)
	}
	return int(result)
}

//go:nosplit
//go:norace
func lullBeforeSyscall(trap uintptr) {
	if trap > SYS_WRITE {
		runtime.LullBeforeSyscall(trap)
	}
}

// lullAfterSyscall notices connections, also those of libraries that poll without package net.
//
//go:nosplit
//go:norace
func lullAfterSyscall(trap uintptr, err Errno) {
	switch {
	case err == 0 && (trap == SYS_ACCEPT || trap == SYS_ACCEPT4):
		runtime.LullAccepted()
	case trap == SYS_CONNECT:
		runtime.LullMayGetWork()
	}
}
