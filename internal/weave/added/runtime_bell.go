//go:build ignore

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"
)

// lullRing wakes the agent, which waits on a futex that both map.
func lullRing(bell *uint32) {
	const wakeShared, everyone = 1, 1<<31 - 1
	atomic.Xadd(bell, 1)
	futex(unsafe.Pointer(bell), wakeShared, everyone, nil, nil, 0)
}
