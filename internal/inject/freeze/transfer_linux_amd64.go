package freeze

import (
	"encoding/binary"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

const (
	syscallSize = 2
	redZone     = 128
	// mostVectors keeps a rest within the stack that Go leaves free below a system call.
	mostVectors = 16
	// mostTransfer is MAX_RW_COUNT, at which the kernel ends a transfer by itself.
	mostTransfer = 0x7ffff000
)

type vector struct{ Base, Length uint64 }

// A message is a struct msghdr.
type message struct{ Name, NameLength, Vectors, VectorCount, Control, ControlLength, Flags uint64 }

// A rest is what remains of a transfer. It goes on the thread's stack.
type rest struct {
	family.FinishFrame
	Message message
	Vectors [mostVectors]vector
}

// finishTransfer is for a thread whose stop came at the end of a system call. If that was a
// blocking transfer, and was cut short, it changes regs so that the thread does the rest.
// A signal that has a handler still ends the transfer.
func finishTransfer(pid int, regs *unix.PtraceRegs) bool {
	r := rest{FinishFrame: family.FinishFrame{DI: regs.Rdi, SI: regs.Rsi, DX: regs.Rdx, R10: regs.R10, IP: regs.Rip, SP: regs.Rsp}}
	if earlier, finishing := finishFrame(pid, regs); finishing {
		r.FinishFrame = earlier
	}
	r.Done += regs.Rax
	next := *regs
	next.Rsp = (r.SP - redZone - uint64(binary.Size(r))) &^ 15
	if !r.aim(pid, &next) || !family.HasFinisher(pid) || proc.Poke(pid, next.Rsp, r) != nil {
		return false
	}
	next.Rip, next.Rax = family.Finisher+syscallSize, restartUnlessHandled
	*regs = next
	return true
}

// finishFrame returns the frame of a thread that is in the call that does a rest.
func finishFrame(pid int, regs *unix.PtraceRegs) (frame family.FinishFrame, ok bool) {
	ok = regs.Rip-family.Finisher <= syscallSize && proc.Peek(pid, regs.Rsp, &frame) == nil
	return frame, ok
}

// aim moves a call's arguments past what it has transferred, and reports whether it would have gone on.
func (r *rest) aim(pid int, regs *unix.PtraceRegs) bool {
	done := regs.Rax
	advance := func() bool {
		more := done < regs.Rdx
		regs.Rsi, regs.Rdx = regs.Rsi+done, regs.Rdx-done
		return more
	}
	waitsForAll := func(flags uint64) bool {
		return flags&(unix.MSG_WAITALL|unix.MSG_DONTWAIT|unix.MSG_PEEK|unix.MSG_OOB|unix.MSG_ERRQUEUE) == unix.MSG_WAITALL
	}
	sendsAll := func(flags uint64) bool { return flags&(unix.MSG_DONTWAIT|unix.MSG_ZEROCOPY|unix.MSG_FASTOPEN) == 0 }
	messageAt := regs.Rsp + uint64(binary.Size(r.FinishFrame))
	vectorsAt := messageAt + uint64(binary.Size(r.Message))
	var more bool
	switch regs.Orig_rax {
	case unix.SYS_WRITE:
		more = advance()
	case unix.SYS_SENDTO:
		more = sendsAll(regs.R10) && advance()
	case unix.SYS_RECVFROM:
		more = waitsForAll(regs.R10) && advance()
	case unix.SYS_SENDFILE: // the kernel has moved the offset
		more, regs.R10 = done < regs.R10, regs.R10-done
	case unix.SYS_WRITEV:
		regs.Rdx = r.keepVectors(pid, regs.Rsi, regs.Rdx, done)
		more, regs.Rsi = regs.Rdx > 0, vectorsAt
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		var m message
		// Ancillary data is sent with the first byte. A read that has room for some may end where it comes.
		if proc.Peek(pid, regs.Rsi, &m) == nil && (regs.Orig_rax == unix.SYS_SENDMSG && sendsAll(regs.Rdx) || regs.Orig_rax == unix.SYS_RECVMSG && waitsForAll(regs.Rdx) && m.Control == 0) {
			r.Message = message{Vectors: vectorsAt, VectorCount: r.keepVectors(pid, m.Vectors, m.VectorCount, done)}
			more, regs.Rsi = r.Message.VectorCount > 0, messageAt
		}
	case unix.SYS_IO_URING_ENTER: // it counts what it submitted, and says nothing of its wait
		const getEvents = 1 // IORING_ENTER_GETEVENTS
		more, regs.Rsi = uint32(done) == uint32(regs.Rsi) && regs.R10&getEvents != 0 && uint32(regs.Rdx) > 0, 0
		return more
	}
	return more && r.Done < mostTransfer && isBlockingStream(pid, int(int32(regs.Rdi)))
}

// keepVectors copies what is left of an array of vectors, and returns how many that is, or 0 if too many.
func (r *rest) keepVectors(pid int, addr, count, done uint64) uint64 {
	const kernelLimit = 1024 // UIO_MAXIOV
	vectors := make([]vector, min(count, kernelLimit))
	if proc.Peek(pid, addr, vectors) != nil {
		return 0
	}
	for i := range vectors {
		used := min(done, vectors[i].Length)
		vectors[i], done = vector{vectors[i].Base + used, vectors[i].Length - used}, done-used
	}
	if vectors = slices.DeleteFunc(vectors, func(v vector) bool { return v.Length == 0 }); len(vectors) > mostVectors {
		return 0
	}
	return uint64(copy(r.Vectors[:], vectors))
}

// isBlockingStream reports whether a descriptor is of a kind that only a signal, an error or its end leaves short.
func isBlockingStream(pid, theirs int) bool {
	var stat unix.Stat_t
	err := unix.Stat(proc.Path(pid, "fd/"+strconv.Itoa(theirs)), &stat)
	kind := stat.Mode & unix.S_IFMT
	if err != nil || kind != unix.S_IFIFO && kind != unix.S_IFSOCK && kind != unix.S_IFCHR {
		return false
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(pidfd) }()
	fd, err := unix.PidfdGetfd(pidfd, theirs, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(fd) }()
	if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK != 0 {
		return false
	}
	switch kind {
	case unix.S_IFSOCK:
		socket, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
		return err == nil && socket == unix.SOCK_STREAM
	case unix.S_IFCHR:
		_, err := unix.IoctlGetTermios(fd, unix.TCGETS)
		return err == nil
	}
	return true
}
