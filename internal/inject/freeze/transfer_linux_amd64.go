package freeze

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

const (
	syscallSize = 2
	redZone     = 128
	alignment   = 16
	// mostVectors keeps a rest within the size of a signal's frame, for which a stack must have room unless it is Go's.
	mostVectors = 192
	mostParts   = 1024 // UIO_MAXIOV: vectors or messages in one call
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
	room    int // how many of them go on the stack; with none, the message does not either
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
	free := sync.OnceValue(func() int { return freeStack(pid, regs.R14, r.SP) - redZone - alignment })
	if hasVectors(regs) {
		r.room = max(0, min(mostVectors, (free()-binary.Size(r.FinishFrame)-binary.Size(r.Message))/binary.Size(vector{})))
	}
	size := len(r.bytes())
	next.Rsp = (r.SP - redZone - uint64(size)) &^ (alignment - 1)
	if !r.aim(pid, &next) || size > free() || !family.HasFinisher(pid) || proc.Poke(pid, next.Rsp, r.bytes()) != nil {
		return false
	}
	next.Rip, next.Rax = family.Finisher+syscallSize, restartUnlessHandled
	*regs = next
	return true
}

func (r *rest) bytes() (data []byte) {
	parts := []any{r.FinishFrame}
	if r.room > 0 {
		parts = append(parts, r.Message, r.Vectors[:r.room])
	}
	for _, part := range parts {
		data, _ = binary.Append(data, binary.LittleEndian, part) // each has a fixed size
	}
	return data
}

func hasVectors(regs *unix.PtraceRegs) bool {
	return slices.Contains([]uint64{unix.SYS_WRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDMSG, unix.SYS_RECVMSG}, regs.Orig_rax)
}

// freeStack returns the bytes below a stack pointer, if g is a goroutine, which begins with the bounds of its stack. No other has a known end.
func freeStack(pid int, g, sp uint64) int {
	var stack struct{ Low, High uint64 }
	if proc.Peek(pid, g, &stack) != nil || sp < stack.Low || sp >= stack.High {
		return math.MaxInt32
	}
	return int(min(sp-stack.Low, math.MaxInt32))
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
	case unix.SYS_READ:
		return regs.Rdx > done && isEndless(pid, int(int32(regs.Rdi))) && advance() && r.Done < mostTransfer
	case unix.SYS_GETRANDOM:
		more, regs.Rdi, regs.Rsi = done < regs.Rsi, regs.Rdi+done, regs.Rsi-done
		return more && r.Done < mostTransfer
	case unix.SYS_RECVMMSG, unix.SYS_SENDMMSG: // these count messages
		const entrySize = 64
		more = done < min(regs.Rdx&math.MaxUint32, mostParts-(r.Done-done)) && regs.R10&(unix.MSG_DONTWAIT|unix.MSG_WAITFORONE) == 0
		regs.Rsi, regs.Rdx = regs.Rsi+done*entrySize, regs.Rdx-done
		return more && (regs.Orig_rax == unix.SYS_SENDMMSG || regs.R8 == 0) && whenBlocking(pid, int(int32(regs.Rdi)), func(fd int, _ uint32) bool {
			return !isStream(fd) && (regs.Orig_rax == unix.SYS_SENDMMSG || takeInterruption(fd))
		})
	case unix.SYS_SENDTO:
		more = sendsAll(regs.R10) && advance()
	case unix.SYS_RECVFROM:
		more = waitsForAll(regs.R10) && advance()
	case unix.SYS_SENDFILE: // the kernel has moved the offset
		more, regs.R10 = done < regs.R10, regs.R10-done
	case unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		regs.Rdx = r.keepVectors(pid, regs.Rsi, regs.Rdx, done)
		more, regs.Rsi = regs.Rdx > 0 && (regs.Orig_rax == unix.SYS_WRITEV || regs.R9&unix.RWF_NOWAIT == 0), vectorsAt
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
	vectors := make([]vector, min(count, mostParts))
	if proc.Peek(pid, addr, vectors) != nil {
		return 0
	}
	for i := range vectors {
		used := min(done, vectors[i].Length)
		vectors[i], done = vector{vectors[i].Base + used, vectors[i].Length - used}, done-used
	}
	if vectors = slices.DeleteFunc(vectors, func(v vector) bool { return v.Length == 0 }); len(vectors) > r.room {
		return 0
	}
	return uint64(copy(r.Vectors[:], vectors))
}

// isBlockingStream reports whether a descriptor is of a kind that only a signal, an error or its end leaves short.
func isBlockingStream(pid, theirs int) bool {
	return whenBlocking(pid, theirs, func(fd int, kind uint32) bool {
		if kind == unix.S_IFCHR {
			_, err := unix.IoctlGetTermios(fd, unix.TCGETS)
			return err == nil
		}
		return kind == unix.S_IFIFO || isStream(fd)
	})
}

func isStream(fd int) bool {
	socket, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	return err == nil && socket == unix.SOCK_STREAM
}

// takeInterruption clears what an interrupted recvmmsg may leave as its socket's error, which would fail the next call.
func takeInterruption(fd int) bool {
	const restartIfAllowed = 512 // ERESTARTSYS
	errno, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	return err == nil && (errno == 0 || errno == restartIfAllowed || errno == int(unix.EINTR))
}

// isEndless reports whether a descriptor is /dev/zero, /dev/random or /dev/urandom, which only a signal leaves short.
func isEndless(pid, theirs int) bool {
	var stat unix.Stat_t
	return unix.Stat(proc.Path(pid, "fd/"+strconv.Itoa(theirs)), &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFCHR &&
		slices.Contains([]uint64{unix.Mkdev(1, 5), unix.Mkdev(1, 8), unix.Mkdev(1, 9)}, stat.Rdev)
}

// whenBlocking tests a copy of a process's descriptor, if that is a blocking pipe, socket or device.
func whenBlocking(pid, theirs int, test func(fd int, kind uint32) bool) bool {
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
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_NONBLOCK == 0 && test(fd, kind)
}
