package freeze

import (
	"errors"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/sandbox"
)

// A signalStop holds a process that may not be traced, with SIGSTOP. Its parent can see that.
//
// The kernel is told to send SIGCONT when either end of a pipe closes. So the
// process goes on whether we thaw it or die.
type signalStop struct{ pipe []int }

func newSignalStop(pid int) (*signalStop, error) {
	if stat, err := proc.ReadStat(pid); err != nil || stat.State == 'T' { // someone else's stop is not ours to end
		return &signalStop{}, err
	}
	if sandbox.Count(pid) > sandbox.Count(unix.Getpid()) { // a filter of its own might kill it for restart_syscall
		return nil, unix.EPERM
	}
	s := &signalStop{pipe: make([]int, 2)}
	err := unix.Pipe2(s.pipe, unix.O_CLOEXEC)
	if err != nil {
		return nil, err
	}
	for _, fd := range s.pipe {
		for _, setting := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(unix.SIGCONT)}, {unix.F_SETFL, unix.O_ASYNC}} {
			_, failed := unix.FcntlInt(uintptr(fd), setting[0], setting[1])
			err = errors.Join(err, failed)
		}
	}
	if err == nil && !maySignalOnClose(pid) {
		err = unix.EPERM
	}
	if err == nil {
		err = unix.Kill(pid, unix.SIGSTOP)
	}
	if err != nil {
		s.end()
		return nil, err
	}
	return s, nil
}

// maySignalOnClose follows the kernel's rule for a descriptor's signals, in which CAP_KILL has no part.
func maySignalOnClose(pid int) bool {
	const real, saved = 0, 2
	theirs, err := proc.Status(pid, "Uid")
	ours, _ := proc.Status(unix.Getpid(), "Uid")
	return unix.Geteuid() == 0 || err == nil && ours != nil && (theirs[real] == ours[real] || theirs[saved] == ours[real])
}

func (s *signalStop) end() {
	for _, fd := range s.pipe {
		_ = unix.Close(fd)
	}
}
