package family

import (
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/sandbox"
)

// Two routines in every member take the registers of a system call that is about to be made.
// Like one, they destroy RCX, R11 and the flags.
var (
	// Installs sets ZF if the call installs a seccomp filter.
	Installs = hookAddress + offsetOf(linked.installs)
	// Vet has the agent note the calls that such a filter forbids. With no answer, all count as forbidden.
	// Before an exec it knocks, and leaves in RAX the call to make.
	// Before a close or an exit_group it clears the TCP_USER_TIMEOUT of sockets with data unsent.
	Vet = hookAddress + offsetOf(linked.vet)
)

const forbiddenBytes = len(sandbox.Calls{}) //nolint:unused // the assembly uses it

// SandboxOf returns what a member knows of its seccomp filters. Any other process knows of none.
func SandboxOf(pid int) (s sandbox.State) {
	_ = proc.Peek(pid, sandboxAddress, &s)
	return s
}

// IsFilter reports whether a thread is about to install a filter, given registers for which IsAt holds.
func (k *Knock) IsFilter(regs *unix.PtraceRegs) bool {
	return regs.R12 == unix.SYS_SECCOMP || regs.R12 == unix.SYS_PRCTL
}

// JudgeFilter adds that filter to the stopped thread's state, and stores the result in its process.
// After an error the hook takes it that everything is forbidden.
func (k *Knock) JudgeFilter(tid int, regs *unix.PtraceRegs, s *sandbox.State) error {
	var frame knockFrame
	if err := proc.Peek(tid, regs.Rsp, &frame); err != nil {
		return err
	}
	var program struct { // struct sock_fprog, the third argument of both calls
		Length  uint16
		_       [6]byte
		Address uint64
	}
	mode := uint32(frame.DI)
	if frame.AX == unix.SYS_PRCTL {
		mode = uint32(frame.SI) - 1
	}
	var filter []bpf.RawInstruction // strict mode has none
	if mode == unix.SECCOMP_SET_MODE_FILTER {
		if err := proc.Peek(tid, frame.DX, &program); err != nil {
			return err
		}
		filter = make([]bpf.RawInstruction, program.Length)
		if err := proc.Peek(tid, program.Address, filter); err != nil {
			return err
		}
	}
	s.Add(filter)
	s.Filters = max(s.Filters, sandbox.Count(tid)+1) // other threads may install the same one
	if err := proc.Poke(tid, sandboxAddress, s); err != nil {
		return err
	}
	return proc.Poke(tid, regs.Rsp+uint64(unsafe.Offsetof(frame.AX)), uint64(0))
}
