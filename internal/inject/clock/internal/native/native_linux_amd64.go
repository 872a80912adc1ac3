// Package native lets tests call the clock stub directly, and give it a real
// clock that they control.
package native

import "unsafe"

// Call calls the System V function at addr with an integer and a pointer.
//
//go:noescape
func Call(addr uint64, first int64, second unsafe.Pointer) int64

// FakeClock returns the address of a clock_gettime that adds Step to Real and
// reports that. Only one goroutine may use it.
func FakeClock() uint64

// The state of FakeClock, in nanoseconds.
var Real, Step int64
