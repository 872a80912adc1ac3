package hostapi

import (
	"net/netip"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// SetFences replaces the fences that a host keeps. It returns once its kernel has them.
var SetFences = rpc.NewMethod[[]Fence, api.None]("agent/set-fences")

// MaxFences is the most that a fleet keeps. Past it, the oldest one falls.
const MaxFences = 1000

// A Fence keeps the traffic of an unreachable host's services out of the fleet.
type Fence struct {
	// Addresses are the machine's own, which its services share with its other programs.
	Addresses []netip.Addr `json:"addresses,omitempty"`
	// Spared are the ports at those addresses on which programs outside the fleet listen, lull's own daemons among them.
	Spared []Port `json:"spared,omitempty"`
	// Pods are addresses that only its services have.
	Pods []netip.Addr `json:"pods,omitempty"`
}

// A Port is one of TCP or of UDP.
type Port struct {
	Number uint16 `json:"number"`
	IsUDP  bool   `json:"udp,omitempty"`
}

// A Footprint is what the other hosts need in order to fence a host.
type Footprint struct {
	Fence Fence `json:"fence,omitzero"`
	// Problem says why the host can neither be fenced nor fence another. Fence is then empty.
	Problem string `json:"problem,omitempty"`
}
