package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// ErrSandboxed reports a process whose seccomp filter is too strict for lull.
var ErrSandboxed = errors.New("its seccomp filter forbids a system call that lull needs")

const (
	maxErrno    = 4095
	syscallSize = 2
	// noSyscall, in Orig_rax, keeps the kernel from restarting an interrupted call.
	noSyscall = ^uint64(0)
)

// Syscall makes the process run a system call with up to six arguments. If the
// call itself fails, the error is a unix.Errno. One that the process's seccomp filters
// forbid is not made.
func (t *Tracee) Syscall(number uintptr, args ...uint64) (uint64, error) {
	if t.sandbox.Forbidden.Has(number) {
		return 0, fmt.Errorf("%w (number %d)", ErrSandboxed, number)
	}
	if err := t.aim(callAndTrap, number, args...); err != nil {
		return 0, err
	}
	var regs unix.PtraceRegs
	for regs.Rip != t.parking+afterTrap {
		if err := t.runUntil(unix.PtraceCont, unix.SIGTRAP); err != nil {
			return 0, err
		}
		if err := unix.PtraceGetRegs(t.pid, &regs); err != nil {
			return 0, t.failed("read registers", err)
		}
	}
	if errno := -regs.Rax; errno >= 1 && errno <= maxErrno {
		return 0, unix.Errno(errno)
	}
	return regs.Rax, nil
}

// aim readies the process to make a system call at an offset in the parking code.
func (t *Tracee) aim(offset uint64, number uintptr, args ...uint64) error {
	regs := t.regs
	regs.Rip, regs.Rax, regs.Orig_rax = t.parking+offset, uint64(number), noSyscall
	slots := []*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10, &regs.R8, &regs.R9}
	for i, arg := range args {
		*slots[i] = arg
	}
	t.signal = 0
	return t.failed("set registers", unix.PtraceSetRegs(t.pid, &regs))
}

func (t *Tracee) nextSyscallStop() error { return t.runUntil(unix.PtraceSyscall, syscallStop) }

// runUntil runs the process, whose signals are blocked, to a stop of some kind.
func (t *Tracee) runUntil(resume func(pid, signal int) error, stop unix.Signal) error {
	for {
		if err := resume(t.pid, 0); err != nil {
			return t.failed("run a system call", err)
		}
		status, err := t.wait()
		switch {
		case err != nil:
			return err
		case event(status) != 0: // job control, which the kernel reapplies on detach
		case status.StopSignal() == stop:
			return nil
		case status.StopSignal() == unix.SIGSTOP:
			t.stopSent = t.stopSent || t.signal != 0
		default:
			return fmt.Errorf("process %d got %s in an injected system call", t.pid, unix.SignalName(status.StopSignal()))
		}
	}
}

// RunTo runs the program until its first thread reaches addr, and stops it there
// as if at its exec stop. With the address of AT_ENTRY, that is once the dynamic
// loader has mapped the libraries and run their constructors.
func (t *Tracee) RunTo(addr uint64) error {
	if t.regs.Rip == addr {
		return nil
	}
	const int3 = 0xcc
	var original [1]byte
	if _, err := t.ReadAt(original[:], int64(addr)); err != nil {
		return err
	}
	if _, err := t.WriteAt([]byte{int3}, int64(addr)); err != nil {
		return err
	}
	t.closeChannel()
	if err := t.resumeWith(t.mask &^ trapBit); err != nil {
		return err
	}
	if err := t.runToTrap(addr); err != nil {
		return err
	}
	blockedTrap := t.mask & trapBit
	if err := t.sigmask(unix.PTRACE_GETSIGMASK, &t.mask); err != nil {
		return t.failed("read the signal mask", err)
	}
	t.regs.Rip, t.mask = addr, t.mask|blockedTrap
	if err := t.setMask(allSignals &^ trapBit); err != nil {
		return err
	}
	_, err := t.WriteAt(original[:], int64(addr))
	return err
}

func (t *Tracee) runToTrap(addr uint64) error {
	for signal := unix.Signal(0); ; signal = t.signal {
		if err := unix.PtraceCont(t.pid, int(signal)); err != nil {
			return t.failed("continue", err)
		}
		status, err := t.wait()
		if err != nil {
			return err
		}
		if err := unix.PtraceGetRegs(t.pid, &t.regs); err != nil {
			return t.failed("read registers", err)
		}
		switch {
		case event(status) == unix.PTRACE_EVENT_EXEC:
			return fmt.Errorf("process %d ran another program before reaching %#x", t.pid, addr)
		case t.signal == unix.SIGTRAP && t.regs.Rip == addr+1:
			return nil
		case t.signal == unix.SIGTRAP:
			t.signal = 0 // it would park
		}
	}
}
