package tracee

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Follow traces a thread that is about to exec, calls proceed to tell it to, and
// returns the process at its exec stop. Signals reach the thread meanwhile. If
// the exec fails, Follow waits for the next one, or for the thread to end.
//
// The calling goroutine must stay locked to its thread, and trace nothing else,
// until it has called Detach, Abort or Kill.
func Follow(tid int, proceed func()) (*Tracee, error) {
	t := &Tracee{pid: tid}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(tid), 0, baseOptions|unix.PTRACE_O_EXITKILL, 0, 0); errno != 0 {
		return nil, t.failed("trace", errno)
	}
	proceed()
	err := t.awaitExec()
	if err == nil {
		err = t.nextSyscallStop() // out of execve, which would overwrite RAX
	}
	if err == nil {
		err = t.open()
	}
	if err != nil {
		t.Kill()
		return nil, err
	}
	return t, nil
}

func (t *Tracee) awaitExec() error {
	for {
		status, err := t.wait()
		switch {
		case err != nil:
			return err
		case event(status) == unix.PTRACE_EVENT_EXEC:
			return nil
		case event(status) == 0:
			err = unix.PtraceCont(t.pid, int(status.StopSignal()))
		default: // job control, which the kernel reapplies on detach
			err = unix.PtraceCont(t.pid, 0)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return t.failed("continue", err)
		}
	}
}

// Abort makes the process write a message to its standard error and exit with a
// code, having run none of its program.
func (t *Tracee) Abort(message string, code int) {
	if addr, err := t.MapAnonymous(0, len(message), unix.PROT_READ); err == nil {
		if _, err := t.WriteAt([]byte(message), int64(addr)); err == nil {
			_, _ = t.Syscall(unix.SYS_WRITE, 2, addr, uint64(len(message)))
		}
	}
	_, _ = t.Syscall(unix.SYS_EXIT_GROUP, uint64(code))
	t.Kill()
}
