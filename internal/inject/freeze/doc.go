// Package freeze stops processes for the length of a pause, unseen.
//
// Every thread is held in a ptrace stop. Unlike SIGSTOP, that tells no parent or
// shell, cannot be undone by a stray SIGCONT, and gives access to registers. If
// the tracer dies, the kernel lets every thread go, with its signals intact. So an
// agent's tracer is a process of its own, which keeps a pause until the next agent comes.
//
// Only a process that may not be traced gets a SIGSTOP, which also ends with the tracer.
//
// The caller must not be waiting for a process as its parent while it is frozen:
// such a wait takes the ptrace stops.
package freeze
