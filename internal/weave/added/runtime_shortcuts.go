//go:build ignore

package runtime

// The agent puts its clock stub, and its detours for system calls, in pages that each process has to itself. A service
// that is woken for one call finds them out of cache. So the commonest cases are handled here, in the program's own code.

import (
	"internal/abi"
	"unsafe"
)

// LullDirectSyscall is for a system call that no detour needs to see. It returns the result, or an error's number negated.
func LullDirectSyscall(trap, a1, a2, a3, a4 uintptr) int

// lullPollNetwork is the runtime's own epoll_pwait. The runtime looks at the clock itself once that returns.
func lullPollNetwork[Event any](poller int32, events []Event, most, milliseconds int32) (count int32, errno uintptr) {
	result := LullDirectSyscall(lullEpollPwait, uintptr(poller), uintptr(unsafe.Pointer(&events[0])), uintptr(most), uintptr(milliseconds))
	if result < 0 {
		return -1, uintptr(-result)
	}
	return int32(result), 0
}

// lullReadClock takes the short path that LullClock describes. While that is closed, it goes on to lullClockStub.
func lullReadClock()

var lullClockStub uintptr

// lullShortenClock runs once the runtime has found the vDSO, whose clock_gettime leads to the stub.
func lullShortenClock() {
	if lullCore.Clock.Control != 0 && vdsoClockgettimeSym != 0 {
		lullClockStub, vdsoClockgettimeSym = vdsoClockgettimeSym, abi.FuncPCABI0(lullReadClock)
	}
}
