// Package dump copies frozen processes into a host's buffer, where they wait to be fetched.
// It takes all that a process has written if that fits, and otherwise what its roots reach.
package dump
