//go:build ignore

package runtime

// lullRing has no agent to wake on this system.
func lullRing(*uint32) {}
