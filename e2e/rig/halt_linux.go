package rig

import (
	"slices"
	"syscall"
	"testing"

	"lull.example/lull/internal/base/proc"
)

// Halt stops a process that nobody traces. The signal alone leaves its threads running until one of them has had a core to take it.
func Halt(t testing.TB, pid int) {
	t.Helper()
	Check(t, syscall.Kill(pid, syscall.SIGSTOP))
	Until(t, "every thread has stopped", func() bool {
		_ = syscall.Kill(pid, syscall.SIGSTOP) // the kernel drops one that a thread takes while another is in an exec
		threads, _ := proc.Threads(pid)        // one that has been killed meanwhile runs no more either
		return !slices.ContainsFunc(threads, func(tid int) bool {
			stat, err := proc.ReadStat(tid)
			return err == nil && stat.State != 'T' && !stat.Zombie()
		})
	})
}
