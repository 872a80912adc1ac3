//nolint:unused // the assembly uses all of this
package family

import (
	"unsafe"

	"lull.example/lull/internal/inject/sandbox"
)

// A room is where a Go program's child waits for the agent.
//
// Go starts a command with a vfork, and the forking thread cannot be preempted until the exec. A child that
// waited there would stop the whole program at its next collection. So the child takes what it needs
// into memory of its own, and the parent goes on to read the pipe that tells of a failure, as after a fork.
//
// A process keeps its rooms in a list, and uses them again. Only the pages that are written take memory.
type room struct {
	next   uint64
	parent uint64 // the goroutine that is forking, or 0
	// failurePipe is the inode of the pipe on which the child reports a failed exec, or 0 if that is not known.
	failurePipe uint64
	child       uint32 // a futex, which the kernel clears when the child execs or exits
	// probe is a set of descriptors for select, and is empty between uses.
	probe [probedDescriptors / 8]byte
	_     [pageSize - 28]byte
	// frames is a copy of the child's, which go on growing into the space above this field.
	frames [framesBytes]byte
	// arguments has room for all that the kernel takes by default. A child with more stays where it is.
	arguments [2 << 20]byte
}

const (
	roomBytes   = unsafe.Sizeof(room{})
	framesBytes = 4 * pageSize

	// longestGap is after how many free descriptors in a row a search asks whether its table has ended.
	longestGap = 256
	// probedDescriptors is the kernel's default for the most that a process may have.
	probedDescriptors = 1 << 20

	sharingFork = sandbox.SharingFork
)

// Where a room's child is.
const (
	onParentsStack = 1 + iota
	inRoom
)
