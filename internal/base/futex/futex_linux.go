package futex

import (
	"math"
	"sync/atomic"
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
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), OpWait, uintptr(value), uintptr(unsafe.Pointer(&t)), 0, 0)
}

// Wake wakes at most n waiters, and returns how many it woke.
func Wake[W Word](word *W, n int) int {
	woken, _, _ := unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), OpWake, uintptr(n)) // cannot fail on a mapped word
	return int(woken)
}
