package doctor

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// maxGroupsNamed keeps a finding to a line or two.
const maxGroupsNamed = 5

// A place is an address, made unique across machines if it is a local one.
type place struct {
	network string
	netip.AddrPort
}

func placeOf(network string, address netip.AddrPort) place {
	if !address.Addr().IsLoopback() {
		network = ""
	}
	return place{network, address}
}

// A fleetNet knows every socket in the fleet.
type fleetNet struct {
	connections map[[2]netip.AddrPort]bool
	listeners   map[place]bool
	wildcards   map[string][]uint16     // ports that are open on every address, by network
	networks    map[netip.Addr][]string // that have an address
}

func mapNet(sockets []hostapi.Socket) fleetNet {
	n := fleetNet{map[[2]netip.AddrPort]bool{}, map[place]bool{}, map[string][]uint16{}, map[netip.Addr][]string{}}
	for _, s := range sockets {
		switch addr := s.Local.Addr(); {
		case s.Remote.IsValid():
			n.connections[[2]netip.AddrPort{s.Local, s.Remote}] = true
			if !slices.Contains(n.networks[addr], s.Network) {
				n.networks[addr] = append(n.networks[addr], s.Network)
			}
		case addr.IsUnspecified():
			n.wildcards[s.Network] = append(n.wildcards[s.Network], s.Local.Port())
		default:
			n.listeners[placeOf(s.Network, s.Local)] = true
		}
	}
	return n
}

// serves reports whether a member listens at an address, as seen from a network.
func (n fleetNet) serves(network string, address netip.AddrPort) bool {
	networks := n.networks[address.Addr()]
	if address.Addr().IsLoopback() {
		networks = []string{network}
	}
	return n.listeners[placeOf(network, address)] ||
		slices.ContainsFunc(networks, func(network string) bool { return slices.Contains(n.wildcards[network], address.Port()) })
}

// Outside picks, from all the fleet's sockets, the connections whose other end is
// not among them. Both ends of one whose two addresses are translated are picked too: see Lasting.
func Outside(sockets []hostapi.Socket) []Crossing {
	n := mapNet(sockets)
	var crossings []Crossing
	for _, s := range sockets {
		if s.Group != "" && s.Remote.IsValid() && !n.connections[[2]netip.AddrPort{s.Remote, s.Local}] && !n.serves(s.Network, s.Remote) {
			crossings = append(crossings, Crossing{Socket: s, Inbound: n.serves(s.Network, s.Local)})
		}
	}
	return withoutForwarded(crossings)
}

// withoutForwarded drops the pairs of crossings that are the two ends of one connection whose destination was translated,
// as by a Kubernetes Service or for a sidecar. The client then names another server, but the server still names the client.
func withoutForwarded(crossings []Crossing) []Crossing {
	clients, accepted := map[place]int{}, map[place]int{}
	for _, c := range crossings {
		if c.Inbound {
			accepted[placeOf(c.Network, c.Remote)]++
		} else {
			clients[placeOf(c.Network, c.Local)]++
		}
	}
	return slices.DeleteFunc(crossings, func(c Crossing) bool {
		if c.Inbound {
			return clients[placeOf(c.Network, c.Remote)] > 0
		}
		client := placeOf(c.Network, c.Local)
		return accepted[client] >= clients[client] // one port may lead to several servers
	})
}

// A Crossing is a connection between a member and something outside the fleet.
type Crossing struct {
	hostapi.Socket
	Inbound bool
	// Unknown says that another crossing may be its other end.
	Unknown bool
}

// Lasting returns the crossings that two looks at the fleet have both found, the second having begun after the first had ended.
//
// If both of a connection's addresses are translated, as when a pod reaches itself through a Service, neither end names the other.
// So a crossing is Unknown unless its counts of bytes tell it from every crossing in the other direction.
func Lasting(first, second []Crossing) (lasting []Crossing) {
	identity := func(c Crossing) Crossing {
		c.Traffic = nil
		return c
	}
	before := map[Crossing]*hostapi.Traffic{}
	for _, c := range first {
		before[identity(c)] = c.Traffic
	}
	histories := map[bool][]history{} // by Inbound
	for _, c := range second {
		if earlier, found := before[identity(c)]; found {
			lasting, histories[c.Inbound] = append(lasting, c), append(histories[c.Inbound], history{earlier, c.Traffic})
		}
	}
	for i, c := range lasting {
		own := history{before[identity(c)], c.Traffic}
		lasting[i].Unknown = slices.ContainsFunc(histories[!c.Inbound], func(other history) bool { return own.mayFeed(other) && other.mayFeed(own) })
	}
	return lasting
}

// A history is a socket's traffic at two looks.
type history struct{ before, after *hostapi.Traffic }

// mayFeed reports whether a receiver may have had its bytes from this sender. A client counts its SYN as acknowledged.
func (sender history) mayFeed(receiver history) bool {
	if slices.Contains([]*hostapi.Traffic{sender.before, sender.after, receiver.before, receiver.after}, nil) {
		return true
	}
	return receiver.before.Received <= sender.after.Sent && sender.before.Acked <= receiver.after.Received+1
}

// Peers describes crossings, with one finding for each outside peer.
func Peers(crossings []Crossing) []api.Finding {
	if len(crossings) == 0 {
		return []api.Finding{Findingf(api.Fine, CheckPeers, "no open TCP connection leaves the fleet")}
	}
	groups, isOutside := map[string][]string{}, map[string]bool{}
	for _, c := range crossings {
		peer := "the server at " + c.Remote.String()
		if c.Inbound {
			peer = "a client at " + c.Remote.Addr().String()
		}
		groups[peer], isOutside[peer] = append(groups[peer], c.Group), isOutside[peer] || !c.Unknown
	}
	var findings []api.Finding
	for _, peer := range slices.Sorted(maps.Keys(groups)) {
		names := slices.Compact(slices.Sorted(slices.Values(groups[peer])))
		if extra := len(names) - maxGroupsNamed; extra > 0 {
			names = append(names[:maxGroupsNamed], fmt.Sprintf("%d more groups", extra))
		}
		format := "%s is outside the fleet and will notice a pause (connected to %s); start it with `lull run`, or raise its timeouts"
		if !isOutside[peer] {
			format = "it is unknown whether %s is in the fleet (connected to %s): it may be a member behind translated addresses; if not, a pause will show there"
		}
		findings = append(findings, Findingf(api.Warning, CheckPeers, format, peer, strings.Join(names, ", ")))
	}
	return findings
}
