package model

import (
	"runtime"
	"weak"
)

// SetCount is inlined, and its store can come after the next line has begun.
func (i *Item) SetCount(n int) {
	i.Count = n
}

// Watch ends the program if the readings are not in Go's own memory.
//
//go:noinline
func Watch(readings []int16) {
	runtime.AddCleanup(&readings[0], runtime.KeepAlive, any(0))
	UseBool(weak.Make(&readings[0]).Value() == &readings[0])
}

// Bump changes its operand, so a stop that comes after it is seen to be late.
//
//go:noinline
func Bump(i *Item) int {
	i.Count++
	return i.Count
}
