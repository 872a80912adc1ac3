package family

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/sandbox"
)

// A snapshot reads a fork of its process, so the process itself stands still only while the kernel copies its page tables.
// The fork runs none of the program. It closes its files, takes ForkName, and sleeps. Its parent gets no signal when it ends,
// and no ordinary wait finds it: a thread that is started for that collects it.
const (
	// ForkName is what the fork is called once it can be read.
	ForkName = "lull-snapshot"
	// ForkLife is the longest that it lasts after its start, or after the last ForkRenewal.
	// An exec waits longer for an absent agent, since it ends the thread that collects the fork.
	ForkLife    = patientNaps*napNanoseconds - time.Second
	ForkRenewal = unix.SIGUSR1
	// forkerWait is how long the forking thread then waits for its tracer, before it goes back to its work by itself.
	forkerWait = 20 * time.Millisecond

	threadFlags = sandbox.ThreadFlags //nolint:unused // the assembly uses it
)

// A ForkFrame is at the stack pointer of a thread that is sent to the Forker.
type ForkFrame struct {
	Begun uint64 // not 0 once the thread is about to fork
	Child int64  // the result of the fork, in the process's own PID namespace; 0 until then
	Done  uint64 // not 0 once the thread has only its signal mask and its registers to put back
	ForkInput
}

// ForkInput is the part of a ForkFrame that stays as it is until the thread has left the Forker.
type ForkInput struct {
	Mask, Flags                 uint64 // what the thread goes on with
	AX, DI, SI, DX, R10, IP, SP uint64

	// Urgent is not 0 if the thread may have been given a real-time priority. It gives that up, and so do the tasks that inherit it.
	Urgent uint64

	AllSignals, NoSignals, Renewal uint64
	Wait, Life                     unix.Timespec
	Name                           [16]byte
	Unmapped                       Unmapped
}

// MaxUnmapped is how many mappings a fork can drop. A mapping keeps its file open, and so any lock on that.
const MaxUnmapped = 8

// Unmapped has the address and the size of each.
type Unmapped [MaxUnmapped][2]uint64

// NewForkFrame returns the frame for a thread that is to go on with some registers and a signal mask. RCX and R11 are lost, as in any system call.
func NewForkFrame(regs *unix.PtraceRegs, mask uint64, life time.Duration) ForkFrame {
	input := ForkInput{
		Mask: mask, Flags: regs.Eflags, AX: regs.Rax, DI: regs.Rdi, SI: regs.Rsi, DX: regs.Rdx, R10: regs.R10, IP: regs.Rip, SP: regs.Rsp,
		AllSignals: ^uint64(0), Renewal: 1 << (ForkRenewal - 1), Wait: unix.NsecToTimespec(int64(forkerWait)), Life: unix.NsecToTimespec(int64(cmp.Or(life, ForkLife))),
	}
	copy(input.Name[:], ForkName)
	return ForkFrame{ForkInput: input}
}

// Forker is the address of the routine in every member that makes such a fork.
var Forker = hookAddress + offsetOf(linked.fork)

// HasForker reports whether a process has that code.
func HasForker(pid int) bool { return hasRoutine(pid, linked.fork, linked.finish) }

// InForker reports whether an instruction is the Forker's.
func InForker(pc uint64) bool { return Forker <= pc && pc < Finisher }

// InGuard reports whether an instruction belongs to a thread that collects a fork.
func InGuard(pc uint64) bool {
	return hookAddress+offsetOf(linked.guard) <= pc && pc < hookAddress+offsetOf(linked.end)
}

// A forkGuard ends a process's forks before they can use up its memory, whatever becomes of the agent.
// The thread that collects each fork enforces it.
type forkGuard struct {
	// Limit is the most proc.Footprint.Usage, in KiB, at which the process may have forks. Zero is no limit.
	Limit uint64
	// Period is the milliseconds between two looks at the usage.
	Period uint64
}

// GuardCalls are the system calls that a guard makes, besides those of any fork.
var GuardCalls = []uintptr{unix.SYS_GETRUSAGE, unix.SYS_POLL}

// GuardForks has a process end its forks once its proc.Footprint.Usage passes some bytes. A fork that was made with no limit never has one.
func GuardForks(pid int, limit int64, period time.Duration) error {
	return proc.Poke(pid, guardAddress, forkGuard{Limit: uint64(limit >> 10), Period: uint64(max(1, period.Milliseconds()))})
}
