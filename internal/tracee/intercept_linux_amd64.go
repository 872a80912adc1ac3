package tracee

import (
	"errors"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// Reasons why Intercept let a thread go.
var (
	ErrWrongThread = errors.New("the thread is not the one that was expected")
	ErrNoExec      = errors.New("the exec failed")
	ErrPrivileged  = errors.New("the program is set-user-ID, has file capabilities or is unreadable, so only an agent that runs as root can start it")
)

// maxDetourStops bounds how long a signal handler may put off the exec.
const maxDetourStops = 1000

// Intercept is Follow for a thread of any program, which waits to be told to
// make one attempt to exec. It stops the thread, asks expected about it, and
// calls proceed. On an error the thread is left untraced and unharmed.
func Intercept(tid int, expected func(*unix.PtraceRegs) bool, proceed func()) (*Tracee, error) {
	t := &Tracee{pid: tid}
	if err := unix.PtraceSeize(tid); err != nil {
		return nil, t.failed("trace", err)
	}
	_ = unix.PtraceInterrupt(tid) // if it has died, wait says so
	status, err := t.wait()
	if err != nil {
		return nil, err
	}
	t.stopSent = event(status) == 0 && status.StopSignal() == unix.SIGSTOP
	var regs unix.PtraceRegs
	if unix.PtraceGetRegs(tid, &regs) != nil || !expected(&regs) {
		t.abandon(signalIn(status))
		return nil, ErrWrongThread
	}
	_ = unix.PtraceSetOptions(tid, baseOptions|unix.PTRACE_O_EXITKILL)
	proceed()
	if err = t.stepThroughExec(); err == nil {
		err = t.nextSyscallStop()
	}
	if err == nil {
		if err = t.open(); err != nil && t.regs.Rip != 0 {
			_ = t.restore()
		}
	}
	if err != nil {
		t.abandon(0)
		return nil, err
	}
	return t, nil
}

// signalIn returns the signal that a stopped thread is about to take, if any.
func signalIn(status unix.WaitStatus) unix.Signal {
	if event(status) != 0 || status.StopSignal() == syscallStop {
		return 0
	}
	return status.StopSignal()
}

// abandon detaches from a stopped thread, or collects it if it has been killed.
func (t *Tracee) abandon(signal unix.Signal) {
	t.closeOwn()
	if t.stopSent {
		signal = unix.SIGSTOP
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(t.pid), 0, uintptr(signal), 0, 0); errno != 0 {
		_, _ = t.wait()
	}
}

// stepThroughExec returns nil at the exec event. Otherwise the thread has died,
// or is stopped at the edge of a system call.
func (t *Tracee) stepThroughExec() error {
	entered, signal := false, unix.Signal(0)
	for stops := 0; ; stops++ {
		_ = unix.PtraceSyscall(t.pid, int(signal))
		status, err := t.wait()
		if err != nil || event(status) == unix.PTRACE_EVENT_EXEC {
			return err
		}
		if signal = signalIn(status); status.StopSignal() != syscallStop {
			continue
		}
		var regs unix.PtraceRegs
		if err := unix.PtraceGetRegs(t.pid, &regs); err != nil {
			return ErrExited
		}
		const restart = ^uint64(513) + 1 // -ERESTARTNOINTR
		switch isExec := regs.Orig_rax == unix.SYS_EXECVE || regs.Orig_rax == unix.SYS_EXECVEAT; {
		case entered && regs.Rax == restart:
			entered = false
		case entered, stops > maxDetourStops:
			return ErrNoExec
		case regs.Orig_rax == unix.SYS_EXECVE && IsPrivileged(t.pathAt(regs.Rdi)):
			return ErrPrivileged
		default:
			entered = isExec
		}
	}
}

// pathAt returns the tracer's path to the file whose name is at addr.
func (t *Tracee) pathAt(addr uint64) string {
	buf := make([]byte, unix.PathMax)
	mem, err := os.Open(t.proc("mem"))
	if err != nil {
		return ""
	}
	defer func() { _ = mem.Close() }()
	_, _ = mem.ReadAt(buf, int64(addr)) // a short read still has the name
	name, from := unix.ByteSliceToString(buf), "cwd"
	if path.IsAbs(name) {
		from = "root"
	}
	return t.proc(from) + "/" + name
}

// IsPrivileged reports whether a program would lose privileges, or be unreadable,
// if the caller traced its exec.
func IsPrivileged(name string) bool {
	var st unix.Stat_t
	if os.Geteuid() == 0 || unix.Stat(name, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || unix.Access(name, unix.X_OK) != nil {
		return false
	}
	_, noCapabilities := unix.Getxattr(name, "security.capability", nil)
	return st.Mode&(unix.S_ISUID|unix.S_ISGID) != 0 || noCapabilities == nil || unix.Access(name, unix.R_OK) != nil
}
