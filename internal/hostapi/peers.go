package hostapi

import (
	"hash/fnv"
	"net/netip"
	"strconv"

	"lull.example/lull/internal/base/rpc"
)

// A member starts with the fleet's breakpoints and clock. Its agent asks the coordinator for what it lacks, or else other agents.
var (
	// CatchUp, to the coordinator, returns the breakpoints unless they have some Stamp.
	CatchUp = rpc.NewMethod[uint64, *Registry[Intent]]("host/catch-up")
	// Ask is from one agent to another.
	Ask = rpc.NewMethod[Question, Word]("peer/ask")
	// TellTime, likewise, is kept short, since its round trip is the answer's error.
	TellTime = rpc.NewMethod[struct{}, Time]("peer/time")
)

// A Question says who asks.
type Question struct {
	Fleet   string         `json:"fleet"`
	ID      int            `json:"id"`
	Address netip.AddrPort `json:"address"`       // as the roster has it
	Boot    Boot           `json:"boot,omitzero"` // the present one, if the roster has another
	Stamp   uint64         `json:"stamp"`
	Era     int64          `json:"era,omitempty"` // as in a Commit
	// Hurried says that a command waits for the answer, so a stalled coordinator must not delay it.
	Hurried bool `json:"hurried,omitempty"`
}

// A Word is what one host knows.
type Word struct {
	// Intents is nil if they have the question's stamp, or are of an earlier era, whose changes a restore may have undone.
	Intents *Registry[Intent] `json:"intents,omitempty"`
	// Current says that the coordinator has just confirmed them.
	Current bool `json:"current,omitempty"`
	// Dropped says that the host which asks has left the roster, so the fleet may pause without it.
	Dropped bool `json:"dropped,omitempty"`
	// HasClock says that the host's clock is the fleet's.
	HasClock bool `json:"has_clock,omitempty"`
}

// A Time is a reading of a host's clock.
type Time struct {
	Fleet int64 `json:"fleet"`
	// Repaid is how far the wall clock is ahead of that.
	Repaid int64 `json:"repaid,omitempty"`
	// Steady says that it is the fleet's, and will run at full rate until a coordinator says otherwise.
	Steady bool `json:"steady,omitempty"`
}

// Stamp differs for any two versions of a fleet's breakpoints that Merge tells apart.
func Stamp(intents Registry[Intent]) uint64 {
	stamp := uint64(intents.LastID)
	for id, intent := range intents.ByID {
		hash := fnv.New64a()
		hash.Write(strconv.AppendInt(append(strconv.AppendInt(nil, int64(id), 10), ' '), intent.Revision, 10))
		stamp += hash.Sum64()
	}
	return stamp
}
