package target

import (
	"errors"
	"io"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
)

// Errors from a Process.
var (
	// ErrExited says that the process has exited, or runs another program now.
	ErrExited = trap.ErrExited
	// ErrNotCaptured says that a copy of a process lacks some memory.
	ErrNotCaptured = image.ErrNotCaptured
	// ErrUnmapped says that the process has no memory at an address.
	ErrUnmapped = image.ErrUnmapped
	// ErrNotAsked says that a process's host could not be asked for a source file, which it may well have.
	ErrNotAsked = errors.New("the process's host could not be asked")
	// ErrRunning says that the process is not frozen, or has run since the reading began.
	ErrRunning = errors.New("the goroutine is running: pause the fleet to read it")
)

// Unmapped returns the error for an address with no memory.
func Unmapped(addr uint64) error { return image.Unmapped(addr) }

// A Process is one run of one program, at one moment: frozen on some host, or copied.
// All its addresses are the process's own.
type Process interface {
	Identity() Identity
	// ReadAt reads all that is asked for, or fails. Code and constants are never
	// asked for, since the build has them. Reads are small and many, so it must be cheap.
	io.ReaderAt
	// Prefetch says that some memory is about to be read.
	Prefetch([]Range)
	// Thread returns the thread of a hit, or trap.ErrNotParked.
	Thread(trap.Hit) (Thread, error)
	// Parked returns the threads that are at breakpoints.
	Parked() []Thread
	// Frozen returns every thread, as the kernel stopped it.
	Frozen() ([]Frozen, error)
	// Original is trap.Process.Original.
	Original(pc, sp uint64) (uint64, uint64)
	// Source returns the text of a source file, if the process's host has it.
	Source(SourceQuery) (string, error)
}

// An Identity says which run of which build a process is.
type Identity struct {
	Incarnation uint64  `json:"incarnation"`
	Build       BuildID `json:"build"`
	// Entry is the address of the program's entry point, which tells where it was loaded.
	Entry uint64 `json:"entry"`
	// Plugins has the bias of each plugin in the build.
	Plugins []uint64 `json:"plugins,omitempty"`
	// Clock, unless it is zero, is the moment at which it is seen.
	Clock image.Clock `json:"clock,omitzero"`
}

// A Range is some of a process's memory.
type Range struct {
	_    struct{} `cbor:",toarray"`
	Addr uint64
	Size uint64
}

// A Thread is one that has hit a breakpoint.
type Thread struct {
	Hit       trap.Hit       `json:"hit"`
	Registers trap.Registers `json:"registers"`
	// Depth counts the inlined calls that begin at the breakpoint, and that its user did not ask to stop in.
	Depth int `json:"depth,omitempty"`
	// Line, if not zero, is the breakpoint's, which has no code. The thread is at the branch that leads into it.
	Line int `json:"line,omitempty"`
}

// A Frozen thread is wherever the pause found it.
type Frozen struct {
	Registers trap.Registers `json:"registers"`
	// InKernel means that only the PC and the stack pointer are known.
	InKernel bool `json:"in_kernel,omitempty"`
	// Unseen stands for any number of threads that were not stopped, and has no registers.
	Unseen bool `json:",omitempty"`
}
