package tracee

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// ErrLostProgram reports a half-patched process that could not be started afresh.
// Unlike after other errors it is still traced, and is fit only for Abort.
var ErrLostProgram = errors.New("the agent restarted, and the program could not be loaded again")

// Recover is Follow for a seized thread whose last tracer may have died in Follow
// or before Detach. It returns ErrWrongThread if there is nothing left to do.
func (t *Tracee) Recover(e Exec) error {
	t.sandbox = e.Sandbox
	inExec := t.regs.Orig_rax == unix.SYS_EXECVE || t.regs.Orig_rax == unix.SYS_EXECVEAT
	if t.signal == unix.SIGSTOP && (inExec || t.mask == allSignals) {
		t.signal = 0
	}
	switch {
	case t.attach() == nil && (inExec && t.regs.Rax == 0 || t.isUnfinished()):
		err := t.execAgain(e.Mask)
		if errors.Is(err, ErrNoExec) {
			return ErrLostProgram
		}
		return t.enter(e, err)
	case inExec: // it failed, or the program is not one that can be patched
		t.wake()
		return t.enter(e, errors.Join(ErrNoExec, t.setMask(e.Mask)))
	case t.mask == allSignals:
		t.wake()
	}
	return t.Follow(e)
}

// wake ends the stop that the last tracer's SIGSTOP caused, or is about to.
func (t *Tracee) wake() { t.owesContinue = errors.Is(unix.Kill(t.pid, unix.SIGCONT), unix.EPERM) }

// orContinue returns the signal to resume with: the given one, or else the SIGCONT that wake could not send.
func (t *Tracee) orContinue(signal unix.Signal) int {
	if signal == 0 && t.atSyscall && t.owesContinue {
		signal, t.owesContinue = unix.SIGCONT, false
	}
	return int(signal)
}

// execAgain replaces a program that has not yet run by a clean copy. The tracer's
// mappings and handler go with the old one, and so do its descriptors.
func (t *Tracee) execAgain(mask uint64) error {
	t.mask, t.stopQueued = mask, true // perhaps
	if err := t.secure(); err != nil {
		return err
	}
	t.wake()
	t.stopQueued = false
	const self = "/proc/self/exe\x00"
	line, err := proc.Read(t.pid, "cmdline")
	if err != nil {
		return ErrExited
	}
	args := bytes.SplitAfter(line, []byte{0})
	args = args[:len(args)-1]
	memory, err := t.MapAnonymous(0, len(line)+len(self)+(len(args)+1)*wordSize, unix.PROT_READ)
	if err != nil {
		return err
	}
	var image []byte
	at := memory + uint64(len(args)+1)*wordSize
	for _, arg := range args {
		image, at = binary.LittleEndian.AppendUint64(image, at), at+uint64(len(arg))
	}
	if _, err := t.WriteAt(slices.Concat(image, make([]byte, wordSize), line, []byte(self)), int64(memory)); err != nil {
		return err
	}
	environment, err := t.findEnvironment()
	if err != nil {
		return err
	}
	name, _ := t.Auxv(atExecFn)
	err = t.execve(mask, name, memory+t.interpreterArgs(name, args)*wordSize, environment)
	if errors.Is(err, ErrNoExec) { // the name is gone, or was a descriptor's
		err = t.execve(mask, at, memory, environment)
	}
	return err
}

// interpreterArgs counts the arguments that the kernel put before a script's name.
func (t *Tracee) interpreterArgs(name uint64, args [][]byte) uint64 {
	named, _ := os.Stat(t.pathAt(unix.AT_FDCWD, name))
	if running, _ := os.Stat(t.proc("exe")); os.SameFile(named, running) {
		return 0
	}
	return uint64(max(0, slices.IndexFunc(args, func(arg []byte) bool {
		found := make([]byte, len(arg))
		_, _ = t.ReadAt(found, int64(name)) // it ends the stack, so the read may be short
		return bytes.Equal(found, arg)
	})))
}

// findEnvironment returns the address of envp, which follows argc and argv on the first stack.
func (t *Tracee) findEnvironment() (uint64, error) {
	stat, err := proc.ReadStat(t.pid)
	if err != nil {
		return 0, fmt.Errorf("find the environment of process %d: %w", t.pid, err)
	}
	var count [wordSize]byte
	_, err = t.ReadAt(count[:], int64(stat.Stack))
	return stat.Stack + (binary.LittleEndian.Uint64(count[:])+2)*wordSize, err
}

func (t *Tracee) execve(mask, name, argv, envp uint64) error {
	if err := errors.Join(t.setMask(allSignals), t.aim(callAndPark, Placeholder, name, argv, envp)); err != nil {
		return err
	}
	if _, err := t.stepToEdge(); err != nil {
		return err
	}
	return t.exec(Exec{Number: unix.SYS_EXECVE, Mask: mask})
}
