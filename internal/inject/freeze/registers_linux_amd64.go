package freeze

import (
	"errors"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

// ErrNotFrozen reports a process that is running or has exited.
var ErrNotFrozen = errors.New("the process is not frozen")

// A Thread is one thread of a frozen process.
type Thread struct {
	TID  int
	Regs unix.PtraceRegs
	// Float is its FXSAVE area, which has the X registers.
	Float []byte
	// Signal is one that the thread was about to take.
	Signal unix.Signal
	// Trapped says that it is a trap's SIGTRAP, not a single step's, so that Regs.Rip is one past the trap.
	Trapped bool
	// InKernel means that the thread is blocked where it cannot be stopped, as
	// in fsync. Of its registers, only Rip and Rsp are known.
	InKernel bool
}

// Threads returns the threads of a frozen process.
func (f *Freezer) Threads(pid int) (threads []Thread, err error) {
	if f.holder != nil {
		err = f.holder.call("Threads", &threads, pid)
		return threads, err
	}
	err = f.withFrozen(pid, func(p *process) error {
		for _, th := range p.threads {
			if thread, ok := describe(th.tid); ok {
				threads = append(threads, thread)
			}
		}
		if len(threads) == 0 {
			return ErrNotFrozen
		}
		return nil
	})
	return threads, err
}

// Since returns when a frozen process was last frozen.
func (f *Freezer) Since(pid int) (since time.Time, err error) {
	if f.holder != nil {
		return f.holder.since(pid)
	}
	err = f.withFrozen(pid, func(p *process) error {
		since = p.since
		if p.thawing || p.glance != nil && !p.glance.stays { // a glance's own stop is about to end
			return ErrNotFrozen
		}
		return nil
	})
	return since, err
}

func describe(tid int) (Thread, bool) {
	th := Thread{TID: tid}
	if state, signal := peek(tid, unix.WNOTHREAD); state != running {
		th.Signal, th.Trapped = signal, signal == unix.SIGTRAP && isFromTrap(tid)
		ok := unix.PtraceGetRegs(tid, &th.Regs) == nil && !family.InForker(th.Regs.Rip)
		th.Float = floatRegisters(tid)
		if frame, finishing := finishFrame(tid, &th.Regs); finishing {
			th.Regs.Rip, th.Regs.Rsp = frame.IP, frame.SP
		} else if family.IsPolling(tid, &th.Regs) && proc.Peek(tid, th.Regs.Rsp, &frame) == nil {
			th.Regs.Rip, th.Regs.Rsp = frame.IP, frame.SP
		}
		return th, ok
	}
	// The file ends with the stack pointer and the program counter.
	text, _ := proc.Read(tid, "syscall")
	fields := strings.Fields(string(text))
	if len(fields) < 3 {
		return th, unix.PtraceGetRegs(tid, &th.Regs) == nil
	}
	th.InKernel = true
	th.Regs.Rsp, _ = strconv.ParseUint(fields[len(fields)-2], 0, 64)
	th.Regs.Rip, _ = strconv.ParseUint(fields[len(fields)-1], 0, 64)
	return th, th.Regs.Rip != 0
}

func floatRegisters(tid int) []byte {
	var area [512]byte
	_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETFPREGS, uintptr(tid), 0, uintptr(unsafe.Pointer(&area)), 0, 0) // it fails only if the thread has been killed
	return area[:]
}

func isFromTrap(tid int) bool {
	const siKernel = 0x80
	var info unix.Siginfo
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(tid), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	return errno == 0 && info.Code == siKernel
}

func (f *Freezer) withFrozen(pid int, read func(*process) error) error {
	t, err := f.tracerOf(pid), ErrNotFrozen
	t.do(func() {
		if p := t.processes[pid]; p != nil && p.still {
			err = read(p)
		}
	})
	return err
}
