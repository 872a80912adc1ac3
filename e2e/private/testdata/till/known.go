package main

import "unsafe"

// Odd code, which once misled private steps.

type rawPointer = unsafe.Pointer

//go:noinline
func issue() (token string) {
	token = role + "-hunter2" // at issue
	return token
}
