// Package timerfd keeps a pause out of the timerfds that the kernel counts. The C library's hook leaves
// one to the kernel when the process that armed it exits or execs, as a daemon's parent does.
package timerfd
