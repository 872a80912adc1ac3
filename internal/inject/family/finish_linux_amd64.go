package family

import (
	"bytes"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/x86"
)

// A FinishFrame says how a thread goes on after a system call that the hook makes in its place.
type FinishFrame struct {
	Done                    uint64 // what the call had transferred
	DI, SI, DX, R10, IP, SP uint64 // as they were after it
}

// A RestFrame is at the stack pointer of a thread that is sent to the LongFinisher.
type RestFrame struct {
	FinishFrame
	R8, R9 uint64
	// Unless Whole is 0, a call that transfers just so much is followed by one with these registers.
	Whole, NextAX, NextSI, NextDX uint64
}

// Finisher is the address of a system call in every member that does the rest of an
// interrupted one. The code after it adds up the two results, and puts back the FinishFrame.
var Finisher = hookAddress + offsetOf(linked.finish)

// LongFinisher is Finisher for a rest that takes two calls, or other values in more registers.
var LongFinisher = hookAddress + offsetOf(linked.finishLong)

// HasLongFinisher reports whether a process has that code.
func HasLongFinisher(pid int) bool { return hasRoutine(pid, linked.finishLong, linked.end) }

// IsPolling reports whether a stopped thread waits in the hook's epollWait or a later routine, and so has a FinishFrame too.
func IsPolling(tid int, regs *unix.PtraceRegs) bool {
	start, end := hookAddress+offsetOf(linked.epollWait), hookAddress+offsetOf(linked.end)
	return start <= regs.Rip && regs.Rip < end && int64(regs.Orig_rax) >= 0 && hasRoutine(tid, linked.epollWait, linked.end)
}

// HasFinisher reports whether a process has that code.
func HasFinisher(pid int) bool { return hasRoutine(pid, linked.finish, linked.execute) }

func hasRoutine(pid int, routine, next *byte) bool {
	want := x86.Between(routine, next)
	found := make([]byte, len(want))
	return proc.Peek(pid, hookAddress+offsetOf(routine), found) == nil && bytes.Equal(found, want)
}
