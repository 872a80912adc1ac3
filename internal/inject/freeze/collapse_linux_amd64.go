package freeze

import (
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// HugePage is the size of one. A fork copies one entry of the page tables for it, in place of 512.
const HugePage = 2 << 20

// MayCollapse reports whether Collapse can work here. It needs Linux 6.1 with transparent huge pages, and CAP_SYS_NICE.
var MayCollapse = sync.OnceValue(func() bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_COLLAPSE) // an empty range, for which only unknown advice fails
	return errno == 0 && proc.HasCapability(unix.CAP_SYS_NICE)
})

// Collapse has the kernel move one aligned run of a process's pages into a huge page. That takes under a millisecond,
// in which the process's page faults wait. So it is done with a real-time priority, as a fork is.
func Collapse(pidfd int, addr uint64) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if before, err := unix.SchedGetAttr(0, 0); err == nil {
		setUrgent(0, true)
		defer unix.SchedSetAttr(0, before, 0) //nolint:errcheck // a thread may always go back
	}
	pages := unix.RemoteIovec{Base: uintptr(addr), Len: HugePage}
	_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&pages)), 1, unix.MADV_COLLAPSE, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("process_madvise", errno)
	}
	return nil
}
