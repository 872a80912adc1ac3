// Package libcwait makes a C library's waits and timers count fleet time.
//
// The clock stub tells a program the time, but the kernel still measures
// timeouts in real time. Go's runtime looks at the clock again after each wait.
// Programs on libc trust the kernel, so a pause would cut their waits short,
// and an absolute deadline would mean the wrong moment for ever after.
//
// Install detours libc's system calls to a hook in the process. The hook repeats
// a wait until fleet time reaches its deadline. It keeps timers itself, with a
// thread that exists only while one is armed. It needs no agent. It also corrects
// the calls that tell the time with no vDSO, and notices new seccomp filters.
package libcwait
