package freeze

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/sandbox"
	"lull.example/lull/internal/inject/x86"
)

// Results that only a tracer sees.
const (
	// restartCall is -ERESTARTSYS: the kernel makes the call again.
	restartCall = ^uint64(512 - 1)
	// restartUnlessHandled is -ERESTARTNOHAND: the kernel makes the call again, or
	// returns EINTR if a signal handler runs first.
	restartUnlessHandled = ^uint64(514 - 1)
	// restartBlock is -ERESTART_RESTARTBLOCK: the thread goes on with restart_syscall.
	restartBlock = ^uint64(516 - 1)
)

// hideInterruption makes a stopped thread go on with a call that its stop has ended.
// The kernel does that by itself for all but those listed in signal(7), and transfers that have begun.
func (p *process) hideInterruption(tid int) {
	var regs unix.PtraceRegs
	if unix.PtraceGetRegs(tid, &regs) != nil {
		return
	}
	switch {
	case -regs.Rax == uint64(unix.EINTR) && (mayRepeat(&regs) || endSlice(tid, &regs)):
		regs.Rax = restartUnlessHandled
	case regs.Rax == restartUnlessHandled && regs.Orig_rax == unix.SYS_IO_PGETEVENTS && endSlice(tid, &regs): // or its timeout would start afresh
	case regs.Rax == restartBlock && int64(regs.Orig_rax) >= 0 && regs.Orig_rax != unix.SYS_RESTART_SYSCALL && !p.mayRestart(tid):
		if regs.Rax = restartUnlessHandled; regs.Orig_rax == unix.SYS_FUTEX {
			regs.Rax = 0 // a futex may always wake early, and its timeout is then not late
		}
	case int64(regs.Rax) > 0 && finishTransfer(p.pid, &regs):
	default:
		return
	}
	_ = unix.PtraceSetRegs(tid, &regs) // it fails only if the thread has been killed
}

// mayRestart reports whether the process's seccomp filters are known to allow restart_syscall.
func (p *process) mayRestart(tid int) bool {
	if p.restarts == nil {
		p.restarts = new(isAllowed(p.pid, tid, unix.SYS_RESTART_SYSCALL))
	}
	return *p.restarts
}

// isAllowed reports whether a thread's seccomp filters are known to allow some calls.
func isAllowed(pid, tid int, calls ...uintptr) bool {
	count := sandbox.Count(tid)
	if count == 0 {
		return true
	}
	known := family.SandboxOf(pid)
	return count <= known.Filters && !slices.ContainsFunc(calls, known.Forbidden.Has)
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
	case unix.SYS_SEMOP, unix.SYS_IO_URING_ENTER,
		// On a socket with SO_RCVTIMEO or SO_SNDTIMEO. EINTR means that nothing has been transferred.
		unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_CONNECT,
		unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG,
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_SENDFILE,
		unix.SYS_SPLICE, unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		return true
	}
	return false
}

// endSlice takes the timeout from a wait of one of lull's hooks, which then waits again for what is left.
func endSlice(tid int, regs *unix.PtraceRegs) bool {
	var next [8]byte
	if _, err := unix.PtracePeekText(tid, uintptr(regs.Rip), next[:]); err != nil {
		return false
	}
	if mark := binary.LittleEndian.Uint64(next[:]); mark != x86.SliceMark && !family.CutWait(tid, regs, mark) {
		return false
	}
	var timeout uint64
	switch regs.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		regs.R10 = 0
		return true
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		timeout = regs.R10
	case unix.SYS_RT_SIGTIMEDWAIT:
		timeout = regs.Rdx
	case unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS:
		timeout = regs.R8
	default:
		return false
	}
	_, err := unix.PtracePokeData(tid, uintptr(timeout), make([]byte, binary.Size(unix.Timespec{})))
	return err == nil
}

// Rouse makes a frozen process read the clock as soon as it runs, even if the caller has died.
// It ends the sleep of Go's monitor, or the slice of a wait in the C library.
func (f *Freezer) Rouse(pid int) {
	if f.holder != nil {
		_ = f.holder.call("Rouse", nil, pid) // see Lost
		return
	}
	const futexWaitPrivate = 128
	_ = f.withFrozen(pid, func(p *process) error {
		for _, th := range p.threads[:min(len(p.threads), 2)] { // the monitor is the first thread that the runtime starts
			var regs unix.PtraceRegs
			if unix.PtraceGetRegs(th.tid, &regs) != nil || regs.Rax != restartBlock || regs.Rsi != futexWaitPrivate {
				continue
			}
			if regs.Orig_rax == unix.SYS_FUTEX || regs.Orig_rax == unix.SYS_RESTART_SYSCALL {
				regs.Rax = 0 // a futex may always wake early
				return unix.PtraceSetRegs(th.tid, &regs)
			}
		}
		for _, th := range p.threads {
			if cutSleep(th.tid) {
				break
			}
		}
		return nil
	})
}

// cutSleep makes a thread that waits in the C library's hook find that its slice is over.
func cutSleep(tid int) bool {
	var regs unix.PtraceRegs
	var mark uint64
	if unix.PtraceGetRegs(tid, &regs) != nil || !slices.Contains([]uint64{restartCall, restartUnlessHandled, restartBlock}, regs.Rax) ||
		proc.Peek(tid, regs.Rip, &mark) != nil || mark != x86.SliceMark {
		return false
	}
	var call uint64 // after an earlier stop, the thread's own is restart_syscall
	if proc.Peek(tid, regs.Rbp+x86.SliceCallAt, &call) != nil {
		return false
	}
	// The call is made again with no time left. To give it a result now would hide a signal that comes in the pause.
	var timeout uint64
	switch call {
	case unix.SYS_POLL:
		regs.Rdx = 0
	case unix.SYS_NANOSLEEP:
		timeout = regs.Rdi
	case unix.SYS_CLOCK_NANOSLEEP, unix.SYS_PPOLL:
		timeout = regs.Rdx
	case unix.SYS_FUTEX:
		timeout = regs.R10
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		timeout = regs.R8
	default: // endSlice has ended most others
		return false
	}
	if timeout != 0 {
		if _, err := unix.PtracePokeData(tid, uintptr(timeout), make([]byte, binary.Size(unix.Timespec{}))); err != nil {
			return false
		}
	}
	if regs.Orig_rax = call; regs.Rax == restartBlock {
		regs.Rax = restartUnlessHandled
	}
	return unix.PtraceSetRegs(tid, &regs) == nil
}
