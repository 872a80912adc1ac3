package freeze

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

type threadState int

const (
	running threadState = iota
	stopped
	gone
)

// peek returns the state of a traced thread, and the signal that it was about to
// take, if that is how it stopped. It collects a thread that has ended.
//
// It leaves a stop unconsumed. The kernel then still knows the signal, and
// delivers it if we die. A breakpoint's lost SIGTRAP would crash the service.
func peek(tid, flags int) (threadState, unix.Signal) {
	flags |= unix.WNOHANG | unix.WCLONE
	info, err := proc.Wait(tid, flags|unix.WNOWAIT)
	switch {
	case err != nil:
		return gone, 0
	case info.Pid == 0:
		return running, 0
	case !info.Trapped():
		_, _ = proc.Wait(tid, flags)
		return gone, 0
	case info.Status>>8 != 0: // our interrupt, or job control
		return stopped, 0
	}
	return stopped, unix.Signal(info.Status)
}

func detach(tid int, signal unix.Signal) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(tid), 0, uintptr(signal), 0, 0)
	return errno == 0
}

// muteStopSignals tells the kernel not to send this process a SIGCHLD for every
// thread that stops. Exits still send one.
func muteStopSignals() {
	const noChildStop, maskSize = 1, 8 // SA_NOCLDSTOP
	var action struct{ handler, flags, restorer, mask uint64 }
	if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), 0, uintptr(unsafe.Pointer(&action)), maskSize, 0, 0); errno == 0 {
		action.flags |= noChildStop
		_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), uintptr(unsafe.Pointer(&action)), 0, maskSize, 0, 0)
	}
}
