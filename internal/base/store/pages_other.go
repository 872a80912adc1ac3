//go:build !linux

package store

// No daemon runs here.
func unmapPages(uintptr, int64) {}
