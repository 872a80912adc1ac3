package tracee

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

var syscallInstruction = []byte{0x0f, 0x05}

const maxErrno = 4095

// Syscall makes the process run a system call with up to six arguments. If the
// call itself fails, the error is a unix.Errno.
func (t *Tracee) Syscall(number uintptr, args ...uint64) (uint64, error) {
	if err := t.findGadget(); err != nil {
		return 0, err
	}
	regs := t.regs
	regs.Rip, regs.Rax, regs.Orig_rax = t.gadget, uint64(number), ^uint64(0)
	slots := []*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10, &regs.R8, &regs.R9}
	for i, arg := range args {
		*slots[i] = arg
	}
	if err := unix.PtraceSetRegs(t.pid, &regs); err != nil {
		return 0, t.failed("set registers", err)
	}
	for range 2 { // into the call, and out of it
		if err := t.nextSyscallStop(); err != nil {
			return 0, err
		}
	}
	if err := unix.PtraceGetRegs(t.pid, &regs); err != nil {
		return 0, t.failed("read registers", err)
	}
	if errno := -regs.Rax; errno >= 1 && errno <= maxErrno {
		return 0, unix.Errno(errno)
	}
	return regs.Rax, nil
}

// nextSyscallStop runs the process, whose signals are blocked, to the next edge
// of a system call.
func (t *Tracee) nextSyscallStop() error {
	for {
		if err := unix.PtraceSyscall(t.pid, 0); err != nil {
			return t.failed("run a system call", err)
		}
		status, err := t.wait()
		switch {
		case err != nil:
			return err
		case status.StopSignal() == syscallStop:
			return nil
		case event(status) != 0: // job control, which the kernel reapplies on detach
		case status.StopSignal() == unix.SIGSTOP:
			t.stopSent = true
		default:
			return fmt.Errorf("process %d got %s in an injected system call", t.pid, unix.SignalName(status.StopSignal()))
		}
	}
}

// findGadget finds a SYSCALL instruction in the kernel's vDSO, so that injecting
// a call changes none of the program's code.
func (t *Tracee) findGadget() error {
	if t.gadget != 0 {
		return nil
	}
	page := make([]byte, pageSize)
	for addr := t.kernelVDSO(); addr != 0; addr += pageSize {
		if _, err := t.ReadAt(page, int64(addr)); err != nil {
			return err
		}
		if i := bytes.Index(page, syscallInstruction); i >= 0 {
			t.gadget = addr + uint64(i)
			return nil
		}
	}
	return errors.New("the kernel gives processes no vDSO; boot it without vdso=0")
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
	if err := t.restore(); err != nil {
		return err
	}
	if err := t.runToTrap(addr); err != nil {
		return err
	}
	if err := t.suspend(); err != nil {
		return err
	}
	t.regs.Rip = addr
	_, err := t.WriteAt(original[:], int64(addr))
	return err
}

func (t *Tracee) runToTrap(addr uint64) error {
	for signal := unix.Signal(0); ; {
		if err := unix.PtraceCont(t.pid, int(signal)); err != nil {
			return t.failed("continue", err)
		}
		status, err := t.wait()
		if err != nil {
			return err
		}
		var regs unix.PtraceRegs
		if err := unix.PtraceGetRegs(t.pid, &regs); err != nil {
			return t.failed("read registers", err)
		}
		switch signal = status.StopSignal(); {
		case event(status) == unix.PTRACE_EVENT_EXEC:
			return fmt.Errorf("process %d ran another program before reaching %#x", t.pid, addr)
		case event(status) != 0:
			signal = 0
		case signal == unix.SIGTRAP && regs.Rip == addr+1:
			return nil
		}
	}
}
