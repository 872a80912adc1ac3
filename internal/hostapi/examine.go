package hostapi

import (
	"net/netip"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Examine makes an agent check its host.
var Examine = rpc.NewMethod[api.DiagnoseRequest, Examination]("agent/examine")

// An Examination is what one host can tell by itself.
type Examination struct {
	Findings []api.Finding `json:"findings"`
	Sockets  []Socket      `json:"sockets"`
}

// A Socket is one TCP socket in the fleet.
type Socket struct {
	Group   string         `json:"group"`   // empty for the agent's own
	Network string         `json:"network"` // names the machine and the network namespace
	Local   netip.AddrPort `json:"local"`
	Remote  netip.AddrPort `json:"remote,omitzero"`   // not valid for a listener
	Traffic *Traffic       `json:"traffic,omitempty"` // nil if it is not known
}

// Traffic counts a connection's bytes so far.
type Traffic struct {
	Sent     uint64 `json:"sent"` // with those sent again
	Acked    uint64 `json:"acked"`
	Received uint64 `json:"received"`
}
