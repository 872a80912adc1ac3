package tracee

import (
	"errors"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/sandbox"
)

// Reasons why a thread was let go.
var (
	ErrWrongThread = errors.New("the thread is not waiting to exec")
	ErrNoExec      = errors.New("the exec failed")
	ErrPrivileged  = errors.New("the program is set-user-ID, has file capabilities or is unreadable, so only an agent that runs as root can start it")
)

// Placeholder is the system call that a thread makes in place of an exec, with the
// exec's arguments and every signal blocked. It sleeps until a tracer turns it into
// the real one. So no death of a tracer lets an exec go by unseen.
const Placeholder = unix.SYS_PAUSE

// An Exec is what a Placeholder stands for.
type Exec struct {
	Number uint64 `json:"number"` // of the system call
	Mask   uint64 `json:"mask"`   // the signals that the thread had blocked
	// Strict kills a new program that cannot be taken over. Otherwise it runs as it is.
	Strict bool `json:"strict,omitempty"`
	// Sandbox has the calls that must not be injected.
	Sandbox sandbox.State `json:"sandbox"`
}

// maxDetourStops bounds how long a signal handler may put off an exec's retry.
const maxDetourStops = 1000

// Seize stops one thread of a process. Follow, Recover or Leave must come next.
//
// The calling goroutine must stay locked to its thread, and trace nothing else,
// until one of those has failed or it has called Leave, Detach, Abort or Kill.
func Seize(pid, tid int) (*Tracee, error) {
	t := &Tracee{pid: tid}
	if err := unix.PtraceSeize(tid); err != nil {
		return nil, t.failed("trace", err)
	}
	if unix.PtraceInterrupt(tid) != nil {
		_ = unix.PtraceInterrupt(pid) // an exec has renumbered it; if it has died, wait says so
	}
	if _, err := t.wait(); err != nil {
		return nil, err
	}
	if err := errors.Join(unix.PtraceSetOptions(t.pid, baseOptions), unix.PtraceGetRegs(t.pid, &t.regs), t.sigmask(unix.PTRACE_GETSIGMASK, &t.mask)); err != nil {
		t.Leave()
		return nil, t.failed("save state", err)
	}
	// A timed wait would go on with restart_syscall, which a seccomp filter may kill it for.
	const restartBlock = 516 // ERESTART_RESTARTBLOCK
	if t.regs.Orig_rax == unix.SYS_FUTEX && -t.regs.Rax == restartBlock {
		t.regs.Rax = 0                         // a futex may always wake early
		_ = unix.PtraceSetRegs(t.pid, &t.regs) // if it has died, the next operation says so
	}
	return t, nil
}

// Leave lets a seized thread go on, or collects it if it has been killed.
func (t *Tracee) Leave() {
	t.closeOwn()
	signal := t.signal
	if t.stopSent {
		signal = unix.SIGSTOP
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(t.pid), 0, uintptr(t.orContinue(signal)), 0, 0); errno != 0 {
		_, _ = t.wait()
	}
}

// Divert gives a seized thread registers that lead to a Placeholder.
func (t *Tracee) Divert(regs unix.PtraceRegs) {
	t.regs, t.regs.Orig_rax = regs, noSyscall
	_ = unix.PtraceSetRegs(t.pid, &t.regs) // if it has died, Follow says so
}

// Follow makes the exec of a seized thread whose next system call is a Placeholder,
// and leaves the process at its exec stop. On an error the thread is let go unharmed,
// unless e is Strict and the exec has happened.
//
// If the tracer dies at any point until Detach, the process waits for Recover.
func (t *Tracee) Follow(e Exec) error {
	t.sandbox = e.Sandbox
	err := t.reachPlaceholder()
	if err == nil {
		err = t.exec(e)
	}
	return t.enter(e, err)
}

// enter takes over the new program after an exec, or lets go after an error.
func (t *Tracee) enter(e Exec, err error) error {
	if err == nil {
		if err = t.open(); err == nil {
			return nil
		} else if e.Strict {
			t.Kill()
			return err
		}
	}
	for t.stopQueued || t.owesContinue { // take it back; a SIGCONT may have done so already
		if status, err := t.step(); err != nil || status.StopSignal() == syscallStop {
			break
		}
	}
	t.Leave()
	return err
}

