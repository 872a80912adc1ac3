// Package horizon is the protocol that keeps a fleet's clocks together across
// stops, resumes and failures. docs/protocol.md explains it.
//
// A broadcast stop is safe only if every host hears it in time. Here no clock
// may pass the slowest one plus a tolerance, so a host that hears nothing stops
// by itself. And each grant describes the clock's whole future, in such a way
// that any mix of grants is safe if no message ever arrives again.
//
// Coordinator and Host are state machines. They do no I/O, start no goroutine
// and are not safe for concurrent use. Package pacer runs them on sockets, and
// package sim runs the same code on a simulated network.
//
// All times are nanoseconds. Times in messages are on the coordinator's real
// clock, unless they are fleet times or say otherwise.
package horizon

import "time"

// A HostID names a host. Hosts count from 1.
type HostID uint16

// CoordinatorID is the coordinator's address.
const CoordinatorID HostID = 0

// DefaultTolerance suits a fleet whose tightest timeout is a 50 ms lease.
const DefaultTolerance = 15 * time.Millisecond

// A Network carries messages. It may delay, lose, repeat and reorder them.
type Network interface {
	// Send must not block, keep m, or call back into the sender.
	Send(to HostID, m *Message)
}

const (
	microsecond = int64(time.Microsecond)
	millisecond = int64(time.Millisecond)
	second      = int64(time.Second)

	// never is far in the future, with room for arithmetic.
	never = int64(1) << 62
)

func abs(n int64) int64 { return max(n, -n) }
