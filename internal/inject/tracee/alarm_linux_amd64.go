package tracee

import "golang.org/x/sys/unix"

// Alarm returns the process's ITIMER_REAL, which outlives an exec.
func (t *Tracee) Alarm() (alarm unix.Itimerval, err error) {
	err = t.syscallWith(&alarm, unix.SYS_GETITIMER, uint64(unix.ItimerReal), t.scratch())
	return alarm, err
}

// SetAlarm replaces it.
func (t *Tracee) SetAlarm(alarm unix.Itimerval) error {
	return t.syscallWith(&alarm, unix.SYS_SETITIMER, uint64(unix.ItimerReal), t.scratch(), 0)
}