// step runs the thread to its next stop, passing on the signal of this one.
func (t *Tracee) step() (unix.WaitStatus, error) {
	_ = unix.PtraceSyscall(t.pid, t.orContinue(t.signal)) // if it has died, wait says so
	return t.wait()
}

// stepToEdge runs the thread to the start or end of a system call, or to an exec event.
func (t *Tracee) stepToEdge() (execed bool, err error) {
	for {
		status, err := t.step()
		if err != nil || event(status) == unix.PTRACE_EVENT_EXEC {
			return err == nil, err
		}
		if status.StopSignal() == syscallStop {
			return false, t.failed("read registers", unix.PtraceGetRegs(t.pid, &t.regs))
		}
	}
}

func (t *Tracee) reachPlaceholder() error {
	if t.mask != allSignals {
		return ErrWrongThread
	}
	_, err := t.stepToEdge()
	if err == nil && t.regs.Orig_rax != Placeholder {
		return ErrWrongThread
	}
	return err
}

// exec turns the Placeholder that the thread is entering into e, and stops at its end.
func (t *Tracee) exec(e Exec) error {
	privileged := IsPrivileged(t.programOf(e))
	if !privileged {
		// Nothing else outlasts an exec and can hold the new program. It is never
		// delivered, unless the tracer dies before there is code to park in.
		if _, _, errno := unix.RawSyscall(unix.SYS_TKILL, uintptr(t.pid), uintptr(unix.SIGSTOP), 0); errno == 0 {
			t.stopQueued = true
		} else if errno == unix.EPERM { // it goes with the step into the exec
			t.stopQueued, t.signal = true, unix.SIGSTOP
		}
	}
	t.regs.Orig_rax = e.Number
	// In this order, since Recover knows a Placeholder by its mask.
	if err := errors.Join(t.failed("set registers", unix.PtraceSetRegs(t.pid, &t.regs)), t.setMask(e.Mask)); err != nil {
		return err
	}
	if privileged {
		return ErrPrivileged
	}
	for stops, entered := 0, true; stops < maxDetourStops; stops++ {
		execed, err := t.stepToEdge()
		switch {
		case err != nil:
			return err
		case execed:
			return t.nextSyscallStop() // out of execve, which would overwrite RAX
		case !entered:
			entered = t.regs.Orig_rax == e.Number
		case t.wasInterrupted():
			entered = false
			t.regs.Rip, t.regs.Rax, t.regs.Orig_rax = t.regs.Rip-syscallSize, e.Number, noSyscall
			_ = unix.PtraceSetRegs(t.pid, &t.regs)
		default:
			return ErrNoExec
		}
	}
	return ErrNoExec
}

// wasInterrupted reports whether the call that has just ended should be made again.
// A pending signal can fail an exec from FUSE, so the retry has no SIGSTOP.
func (t *Tracee) wasInterrupted() bool {
	const restartIfAllowed, restartAlways = 512, 513 // ERESTARTSYS, ERESTARTNOINTR
	errno := unix.Errno(-t.regs.Rax)
	return errno == restartAlways || t.stopQueued && (errno == unix.EINTR || errno == restartIfAllowed)
}

// programOf returns the tracer's path to the file that an exec names.
func (t *Tracee) programOf(e Exec) string {
	if e.Number == unix.SYS_EXECVE {
		return t.pathAt(unix.AT_FDCWD, t.regs.Rdi)
	}
	return t.pathAt(int(int32(t.regs.Rdi)), t.regs.Rsi)
}

// pathAt returns the tracer's path to the file whose name, in one of the process's folders, is at addr.
func (t *Tracee) pathAt(folder int, addr uint64) string {
	from := "cwd"
	if folder != unix.AT_FDCWD {
		from = "fd/" + strconv.Itoa(folder)
	}
	buf := make([]byte, unix.PathMax)
	mem, err := os.Open(t.proc("mem"))
	if err != nil {
		return ""
	}
	defer func() { _ = mem.Close() }()
	_, _ = mem.ReadAt(buf, int64(addr)) // a short read still has the name
	name := unix.ByteSliceToString(buf)
	if path.IsAbs(name) {
		from = "root"
	}
	return strings.TrimSuffix(t.proc(from)+"/"+name, "/")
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
