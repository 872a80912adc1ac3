//go:build ignore

package runtime

// The runtime gives a goroutine a stack that others have used. A breakpoint for some requests searches a handler's stack for
// other requests' contexts, and would find those that were left there. So stacks are cleared while one is set, and as a followed request begins.

import "unsafe"

// lullClearStack clears the part of this goroutine's stack that is not in use.
func lullClearStack() {
	gp := getg()
	systemstack(func() { memclrNoHeapPointers(unsafe.Pointer(gp.stack.lo), gp.sched.sp-gp.stack.lo) })
}

// lullClearNewStack comes before a goroutine starts, or is moved to another stack.
func lullClearNewStack(next stack) {
	if lullCore.Wanted&LullWantsClearStacks != 0 {
		memclrNoHeapPointers(unsafe.Pointer(next.lo), next.hi-next.lo)
	}
}
