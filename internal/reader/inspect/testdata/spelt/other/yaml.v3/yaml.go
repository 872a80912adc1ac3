// Package yaml has a namesake.
package yaml

// Marshal has one too.
//
//go:noinline
func Marshal() int { return 2 }
