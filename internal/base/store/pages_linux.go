package store

import "golang.org/x/sys/unix"

func unmapPages(address uintptr, size int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_DONTNEED) // only advice
}

// addressSpace is how much of it the process may have.
func addressSpace() uint64 {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_AS, &limit) // then it is taken to have no limit
	return limit.Cur
}
