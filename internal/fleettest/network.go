package fleettest

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"lull.example/lull/internal/base/endpoint"
)

// Conditions apply to all that a node sends and all that it receives. Between
// two nodes, the conditions of both add up.
type Conditions struct {
	Delay time.Duration // each way
	Loss  float64       // from 0 to 1. On TCP, a loss is a delay of one retransmission.
}

type direction struct{ from, to string }

// A Network carries traffic between nodes on loopback, through proxies that can
// spoil it. It is safe for concurrent use.
type Network struct {
	ctx   context.Context
	close context.CancelFunc

	mu         sync.Mutex
	addresses  map[string]netip.AddrPort // where each node really listens
	names      map[netip.AddrPort]string
	conditions map[string]Conditions
	cuts       map[direction]bool
	callsCut   map[string]bool
	random     *rand.Rand
}

// NewNetwork returns a perfect network with no nodes.
func NewNetwork() *Network {
	n := &Network{
		addresses: map[string]netip.AddrPort{}, names: map[netip.AddrPort]string{},
		conditions: map[string]Conditions{}, cuts: map[direction]bool{}, callsCut: map[string]bool{},
		random: rand.New(rand.NewPCG(1, 1)),
	}
	n.ctx, n.close = context.WithCancel(context.Background())
	return n
}

// Close closes every proxy and connection.
func (n *Network) Close() { n.close() }

// Add names the node that listens on address, and sends its datagrams from there.
func (n *Network) Add(name string, address netip.AddrPort) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addresses[name], n.names[address] = address, name
}

// Open returns a new address that leads to a node. Connections to it count as
// coming from caller. Datagrams are told apart by their source.
func (n *Network) Open(caller, node string) (string, error) {
	port, err := endpoint.Listen("127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, port.Close)
	n.mu.Lock()
	defer n.mu.Unlock()
	p := proxy{network: n, direction: direction{caller, node}, target: n.addresses[node]}
	go p.carryDatagrams(port.Datagrams)
	go p.carryConnections(port.Calls)
	return port.Address().String(), nil
}

// Set replaces a node's conditions.
func (n *Network) Set(node string, c Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions[node] = c
}

// Cut stops what one node sends to others, or to all if none is named.
func (n *Network) Cut(from string, to ...string) {
	n.eachPeer(from, to, func(peer string) { n.cuts[direction{from, peer}] = true })
}

// Isolate cuts both ways between a node and others, or all if none is named.
func (n *Network) Isolate(node string, from ...string) {
	n.eachPeer(node, from, func(peer string) {
		n.cuts[direction{node, peer}], n.cuts[direction{peer, node}] = true, true
	})
}

// CutCalls stops a node's connections in both directions, and leaves its datagrams alone.
func (n *Network) CutCalls(node string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.callsCut[node] = true
}

func (n *Network) cutsCalls(d direction) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return d.from != d.to && (n.callsCut[d.from] || n.callsCut[d.to])
}

func (n *Network) eachPeer(node string, peers []string, do func(peer string)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, peer := range peers {
		do(peer)
	}
	for peer := range n.addresses {
		if len(peers) == 0 && peer != node {
			do(peer)
		}
	}
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
	clear(n.callsCut)
}

// Reset ends every cut and removes all conditions.
func (n *Network) Reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
	clear(n.callsCut)
	clear(n.conditions)
}

// fate draws what happens to one packet.
func (n *Network) fate(d direction) (delay time.Duration, lost, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if d.from == d.to {
		return 0, false, false
	}
	from, to := n.conditions[d.from], n.conditions[d.to]
	return from.Delay + to.Delay, n.random.Float64() >= (1-from.Loss)*(1-to.Loss), n.cuts[d]
}

func (n *Network) nameOf(address netip.AddrPort) (string, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	name, ok := n.names[address]
	return name, ok
}
