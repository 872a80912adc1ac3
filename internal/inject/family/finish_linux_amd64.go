package family

import (
	"bytes"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/x86"
)

// A FinishFrame is at the stack pointer of a thread that is sent to the Finisher.
type FinishFrame struct {
	Done                    uint64 // what the call had transferred
	DI, SI, DX, R10, IP, SP uint64 // as they were after it
}

// Finisher is the address of a system call in every member that does the rest of an
// interrupted one. The code after it adds up the two results, and puts back the FinishFrame.
var Finisher = hookAddress + offsetOf(linked.finish)

// HasFinisher reports whether a process has that code.
func HasFinisher(pid int) bool {
	want := x86.Between(linked.finish, linked.execute)
	found := make([]byte, len(want))
	return proc.Peek(pid, Finisher, found) == nil && bytes.Equal(found, want)
}
