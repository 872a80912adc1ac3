package futex

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Operations of futex(2). None is private, since the words cross processes.
const (
	OpWait       = 0
	OpWake       = 1
	OpWaitBitset = 9
)

// Everyone is the count that wakes all waiters.
const Everyone = math.MaxInt32

// A Word is what can be waited on. Of 64 bits, only the low half counts.
type Word interface {
	uint32 | atomic.Uint32 | atomic.Uint64
}

// Wait sleeps while the word holds value, for at most the timeout. It may return
// early, so the caller must look at the word again.
func Wait[W Word](word *W, value uint32, timeout time.Duration) {
	t := unix.NsecToTimespec(int64(max(0, timeout)))
	wait(unsafe.Pointer(word), value, &t)
}

// wait tells Go's scheduler that the call will block. After an ordinary system call has begun, the runtime's monitor
// thread polls for 10 ms to find that out, which costs more than the work between two waits.
// The stack must not grow between the runtime's two functions, so nothing here may be instrumented.
//
//go:nosplit
//go:norace
//go:nocheckptr
func wait(word unsafe.Pointer, value uint32, timeout *unix.Timespec) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(word), OpWait, uintptr(value), uintptr(unsafe.Pointer(timeout)), 0, 0)
	exitsyscall()
}

// Go keeps these two for gVisor, which waits in the same way: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Wake wakes at most n waiters, and returns how many it woke.
func Wake[W Word](word *W, n int) int {
	woken, _, _ := unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), OpWake, uintptr(n)) // cannot fail on a mapped word
	return int(woken)
}
