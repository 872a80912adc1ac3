package freeze

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/sandbox"
)

// CheckFork says why a process cannot be asked for a fork, going by one of its threads.
func CheckFork(pid, tid int) error {
	switch {
	case !family.HasForker(pid):
		return errors.New("it has no code for that, as when an earlier release of lull has started it")
	case !isAllowed(pid, tid, unix.SYS_CLONE, sandbox.SnapshotFork):
		return errors.New("its seccomp filter forbids that")
	case errors.Is(unix.CloseRange(1, 0, 0), unix.ENOSYS): // an empty range
		return errors.New("that needs Linux 5.9")
	}
	return nil
}

// MayGuardForks reports whether a process can end its own forks, as family.GuardForks asks.
func MayGuardForks(pid int) bool {
	return isAllowed(pid, pid, family.GuardCalls...)
}

// A forker is a sleeping thread that has been sent to family.Forker. It finds its own way back if its tracer dies.
// Its methods that only ask may be called on nil.
type forker struct {
	pid, tid int
	regs     unix.PtraceRegs // as they were at its stop
	frameAt  uint64
	frame    family.ForkFrame

	isRecalled, isReturned bool
}

func (f *forker) hasForked() bool { return f != nil && f.frame.Child != 0 }

func (f *forker) isBack() bool { return f != nil && f.isReturned }

// borrowThread returns nil if no stopped thread was asleep.
func (p *process) borrowThread(request GlanceRequest) (*forker, error) {
	for _, th := range p.threads {
		f := &forker{pid: p.pid, tid: th.tid}
		if !th.stopped || unix.PtraceGetRegs(th.tid, &f.regs) != nil {
			continue
		}
		_, signal := peek(th.tid, unix.WNOTHREAD)
		next, isAsleep := afterRestart(f.regs)
		if isAsleep && signal == 0 && !family.InGuard(f.regs.Rip) { // a guard has no stack
			return f, f.start(&next, request)
		}
	}
	return nil, nil //nolint:nilnil // a late thread may yet do
}

// afterRestart returns the registers with which the kernel would make a stopped thread sleep again.
func afterRestart(regs unix.PtraceRegs) (_ unix.PtraceRegs, isAsleep bool) {
	sleeps := []uint64{unix.SYS_FUTEX, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_RESTART_SYSCALL}
	if !slices.Contains(sleeps, regs.Orig_rax) {
		return regs, false
	}
	const syscallSize = 2
	switch regs.Rax {
	case restartBlock:
		regs.Rax, regs.Rip = unix.SYS_RESTART_SYSCALL, regs.Rip-syscallSize
	case restartCall, restartUnlessHandled:
		regs.Rax, regs.Rip = regs.Orig_rax, regs.Rip-syscallSize
	}
	return regs, true
}

func (f *forker) start(next *unix.PtraceRegs, request GlanceRequest) error {
	const redZone = 128
	var mask uint64
	err := errors.Join(CheckFork(f.pid, f.tid), signalMask(unix.PTRACE_GETSIGMASK, f.tid, &mask))
	if err != nil {
		return err
	}
	f.frame = family.NewForkFrame(next, mask, request.ForkLife)
	f.frame.Unmapped = request.Unmapped
	if mayHurry(f.pid, f.tid) {
		f.frame.Urgent = 1
	}
	f.frameAt = (f.regs.Rsp - redZone - uint64(unsafe.Sizeof(f.frame))) &^ 15
	err = proc.Poke(f.tid, f.frameAt, &f.frame)
	if err != nil {
		return err
	}
	regs := f.regs
	regs.Rip, regs.Rsp, regs.Orig_rax = family.Forker, f.frameAt, ^uint64(0)
	err = unix.PtraceSetRegs(f.tid, &regs) // first, since from here on the thread puts its own mask back
	if err != nil {
		return err
	}
	err = signalMask(unix.PTRACE_SETSIGMASK, f.tid, &f.frame.AllSignals)
	f.setUrgent(true)
	return errors.Join(err, unix.PtraceCont(f.tid, 0))
}

func (f *forker) setUrgent(isUrgent bool) {
	if f.frame.Urgent != 0 {
		setUrgent(f.tid, isUrgent)
	}
}

// advance follows the thread, and stops it as it was once it is done.
func (f *forker) advance(p *process) error {
	state, signal := peek(f.tid, unix.WNOTHREAD)
	var frame family.ForkFrame
	switch {
	case state == gone:
		return proc.ErrGone
	case f.isRecalled && state == stopped:
		f.restore(p)
	case f.isRecalled:
	case proc.Peek(f.tid, f.frameAt, &frame) != nil || frame.ForkInput != f.frame.ForkInput:
		return errors.New("its thread went on before the fork was seen")
	case frame.Done != 0:
		f.frame = frame
		f.recall()
	case state == stopped: // by an earlier interrupt, or by job control
		return unix.PtraceCont(f.tid, int(signal))
	default:
		f.frame = frame
	}
	return nil
}

// recall makes the thread stop, wherever it is.
func (f *forker) recall() {
	state, _ := peek(f.tid, unix.WNOTHREAD)
	if state == running {
		_ = unix.PtraceInterrupt(f.tid) // if it has died, peek says so
	}
	f.isRecalled = true
}

func (f *forker) restore(p *process) {
	f.isReturned = true
	var regs unix.PtraceRegs
	if unix.PtraceGetRegs(f.tid, &regs) != nil || !family.InForker(regs.Rip) { // it was tired of waiting
		p.hideInterruption(f.tid)
		return
	}
	f.setUrgent(false)
	_ = signalMask(unix.PTRACE_SETSIGMASK, f.tid, &f.frame.Mask) // these fail only if it has been killed
	_ = unix.PtraceSetRegs(f.tid, &f.regs)
}

// findChild returns the fork as this PID namespace knows it.
func (f *forker) findChild() (proc.ID, error) {
	if f.frame.Child < 0 {
		return proc.ID{}, fmt.Errorf("fork: %w", unix.Errno(-f.frame.Child))
	}
	children, err := proc.Read(f.pid, fmt.Sprintf("task/%d/children", f.tid))
	for field := range strings.FieldsSeq(string(children)) {
		child, _ := strconv.Atoi(field)
		if int64(proc.InnerID(child)) == f.frame.Child {
			return proc.Identify(child)
		}
	}
	return proc.ID{}, errors.Join(errors.New("its fork was not found"), err)
}

func signalMask(request, tid int, mask *uint64) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), unsafe.Sizeof(*mask), uintptr(unsafe.Pointer(mask)), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
