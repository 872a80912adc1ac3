package tracee

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/proc"
)

// ErrExited reports that the process ended while it was traced.
var ErrExited = errors.New("the process exited")

// ErrNotAMD64 reports a program for another instruction set, such as 32-bit x86.
var ErrNotAMD64 = errors.New("the program is not built for amd64")

const (
	baseOptions = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACEEXEC
	syscallStop = unix.SIGTRAP | 0x80
	userCS64    = 0x33
)

// A Tracee is a process stopped before its first instruction.
//
// The kernel ties a tracee to one thread. So its methods may be called only by
// the goroutine that was given it, which is locked to that thread. The
// exceptions are Pid, ReadAt, WriteAt, Mappings and OpenExecutable.
//
// Until Commit, the kernel kills the process if its tracer dies, so that it
// never runs half-patched.
type Tracee struct {
	pid      int
	mem      *os.File
	regs     unix.PtraceRegs // what the program resumes with
	mask     uint64          // the program's own blocked signals
	auxv     []auxEntry
	channel  *channel
	gadget   uint64 // address of a SYSCALL instruction
	stopSent bool   // a SIGSTOP arrived, and is owed to the program
}

// Start starts cmd, calls prepare at its exec stop, and lets it run. If prepare
// fails, the process is killed and waited for. Start is for tests: a parent that
// waits for its child takes the child's ptrace stops, so an agent is never one.
func Start(cmd *exec.Cmd, prepare func(*Tracee) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Ptrace = true
	if err := cmd.Start(); err != nil {
		return err
	}
	t := &Tracee{pid: cmd.Process.Pid}
	_, err := t.wait()
	if err == nil {
		err = t.open()
	}
	if err == nil {
		err = prepare(t)
	}
	if err == nil {
		return t.Detach()
	}
	t.Kill()
	_ = cmd.Wait() // only frees cmd's pipes; Kill took the status
	return err
}

// open takes over a process that is stopped on its way out of execve.
func (t *Tracee) open() (err error) {
	if err = unix.PtraceSetOptions(t.pid, baseOptions|unix.PTRACE_O_EXITKILL); err != nil {
		return t.failed("set ptrace options", err)
	}
	if t.mem, err = os.OpenFile(t.proc("mem"), os.O_RDWR, 0); err != nil {
		return err
	}
	if err = t.suspend(); err != nil {
		return err
	}
	if t.regs.Cs != userCS64 {
		return ErrNotAMD64
	}
	return t.readAuxv()
}

// suspend saves the program's registers and blocks its signals, which then stay
// pending while system calls are injected.
func (t *Tracee) suspend() error {
	all := ^uint64(0)
	return t.failed("save state", errors.Join(
		unix.PtraceGetRegs(t.pid, &t.regs),
		t.sigmask(unix.PTRACE_GETSIGMASK, &t.mask),
		t.sigmask(unix.PTRACE_SETSIGMASK, &all)))
}

func (t *Tracee) restore() error {
	t.closeChannel()
	return t.failed("restore state", errors.Join(
		unix.PtraceSetRegs(t.pid, &t.regs),
		t.sigmask(unix.PTRACE_SETSIGMASK, &t.mask)))
}

// Pid returns the process's ID in the tracer's PID namespace.
func (t *Tracee) Pid() int { return t.pid }

// Registers returns the registers that the program will resume with. Changes
// made through the pointer take effect.
func (t *Tracee) Registers() *unix.PtraceRegs { return &t.regs }

// OpenExecutable opens the program's file, even if it has been deleted or is in
// another mount namespace. For a script, that is the interpreter.
func (t *Tracee) OpenExecutable() (*os.File, error) { return os.Open(t.proc("exe")) }

// Commit declares the process fit to run: if the tracer dies from now on, the
// process starts. Only Detach, Kill and memory access may follow.
func (t *Tracee) Commit() error {
	if err := t.restore(); err != nil {
		return err
	}
	return t.failed("set ptrace options", unix.PtraceSetOptions(t.pid, baseOptions))
}

// Detach lets the program run. If it cannot, the process is killed.
func (t *Tracee) Detach() error {
	err := t.Commit()
	if err == nil && t.stopSent {
		err = t.failed("pass on SIGSTOP", unix.Kill(t.pid, unix.SIGSTOP))
	}
	if err == nil {
		err = t.failed("detach", unix.PtraceDetach(t.pid))
	}
	if err != nil {
		t.Kill()
	}
	t.closeOwn()
	return err
}

// Kill ends the process and hands it back to its parent.
func (t *Tracee) Kill() {
	t.closeOwn()
	// Once its exit has been collected, the pid may be another process's.
	var info unix.Siginfo
	if unix.Waitid(unix.P_PID, t.pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|waitTracees, nil) != nil {
		return
	}
	_ = unix.Kill(t.pid, unix.SIGKILL)
	for {
		if _, err := t.wait(); err != nil {
			return
		}
	}
}

// closeOwn closes the tracer's descriptors.
func (t *Tracee) closeOwn() {
	if t.channel != nil {
		_ = unix.Close(t.channel.ours)
		t.channel = nil
	}
	if t.mem != nil {
		_ = t.mem.Close()
	}
}

// waitTracees makes a wait see the calling thread's tracees, and no children.
const waitTracees = unix.WCLONE | unix.WNOTHREAD

// wait returns the next stop of the calling thread's one tracee. It does not
// name the tracee, because a thread that execs takes on its leader's ID.
func (t *Tracee) wait() (unix.WaitStatus, error) {
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, waitTracees, nil)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil || !status.Stopped():
			return status, ErrExited
		default:
			t.pid = pid
			return status, nil
		}
	}
}

func (t *Tracee) sigmask(request uintptr, mask *uint64) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(t.pid), unsafe.Sizeof(*mask), uintptr(unsafe.Pointer(mask)), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// failed describes the error, if any, of a ptrace request.
func (t *Tracee) failed(action string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.ESRCH):
		return ErrExited
	}
	return fmt.Errorf("%s in process %d: %w", action, t.pid, err)
}

func (t *Tracee) proc(name string) string { return proc.Path(t.pid, name) }

// event returns the PTRACE_EVENT of a stop, or 0 for a signal or a system call.
func event(status unix.WaitStatus) int { return int(status >> 16) }
