package record

import (
	"time"
	_ "unsafe" // for linkname

	"golang.org/x/sys/unix"
)

// These make their system calls in assembly, since lull gives every other way the fleet's clock.

//go:noescape
func realTime(now *unix.Timespec)

//go:noescape
func realSleep(length *unix.Timespec)

// Now returns real time, also under lull.
func Now() Time {
	var now unix.Timespec
	realTime(&now)
	return Time(now.Nano())
}

// Nap sleeps in real time, or until a signal comes. The thread keeps its place in Go's scheduler.
func Nap(length time.Duration) {
	spec := unix.NsecToTimespec(int64(length))
	realSleep(&spec)
}

//go:linkname nanotime runtime.nanotime
func nanotime() int64

// TimedNap is Nap, and returns how far the process's own clock moved. Go's scheduler cannot come
// between the two readings, so only the kernel can make it long.
//
//go:nosplit
func TimedNap(length *unix.Timespec) time.Duration {
	before := nanotime()
	realSleep(length)
	return time.Duration(nanotime() - before)
}
