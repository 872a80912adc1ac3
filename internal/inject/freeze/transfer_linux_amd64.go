package freeze

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

const (
	syscallSize = 2
	redZone     = 128
	alignment   = 16
	mostParts   = 1024 // UIO_MAXIOV: vectors or messages in one call
	// mostTransfer is MAX_RW_COUNT, at which the kernel ends a transfer by itself.
	mostTransfer = 0x7ffff000
)

type vector struct{ Base, Length uint64 }

// A message is a struct msghdr.
type message struct{ Name, NameLength, Vectors, VectorCount, Control, ControlLength, Flags uint64 }

// A rest is what remains of a transfer. It goes on the thread's stack.
// One with vectors takes two calls: the first ends the vector that was begun, and the second has the caller's own array.
type rest struct {
	family.RestFrame
	Begun    vector
	Messages [2]message // of the two calls, if they take any
}

// finishTransfer is for a thread whose stop came at the end of a system call. If that was a
// blocking transfer, and was cut short, it changes regs so that the thread does the rest.
// A signal that has a handler still ends the transfer.
func finishTransfer(pid int, regs *unix.PtraceRegs) bool {
	r := rest{RestFrame: family.RestFrame{FinishFrame: frameOf(regs), R8: regs.R8, R9: regs.R9}}
	if earlier, finishing := finishFrame(pid, regs); finishing {
		r.FinishFrame = earlier
	}
	if regs.Rip-family.LongFinisher <= syscallSize && proc.Peek(pid, regs.Rsp, &r) != nil {
		return false
	}
	r.Done += regs.Rax
	size := unsafe.Offsetof(r.Messages)
	if regs.Orig_rax == unix.SYS_SENDMSG || regs.Orig_rax == unix.SYS_RECVMSG {
		size = unsafe.Sizeof(r)
	}
	next := *regs
	next.Rsp = below(r.SP, size)
	if !r.aim(pid, &next) || r.SP-next.Rsp > freeStack(pid, regs.R14, r.SP) {
		return false
	}
	finisher, isThere := family.Finisher, family.HasFinisher
	data, _ := binary.Append(nil, binary.LittleEndian, r) // it has a fixed size
	if r.Whole != 0 || next.R8 != r.R8 {
		finisher, isThere = family.LongFinisher, family.HasLongFinisher
	}
	if !isThere(pid) || proc.Poke(pid, next.Rsp, data[:size]) != nil {
		return false
	}
	next.Rip, next.Rax = finisher+syscallSize, restartUnlessHandled
	*regs = next
	return true
}

func frameOf(regs *unix.PtraceRegs) family.FinishFrame {
	return family.FinishFrame{DI: regs.Rdi, SI: regs.Rsi, DX: regs.Rdx, R10: regs.R10, IP: regs.Rip, SP: regs.Rsp}
}

// below returns where a frame goes on a stack.
func below(sp uint64, size uintptr) uint64 { return (sp - redZone - uint64(size)) &^ (alignment - 1) }

// freeStack returns the bytes below a stack pointer, if g is a goroutine, which begins with the bounds of its stack. No other has a known end.
func freeStack(pid int, g, sp uint64) uint64 {
	var stack struct{ Low, High uint64 }
	if proc.Peek(pid, g, &stack) != nil || sp < stack.Low || sp >= stack.High {
		return math.MaxUint64
	}
	return sp - stack.Low
}

