// Package right has a file and a function with the same names as its twin's.
package right

// Twin returns the package's name.
//
//go:noinline
func Twin() string {
	return "right" // @right
}
