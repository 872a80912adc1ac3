//go:build ignore

package runtime

import _ "unsafe"

// lullCycles counts the collections that have begun. It changes only while the world is stopped.
//
//go:linkname lullCycles
var lullCycles uint32

// lullStacks has the start of the last stack of each size that a goroutine left: 2 KiB, 4 KiB and so on.
type lullStacks [6]uintptr

func (left *lullStacks) note(s stack) {
	for i := range left {
		if s.hi-s.lo == 2048<<i {
			left[i] = s.lo
		}
	}
}
