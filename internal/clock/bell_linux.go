package clock

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	futexWait       = 0
	futexWake       = 1
	futexWaitBitset = 9

	everyone = math.MaxInt32
)

// Bell returns how often the doorbell has rung. Read it, look for work, then
// pass it to WaitBell.
func (p *Page) Bell() uint32 { return atomic.LoadUint32(&p.mem.bell) }

// WaitBell returns the bell's count once it differs from seen, or after the
// timeout. It may return early. Several goroutines may wait at once.
func (p *Page) WaitBell(seen uint32, timeout time.Duration) uint32 {
	atomic.AddUint32(&p.mem.listeners, 1)
	defer atomic.AddUint32(&p.mem.listeners, ^uint32(0))
	t := unix.NsecToTimespec(int64(max(0, timeout)))
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&p.mem.bell)), futexWait,
		uintptr(seen), uintptr(unsafe.Pointer(&t)), 0, 0) // the count tells what happened
	return p.Bell()
}

// Ring rings the doorbell, as a stub does. Use it to end a WaitBell.
func (p *Page) Ring() {
	atomic.AddUint32(&p.mem.bell, 1)
	if atomic.LoadUint32(&p.mem.listeners) != 0 {
		futexWakeSome(&p.mem.bell, everyone)
	}
}

// futexWakeSome wakes at most n waiters, and returns how many it woke.
func futexWakeSome(word *uint32, n int) int {
	woken, _, _ := unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, uintptr(n)) // cannot fail on a mapped word
	return int(woken)
}
