package family

import (
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/proc"
)

// timedCalls are those of a Go program that go to the hook's timedWait.
var timedCalls = []uint32{
	unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SEMTIMEDOP, unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS,
}

// waitMark is an instruction that does nothing. After a SYSCALL, it says that a waitFrame is at the stack pointer.
const waitMark = 0x74696177_00841f0f // NOPL "wait"(AX)(AX*1)

// gThread leads from a goroutine to its thread, which begins with the g of its system stack.
const gThread = goruntime.GM //nolint:unused // the assembly uses it

type waitFrame struct {
	FinishFrame
	Timeout unix.Timespec // of this try
	Began   unix.Timespec // this try did, in real time
	Left    int64         // nanoseconds, when it began
	Cut     uint64        // not 0 if a stop has taken its timeout, and another try must follow
}

// CutWait is for a thread whose call a stop has interrupted, and whose next instruction is given. If that
// call is the hook's timedWait, it notes how much time is left. The caller must then make the call time out at once.
func CutWait(tid int, regs *unix.PtraceRegs, next uint64) bool {
	var frame waitFrame
	var now unix.Timespec
	if next != waitMark || proc.Peek(tid, regs.Rsp, &frame) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return false
	}
	if frame.Cut == 0 {
		frame.Left, frame.Cut = max(0, frame.Left-(now.Nano()-frame.Began.Nano())), 1
	}
	return proc.Poke(tid, regs.Rsp, &frame) == nil
}
