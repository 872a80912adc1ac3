// Package interp calls a Go program's own functions on a private copy of its memory, by
// interpreting their x86-64 code. Nothing runs in the process, and nothing is written to it.
//
// The copy knows of each byte whether it has it, so a call on a partial image gives the
// right result or fails with the image's error. A call runs on a goroutine, an M and a P
// that are made up for it, so it does not matter what the process's own were doing.
//
// A Copy instead goes on with the process's own goroutines, from where one of them was stopped. It is what a private step runs.
//
//	program, globals, reach   what is known of an executable; shared by all goroutines
//	machine, refusal   a call, and why one gives no result
//	memory             the copy
//	hooks, routines, race   the few functions of the runtime that are not interpreted
//	copy, copymemory   a Copy, and what can be read of it
//	outline, ahead     a Copy on a host, which learns what a checkpoint must hold
//	scheduler, outside, wake   the runtime and the kernel that a Copy has
//	decode, common, quick, blocks   its code, ready to run
//	cpu, integer, float, vector, aes   the processor
package interp
