//go:build ignore

package runtime

import _ "unsafe"

// lullCycles counts the collections that have begun. It changes only while the world is stopped.
// Functions keep it as a pointer, so it starts far above any address that the runtime would look into.
//
//go:linkname lullCycles
var lullCycles uint64 = 1 << 62

// lullStacks marks the last stack of each size that a goroutine left. It is
// small, since a g of over 512 bytes is much slower to collect.
type lullStacks [LullStackSizes]uint16

func (left *lullStacks) note(s stack) {
	for i := range left {
		if s.hi-s.lo == LullSmallestStack<<i {
			left[i] = LullStackMark(uint64(s.lo))
		}
	}
}
