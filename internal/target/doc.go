// Package target is a process as a reader reaches it: bytes, registers and files,
// with no debug information. An agent serves it, and a reader makes sense of it.
package target
