// Package left has a file and a function with the same names as its twin's.
package left

// Twin returns the package's name.
//
//go:noinline
func Twin() string {
	return "left" // @left
}
