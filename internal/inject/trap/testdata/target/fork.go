package main

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

//go:linkname beforeFork syscall.runtime_BeforeFork
func beforeFork()

//go:linkname afterFork syscall.runtime_AfterFork
func afterFork()

// forkAsLibrariesDo makes a child that exits at once, with signals blocked meanwhile.
//
//go:noinline
func forkAsLibrariesDo() {
	beforeFork()
	pid, _, _ := syscall.RawSyscall(syscall.SYS_FORK, 0, 0, 0)
	if pid == 0 {
		exit()
	}
	afterFork()
}

//go:noinline
//go:nosplit
func exit() { _, _, _ = syscall.RawSyscall(syscall.SYS_EXIT_GROUP, 0, 0, 0) }

// forkAndWork returns how a child ends that goes on in Go.
func forkAndWork() (status syscall.WaitStatus) {
	pid, _, _ := syscall.RawSyscall(syscall.SYS_FORK, 0, 0, 0)
	if pid == 0 {
		work(0)
		exit()
	}
	_, _ = syscall.Wait4(int(pid), &status, 0, nil)
	return status
}
