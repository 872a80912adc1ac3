// Package futex waits on, and wakes, words of memory that the agent shares with
// the stubs in services.
package futex
