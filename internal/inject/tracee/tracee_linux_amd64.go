package tracee

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/sandbox"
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
// exceptions are Pid, ReadAt and OpenExecutable.
//
// If its tracer dies before Detach, the process parks: it never runs half-patched.
type Tracee struct {
	pid        int
	mem        *os.File
	regs       unix.PtraceRegs // what the program resumes with
	mask       uint64          // the program's own blocked signals
	trapAction sigaction       // and its own action for SIGTRAP
	auxv       []byte
	sandbox    sandbox.State
	sandboxAt  uint64 // the process's own copy, or 0
	channel    *channel
	parking    uint64             // address of parkingCode
	displaced  [parkingBytes]byte // what was there
	mappings   []Mapping          // since it last ran, or nil
	spare      []Mapping          // unused ends of the pages of code that we mapped
	signal     unix.Signal        // the one that it is stopped on its way to take
	stopQueued bool               // a SIGSTOP of ours is pending
	stopSent   bool               // another SIGSTOP arrived, and is owed to the program
	// A tracer with no CAP_KILL can signal another user's process only as it resumes it from a system call's stop.
	atSyscall, owesContinue bool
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
	if err == nil { // nobody would recover it
		err = t.failed("set ptrace options", unix.PtraceSetOptions(t.pid, baseOptions|unix.PTRACE_O_EXITKILL))
	}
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
func (t *Tracee) open() error {
	if err := errors.Join(unix.PtraceGetRegs(t.pid, &t.regs), t.sigmask(unix.PTRACE_GETSIGMASK, &t.mask)); err != nil {
		return t.failed("save state", err)
	}
	t.regs.Orig_rax = noSyscall // so that Recover can tell that it has been seen to
	if err := t.attach(); err != nil {
		return err
	}
	if err := t.secure(); err != nil {
		_, _ = t.WriteAt(t.displaced[:], int64(t.parking))
		return errors.Join(err, t.resumeWith(t.mask)) // or it would park for good
	}
	return nil
}

// attach opens the memory of the program that the process now has.
func (t *Tracee) attach() (err error) {
	if t.regs.Cs != userCS64 {
		return ErrNotAMD64
	}
	t.closeOwn()
	t.mappings, t.spare = nil, nil
	if t.mem, err = os.OpenFile(t.proc("mem"), os.O_RDWR, 0); err != nil {
		return err
	}
	if err := t.readAuxv(); err != nil {
		return err
	}
	vdso, _ := t.Auxv(AtSysinfoEhdr)
	return t.findParking(vdso)
}

// resumeWith gives the thread t.regs and a signal mask. The registers come last,
// as they are what frees it to run.
func (t *Tracee) resumeWith(mask uint64) error {
	if err := t.setMask(mask); err != nil {
		return err
	}
	return t.failed("set registers", unix.PtraceSetRegs(t.pid, &t.regs))
}

func (t *Tracee) setMask(mask uint64) error {
	return t.failed("set the signal mask", t.sigmask(unix.PTRACE_SETSIGMASK, &mask))
}

// Pid returns the process's ID in the tracer's PID namespace.
func (t *Tracee) Pid() int { return t.pid }

// Sandbox returns what is known of the process's seccomp filters.
func (t *Tracee) Sandbox() sandbox.State { return t.sandbox }

// KeepSandboxAt gives the process its own copy of that, in zeroed and writable memory.
func (t *Tracee) KeepSandboxAt(addr uint64) error {
	if t.sandboxAt = addr; t.sandbox == (sandbox.State{}) {
		return nil
	}
	return binary.Write(io.NewOffsetWriter(t, int64(addr)), binary.LittleEndian, t.sandbox)
}

// Forbidden returns the address of the process's sandbox.Calls, which a stub must
// look at before each call of its own. It is 0 outside a family.
func (t *Tracee) Forbidden() uint64 { return t.sandboxAt }

// Registers returns the registers that the program will resume with. Changes
// made through the pointer take effect.
func (t *Tracee) Registers() *unix.PtraceRegs { return &t.regs }

// OpenExecutable opens the program's file, even if it has been deleted or is in
// another mount namespace. For a script, that is the interpreter.
func (t *Tracee) OpenExecutable() (*os.File, error) { return os.Open(t.proc("exe")) }

// Detach lets the program run. If it cannot, the process is killed.
func (t *Tracee) Detach() error {
	err := t.commit()
	if err == nil && t.stopSent {
		_ = unix.Kill(t.pid, unix.SIGSTOP) // if it has died, so does the detach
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

// Kill ends the process and hands it back to its parent.
func (t *Tracee) Kill() {
	t.closeOwn()
	// Once its exit has been collected, the pid may be another process's.
	var info unix.Siginfo
	if unix.Waitid(unix.P_PID, t.pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|waitTracees, nil) != nil {
		return
	}
	_ = unix.Kill(t.pid, unix.SIGKILL) // which another user's process takes only from CAP_KILL
	for {
		_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_KILL, uintptr(t.pid), 0, 0, 0, 0)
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
//
// The stop is left unconsumed, so that the kernel delivers its signal if we die.
func (t *Tracee) wait() (unix.WaitStatus, error) {
	for {
		child, err := proc.Wait(0, unix.WNOWAIT|waitTracees)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return 0, ErrExited
		case !child.Trapped():
			_, _ = proc.Wait(int(child.Pid), waitTracees)
			return 0, ErrExited
		}
		const stopped = 0x7f
		status := unix.WaitStatus(child.Status<<8 | stopped)
		t.pid, t.signal = int(child.Pid), status.StopSignal()
		t.atSyscall = t.signal == syscallStop
		if event(status) == unix.PTRACE_EVENT_EXEC { // until it is consumed, a renumbered thread takes no requests
			_, _ = proc.Wait(t.pid, unix.WNOHANG|waitTracees)
		}
		if event(status) != 0 || t.signal == syscallStop {
			t.signal = 0
		} else if t.signal == unix.SIGSTOP && t.stopQueued {
			t.signal, t.stopQueued = 0, false
		}
		return status, nil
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
