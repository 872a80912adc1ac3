// Package dump copies frozen processes into a host's buffer, where they wait to be fetched.
// It takes all that a process has written if that fits, and otherwise the part that is nearest to the request.
// Once the process runs again, it leaves out the pages on which nothing lives.
package dump
