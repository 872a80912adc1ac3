// Package inspect reads stacks and variables out of Go processes that have no
// debugger attached.
//
// Delve's pkg/proc does the DWARF, the unwinding and the expressions. This
// package is its backend, and differs from Delve's own in three ways. Symbols
// and Delve's target are shared by all processes of one build, so a process
// costs one file descriptor. A goroutine is found by its address, never by a
// scan. And the process may be running: what is read counts only if the
// goroutine stayed where it was.
//
// Open a Process from a Cache. All exported methods are safe for concurrent use;
// those that use the symbols of one build take turns.
package inspect
