package tracee

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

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

// A Call is a system call: its number, and then up to six arguments.
type Call []uint64

// FirstResult, as a call's first or fifth argument, stands for the result of the first call of its Syscalls.
const FirstResult = 1 << 63

// Syscall is Syscalls for one call.
func (t *Tracee) Syscall(number uintptr, args ...uint64) (uint64, error) {
	results, err := t.Syscalls(append(Call{uint64(number)}, args...))
	return results[0], err
}

// Syscalls makes the process run some system calls, all of them whatever comes of each,
// in one stop. If a call itself fails, the error is the first unix.Errno. If the process's
// seccomp filters forbid any, none is made.
func (t *Tracee) Syscalls(calls ...Call) ([]uint64, error) {
	const resultAt = 7
	results, table := make([]uint64, len(calls)), make([][resultAt + 1]uint64, len(calls)+1)
	for i, call := range calls {
		if copy(table[i][:], call); t.sandbox.Forbidden.Has(uintptr(call[0])) {
			return results, fmt.Errorf("%w (number %d)", ErrSandboxed, call[0])
		}
	}
	table[len(calls)][0] = noSyscall
	regs, size := t.regs, binary.Size(table)
	regs.Rip, regs.Orig_rax, regs.Rbx, regs.Rbp = t.parking+calling, noSyscall, FirstResult, FirstResult
	regs.Rsp = t.scratch() - uint64(size)
	memory := io.NewSectionReader(t, int64(regs.Rsp), int64(size))
	if err := binary.Write(io.NewOffsetWriter(t, int64(regs.Rsp)), binary.LittleEndian, table); err != nil {
		return results, err
	}
	t.signal = 0
	if err := unix.PtraceSetRegs(t.pid, &regs); err != nil {
		return results, t.failed("set registers", err)
	}
	for regs.Rip != t.parking+afterTrap {
		if err := t.runUntil(unix.PtraceCont, unix.SIGTRAP); err != nil {
			return results, err
		}
		if err := unix.PtraceGetRegs(t.pid, &regs); err != nil {
			return results, t.failed("read registers", err)
		}
	}
	err := binary.Read(memory, binary.LittleEndian, table)
	for i := range results {
		if results[i] = table[i][resultAt]; err == nil && isErrno(results[i]) {
			err = unix.Errno(-results[i])
		}
		if calls[i][0] == unix.SYS_MMAP && !isErrno(results[i]) {
			t.noteMapping(results[i], calls[i][2])
		}
	}
	return results, err
}

func isErrno(result uint64) bool { return -result >= 1 && -result <= maxErrno }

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
		if err := resume(t.pid, t.orContinue(0)); err != nil {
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
	t.mappings = nil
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
