package freeze

import "golang.org/x/sys/unix"

// restartUnlessHandled is ERESTARTNOHAND: the kernel makes the call again, or
// returns EINTR if a signal handler runs first.
const restartUnlessHandled = 514

// hideInterruption makes a stopped thread repeat a call that its stop has ended.
// The kernel does that by itself for all but those listed in signal(7).
func hideInterruption(tid int) {
	var regs unix.PtraceRegs
	if unix.PtraceGetRegs(tid, &regs) == nil && -regs.Rax == uint64(unix.EINTR) && mayRepeat(&regs) {
		result := int64(-restartUnlessHandled)
		regs.Rax = uint64(result)
		_ = unix.PtraceSetRegs(tid, &regs) // it fails only if the thread has been killed
	}
}

// mayRepeat leaves out waits with a timeout argument. They would start it afresh
// and make the program's timers late, so their callers expect EINTR.
func mayRepeat(regs *unix.PtraceRegs) bool {
	switch regs.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(regs.R10) < 0
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		return regs.R10 == 0
	case unix.SYS_RT_SIGTIMEDWAIT:
		return regs.Rdx == 0
	case unix.SYS_IO_GETEVENTS:
		return regs.R8 == 0
	case unix.SYS_SEMOP,
		// On a socket with SO_RCVTIMEO or SO_SNDTIMEO. EINTR means that nothing has been transferred.
		unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_CONNECT,
		unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG,
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_SENDFILE:
		return true
	}
	return false
}