// finishFrame returns the frame of a thread that is in the call that does a rest.
func finishFrame(pid int, regs *unix.PtraceRegs) (frame family.FinishFrame, ok bool) {
	ok = min(regs.Rip-family.Finisher, regs.Rip-family.LongFinisher) <= syscallSize && proc.Peek(pid, regs.Rsp, &frame) == nil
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
	begunAt, messageAt := regs.Rsp+uint64(unsafe.Offsetof(r.Begun)), regs.Rsp+uint64(unsafe.Offsetof(r.Messages))
	var more bool
	switch regs.Orig_rax {
	case unix.SYS_WRITE:
		more = advance()
	case unix.SYS_READ:
		return advance() && r.Done < mostTransfer && (isEndless(pid, int(int32(regs.Rdi))) || r.aimAtLowMark(pid, regs))
	case unix.SYS_GETRANDOM:
		more, regs.Rdi, regs.Rsi = done < regs.Rsi, regs.Rdi+done, regs.Rsi-done
		return more && r.Done < mostTransfer
	case unix.SYS_RECVMMSG, unix.SYS_SENDMMSG: // these count messages
		const entrySize = 64
		more = done < min(regs.Rdx&math.MaxUint32, mostParts-(r.Done-done)) && regs.R10&(unix.MSG_DONTWAIT|unix.MSG_WAITFORONE) == 0
		regs.Rsi, regs.Rdx = regs.Rsi+done*entrySize, regs.Rdx-done
		return more && (regs.Orig_rax == unix.SYS_SENDMMSG || hasTimeLeft(pid, regs.R8)) && whenBlocking(pid, int(int32(regs.Rdi)), func(fd int, _ uint32) bool {
			return !isStream(fd) && (regs.Orig_rax == unix.SYS_SENDMMSG || takeInterruption(fd))
		})
	case unix.SYS_SENDTO:
		more = sendsAll(regs.R10) && advance()
	case unix.SYS_RECVFROM:
		if more = waitsForAll(regs.R10|unix.MSG_WAITALL) && advance(); more && !waitsForAll(regs.R10) {
			return r.aimAtLowMark(pid, regs)
		}
	case unix.SYS_SPLICE: // once it has moved anything, it waits for its socket but not for its pipe
		more, regs.R8, regs.R9 = done < regs.R8, regs.R8-done, regs.R9|unix.SPLICE_F_NONBLOCK
		return more && r.Done < mostTransfer && whenBlocking(pid, int(int32(regs.Rdx)), func(fd int, _ uint32) bool { return isStream(fd) })
	case unix.SYS_SENDFILE: // the kernel has moved the offset
		more, regs.R10 = done < regs.R10, regs.R10-done
	case unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		later, hasMore := r.splitVectors(pid, vector{regs.Rsi, regs.Rdx}, done)
		if later.Length > 0 {
			r.NextAX, r.NextSI, r.NextDX = regs.Orig_rax, later.Base, later.Length
		}
		more, regs.Rsi, regs.Rdx = hasMore && (regs.Orig_rax == unix.SYS_WRITEV || regs.R9&unix.RWF_NOWAIT == 0), begunAt, 1
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		var m message
		sends := regs.Orig_rax == unix.SYS_SENDMSG // its ancillary data has gone with the first byte
		if proc.Peek(pid, regs.Rsi, &m) != nil || sends && !sendsAll(regs.Rdx) || !sends && (!waitsForAll(regs.Rdx) || mayGetAncillary(pid, regs, m)) {
			return false
		}
		later, hasMore := r.splitVectors(pid, vector{m.Vectors, m.VectorCount}, done)
		if later.Length > 0 {
			r.Messages[1] = message{Vectors: later.Base, VectorCount: later.Length}
			r.NextAX, r.NextSI, r.NextDX = regs.Orig_rax, messageAt+uint64(unsafe.Sizeof(m)), regs.Rdx
		}
		more, regs.Rsi, r.Messages[0] = hasMore, messageAt, message{Vectors: begunAt, VectorCount: 1}
	case unix.SYS_IO_URING_ENTER: // it counts what it submitted, and says nothing of its wait
		const getEvents = 1 // IORING_ENTER_GETEVENTS
		more, regs.Rsi = uint32(done) == uint32(regs.Rsi) && regs.R10&getEvents != 0 && uint32(regs.Rdx) > 0, 0
		return more
	}
	return more && r.Done < mostTransfer && isBlockingStream(pid, int(int32(regs.Rdi)))
}

// splitVectors keeps what is left of the first unfinished vector in an array. It returns the part
// of the array after that one, and whether there is such a vector.
func (r *rest) splitVectors(pid int, array vector, done uint64) (later vector, hasMore bool) {
	vectors := make([]vector, min(array.Length&math.MaxUint32, mostParts))
	if proc.Peek(pid, array.Base, vectors) != nil {
		return later, false
	}
	for len(vectors) > 0 && vectors[len(vectors)-1].Length == 0 { // a read of nothing would wait for data
		vectors = vectors[:len(vectors)-1]
	}
	for i, v := range vectors {
		if done >= v.Length {
			done -= v.Length
			continue
		}
		r.Begun = vector{v.Base + done, v.Length - done}
		later = vector{array.Base + uint64(i+1)*uint64(unsafe.Sizeof(v)), uint64(len(vectors) - i - 1)}
		if later.Length > 0 || r.Whole > 0 { // an earlier stop may have planned the second call
			r.Whole = r.Begun.Length
		}
		return later, true
	}
	return later, false
}

// mayGetAncillary reports whether the rest of a recvmsg could have ancillary data for its caller. That could not be
// delivered, since the kernel has written the length that it used over the size of the caller's buffer.
func mayGetAncillary(pid int, regs *unix.PtraceRegs, m message) bool {
	return m.Control != 0 && (m.ControlLength != 0 || !whenBlocking(pid, int(int32(regs.Rdi)), func(fd int, _ uint32) bool {
		protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
		return protocol == unix.IPPROTO_TCP
	}))
}

// aimAtLowMark makes a read ask for what it lacks of its socket's SO_RCVLOWAT. It leaves out
// TCP, which would not wake the rest until a whole mark's worth more had come.
func (r *rest) aimAtLowMark(pid int, regs *unix.PtraceRegs) bool {
	return whenBlocking(pid, int(int32(regs.Rdi)), func(fd int, _ uint32) bool {
		domain, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
		mark, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		regs.Rdx = min(regs.Rdx, uint64(mark)-r.Done)
		return domain == unix.AF_UNIX && uint64(mark) > r.Done && isStream(fd)
	})
}

// hasTimeLeft looks at the timeout of a recvmmsg, if it has one. The kernel has left there what remained at the last message.
func hasTimeLeft(pid int, timeout uint64) bool {
	var left unix.Timespec
	return timeout == 0 || proc.Peek(pid, timeout, &left) == nil && left != unix.Timespec{}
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
