// Package proc names and observes processes that are not the caller's children.
//
// Services outlive agents, so an agent must recognise a process from a record on
// disk and learn of its exit without being its parent.
package proc

import "errors"

// ErrGone reports a process that has exited.
var ErrGone = errors.New("the process has exited")

// An ID names one process until the machine reboots, even if its pid is used
// again. An exec does not change it.
type ID struct {
	Pid   int    `json:"pid"`
	Start uint64 `json:"start"` // clock ticks from boot to the fork
}

// A User is whoever a process runs as.
type User struct {
	UID    uint32
	Groups []uint32
}
