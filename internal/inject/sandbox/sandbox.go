// Package sandbox keeps lull's system calls within a process's seccomp filters.
//
// A filter may kill a process for a call that the program itself would never make.
// So each member carries the set of calls that its filters forbid, and whatever lull
// puts in or injects looks there first. No filter is ever changed or suspended.
package sandbox

// Calls is a set of system calls: a bit for each number.
type Calls [callCount / 8]byte

const callCount = 512

// SharingFork is no call's number. It stands for a clone with which a child shares its parent's memory, and that is no vfork.
const SharingFork = callCount - 1

// SnapshotFork likewise stands for all the calls that make and keep a snapshot's fork, besides a thread's.
const SnapshotFork = SharingFork - 1

// Has reports whether a call is in the set.
func (c Calls) Has(number uintptr) bool { return c[number/8]&(1<<(number%8)) != 0 }

func (c *Calls) add(number uintptr) { c[number/8] |= 1 << (number % 8) }

// A State is what is known of a process's filters. A fork or an exec keeps it, as it does them.
type State struct {
	// Forbidden has the calls that some filter does not plainly allow, as lull makes them.
	Forbidden Calls
	// Filters counts those that have been judged.
	Filters uint64
}
