package main

import "unsafe"

// What the tests of known issues need.

type rawPointer = unsafe.Pointer

//go:noinline
func issue() (token string) {
	token = role + "-hunter2" // at issue
	return token
}
