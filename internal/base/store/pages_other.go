//go:build !linux

package store

import "math"

// No daemon runs here.
func unmapPages(uintptr, int64) {}

func addressSpace() uint64 { return math.MaxUint64 }
