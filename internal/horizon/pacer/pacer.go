// Package pacer runs the state machines of package horizon on UDP sockets.
//
// Datagrams are sealed with the fleet's key, and always go to a peer's
// advertised address, never back to their source. The protocol itself ignores
// repeats, so a replayed datagram changes nothing.
package pacer

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"time"

	"lull.example/lull/internal/horizon"
)

// These come from the protocol, so that the daemons need only this package.
type (
	HostID   = horizon.HostID
	Status   = horizon.Status
	HostStop = horizon.HostStop
	Phase    = horizon.Phase
	Pace     = horizon.Pace
)

// The paces and phases.
const (
	Normal = horizon.Normal
	Step   = horizon.Step

	Recovering = horizon.Recovering
	Free       = horizon.Free
	Engaging   = horizon.Engaging
	Engaged    = horizon.Engaged
	Paused     = horizon.Paused
	Lifting    = horizon.Lifting
)

// A Key seals a fleet's datagrams.
type Key = [32]byte

// A Roster gives each host's advertised address.
type Roster = map[HostID]netip.AddrPort

func wall() int64 { return time.Now().UnixNano() }

// unique returns a random number that is not zero.
func unique() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:]) | 1
}
