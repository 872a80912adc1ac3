//go:build ignore

package runtime

import (
	"internal/runtime/sys"
	_ "unsafe"
)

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

// lullMarkFrame returns its caller's LullFrameMark.
//
//go:linkname lullMarkFrame
//go:nosplit
//go:noinline
func lullMarkFrame() uint64 {
	gp := getg()
	return LullFrameMark(gp.goid, uint64(gp.stack.hi-sys.GetCallerSP()))
}

// lullKeptSites has the sites whose functions' frames the collector keeps.
// The agent writes it, and a zero PC ends it. An entry may be torn for a moment, which at worst keeps the wrong frames.
var lullKeptSites [LullKeptSites]LullKeptSite

// lullKeepsFrame reports whether the collector should take each word of a frame for a pointer that is in use, as it does if the frame was preempted.
func lullKeepsFrame(frame *stkframe) bool {
	for i := range lullKeptSites {
		pc := uintptr(lullKeptSites[i].PC)
		if pc == 0 {
			break
		}
		if frame.fn.valid() && pc >= frame.fn.entry() && findfunc(pc)._func == frame.fn._func {
			return true
		}
	}
	return false
}
