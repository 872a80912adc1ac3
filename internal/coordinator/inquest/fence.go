package inquest

import (
	"fmt"
	"net/netip"
	"slices"

	"lull.example/lull/internal/hostapi"
)

// MostFenced is how many hosts may be fenced for one fault. More are a split network, whose other side may be just as alive.
const MostFenced = 3

// A Host is what the decision to fence needs to know of each on the roster.
type Host struct {
	Name      string             `json:"name"`
	Address   netip.Addr         `json:"address,omitzero"` // its agent's
	Network   string             `json:"network"`          // its boot and its network namespace
	Groups    []string           `json:"groups,omitempty"`
	Footprint *hostapi.Footprint `json:"footprint,omitempty"` // nil if it is not known
}

// RefuseFence says why some hosts that nobody can reach must not be fenced by the others, or nothing if they may.
// Recent counts the hosts that were fenced just before, and so may have been lost with them.
func RefuseFence(lost, others []Host, recent int) string {
	switch together := len(lost) + recent; {
	case together > MostFenced:
		return fmt.Sprintf("%d hosts were lost together, and lull fences at most %d", together, MostFenced)
	case len(others) < leastWitnesses || len(others) <= together:
		return "too few hosts are left to tell it from a split network"
	}
	networks := map[string]string{}
	for _, h := range slices.Concat(lost, others) {
		if refusal := RefuseHost(h); refusal != "" {
			return refusal
		} else if networks[h.Network] != "" {
			return "hosts " + networks[h.Network] + " and " + h.Name + " share a network namespace"
		}
		networks[h.Network] = h.Name
	}
	for _, h := range lost {
		for _, group := range h.Groups {
			if !slices.ContainsFunc(others, func(other Host) bool { return slices.Contains(other.Groups, group) }) {
				return "host " + h.Name + " has the last members of a group"
			}
		}
	}
	return ""
}

// RefuseHost says why a host can neither be fenced nor fence another, or nothing if it can.
func RefuseHost(h Host) string {
	switch {
	case h.Footprint == nil:
		return "host " + h.Name + " has not said where its services are"
	case h.Footprint.Problem != "":
		return "host " + h.Name + " takes no part in fences: " + h.Footprint.Problem
	case !slices.Contains(h.Footprint.Fence.Addresses, h.Address):
		return "host " + h.Name + " is behind a translated address"
	}
	return ""
}

// Without returns a fence that leaves out the addresses of other hosts. Many machines have the same one for a bridge, and a lost machine's are given out again.
func Without(fence hostapi.Fence, taken map[netip.Addr]bool) hostapi.Fence {
	isTaken := func(address netip.Addr) bool { return taken[address] }
	fence.Addresses, fence.Pods = slices.DeleteFunc(slices.Clone(fence.Addresses), isTaken), slices.DeleteFunc(slices.Clone(fence.Pods), isTaken)
	return fence
}
