package freeze

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

// keepSocketTimeout is for a thread whose call a stop has failed. If that waited under SO_RCVTIMEO or SO_SNDTIMEO,
// it changes regs so that the thread waits in ppoll, which keeps what is left of its time through later stops.
// The kernel does not say what was left at this one.
func keepSocketTimeout(pid, tid int, regs *unix.PtraceRegs) bool {
	frame := family.SocketFrame{FinishFrame: frameOf(regs), Call: regs.Orig_rax, Polled: unix.PollFd{Fd: int32(regs.Rdi)}}
	var option int
	switch regs.Orig_rax {
	case unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG:
		option, frame.Polled.Events = unix.SO_RCVTIMEO, unix.POLLIN
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_SENDFILE:
		option, frame.Polled.Events = unix.SO_SNDTIMEO, unix.POLLOUT
	default:
		return false
	}
	hasTimeout := whenBlocking(pid, int(frame.Polled.Fd), func(fd int, _ uint32) bool {
		timeout, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, option)
		frame.Left = unix.Timespec{Sec: timeout.Sec, Nsec: timeout.Usec * 1000}
		return err == nil && *timeout != unix.Timeval{}
	})
	at := below(regs.Rsp, unsafe.Sizeof(frame))
	if !hasTimeout || regs.Rsp-at > freeStack(pid, regs.R14, regs.Rsp) || !family.HasSocketWaiter(pid) ||
		!isAllowed(pid, tid, unix.SYS_PPOLL) || proc.Poke(pid, at, &frame) != nil {
		return false
	}
	regs.Rdi, regs.Rsi, regs.Rdx, regs.R10 = at+uint64(unsafe.Offsetof(frame.Polled)), 1, at+uint64(unsafe.Offsetof(frame.Left)), 0
	regs.Rsp, regs.Rip, regs.Orig_rax, regs.Rax = at, family.SocketWaiter+syscallSize, unix.SYS_PPOLL, restartUnlessHandled
	return true
}
