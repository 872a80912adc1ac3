package fence

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/hostapi"
)

const (
	// tablePrefix begins the name of each agent's table.
	tablePrefix = "lull-"
	// elementsInAMessage keeps a message under netlink's 64 KiB.
	elementsInAMessage = 500
	// batchBytes is room for all of a table's messages, which the kernel takes in one write, and for its answers.
	batchBytes = 32 << 20
)

// A ruleset is the content of one table.
type ruleset struct {
	fences []hostapi.Fence
	spared []hostapi.Port // this namespace's own
	// forwards says that the namespace routes for pods. Only there does a packet to a Kubernetes Service show the pod that it goes to.
	forwards bool
}

// A family says where a packet's addresses are.
type family struct {
	name                      string
	protocol                  byte
	address                   nftables.SetDatatype
	source, destination, size uint32
}

var families = []family{
	{"ip4", unix.NFPROTO_IPV4, nftables.TypeIPAddr, 12, 16, 4},
	{"ip6", unix.NFPROTO_IPV6, nftables.TypeIP6Addr, 8, 24, 16},
}

// Where a packet's ports are.
const sourcePort, destinationPort = 0, 2

// connect reaches the filter of a network namespace. Nil is the agent's own.
func connect(network *os.File) *nftables.Conn {
	conn, _ := nftables.New(nftables.WithSockOptions(func(c *netlink.Conn) error { // only a lasting one can fail
		return cmp.Or(c.SetWriteBuffer(batchBytes), c.SetReadBuffer(batchBytes), c.SetOption(netlink.CapAcknowledge, true))
	}))
	if network != nil {
		conn.NetNS = int(network.Fd())
	}
	return conn
}

// setIDs guards the library's counter of sets, which all connections share.
var setIDs sync.Mutex

// install replaces a table in one transaction. With no fences, it removes the table.
func install(network *os.File, name string, r ruleset) error {
	b := builder{conn: connect(network), table: &nftables.Table{Name: name, Family: nftables.TableFamilyINet}}
	b.conn.AddTable(b.table) // so that there is one to delete
	b.conn.DelTable(b.table)
	if len(r.fences) > 0 {
		b.conn.AddTable(b.table)
		b.addRules(r)
	}
	if b.err != nil {
		return b.err
	}
	return b.conn.Flush()
}

// tables lists the names of the agents' tables in a namespace. It changes nothing.
func tables(network *os.File) (names []string, _ error) {
	all, err := connect(network).ListTablesOfFamily(nftables.TableFamilyINet)
	for _, table := range all {
		if strings.HasPrefix(table.Name, tablePrefix) {
			names = append(names, table.Name)
		}
	}
	return names, err
}

// RemoveAll removes every agent's rules from the caller's network namespace, and says how many tables there were.
func RemoveAll() (count int, _ error) {
	names, err := tables(nil)
	for _, name := range names {
		err = errors.Join(err, install(nil, name, ruleset{}))
	}
	return len(names), err
}

// A builder queues one table's messages.
type builder struct {
	conn  *nftables.Conn
	table *nftables.Table
	err   error
}

func (b *builder) addRules(r ruleset) {
	var own [][]byte
	for _, port := range r.spared {
		own = append(own, portKey(port))
	}
	ownPorts := b.set("own_ports", own, nftables.TypeInetProto, nftables.TypeInetService)
	input, output := b.chain("input", nftables.ChainHookInput), b.chain("output", nftables.ChainHookOutput)
	var forward *nftables.Chain
	if r.forwards {
		forward = b.chain("forward", nftables.ChainHookForward)
	}
	for _, f := range families {
		addresses, ports := keys(r.fences, f)
		sets := familySets{f, b.set("fenced_"+f.name, addresses, f.address), b.set("spared_"+f.name, ports, f.address, nftables.TypeInetProto, nftables.TypeInetService)}
		b.fence(input, sets, true, ownPorts)
		b.fence(output, sets, false, ownPorts)
		if r.forwards {
			b.fence(forward, sets, true, nil)
			b.fence(forward, sets, false, nil)
		}
	}
}

type familySets struct {
	family
	fenced, spared *nftables.Set
}

// keys returns the elements of a family's two sets.
func keys(fences []hostapi.Fence, f family) (addresses, spared [][]byte) {
	isOfFamily := func(address netip.Addr) bool { return uint32(address.BitLen()) == 8*f.size }
	for _, fence := range fences {
		for i, address := range slices.Concat(fence.Addresses, fence.Pods) {
			if !isOfFamily(address) {
				continue
			}
			if addresses = append(addresses, address.AsSlice()); i < len(fence.Addresses) {
				for _, port := range fence.Spared {
					spared = append(spared, append(address.AsSlice(), portKey(port)...))
				}
			}
		}
	}
	return addresses, spared
}

// portKey gives the protocol and the port a register of four bytes each.
func portKey(port hostapi.Port) []byte {
	key := []byte{unix.IPPROTO_TCP, 0, 0, 0, 0, 0, 0, 0}
	if port.IsUDP {
		key[0] = unix.IPPROTO_UDP
	}
	binary.BigEndian.PutUint16(key[4:], port.Number)
	return key
}

func (b *builder) chain(name string, hook *nftables.ChainHook) *nftables.Chain {
	return b.conn.AddChain(&nftables.Chain{Name: name, Table: b.table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter})
}

func (b *builder) set(name string, keys [][]byte, parts ...nftables.SetDatatype) *nftables.Set {
	set := &nftables.Set{Name: name, Table: b.table, KeyType: parts[0]}
	if len(parts) > 1 {
		set.KeyType = nftables.MustConcatSetType(parts...)
	}
	setIDs.Lock()
	b.err = cmp.Or(b.err, b.conn.AddSet(set, nil))
	setIDs.Unlock()
	for some := range slices.Chunk(keys, elementsInAMessage) {
		elements := make([]nftables.SetElement, len(some))
		for i, key := range some {
			elements[i].Key = key
		}
		b.err = cmp.Or(b.err, b.conn.SetAddElements(set, elements))
	}
	return set
}

// fence adds the rules for packets that come from fenced addresses, or else for those that go to them. In nft's words, for the first:
//
//	ip saddr @fenced meta l4proto tcp ip saddr . meta l4proto . th sport != @spared meta l4proto . th dport != @own drop
//
// Other protocols than these three carry tunnels, and the signs by which a host shows that it is back.
func (b *builder) fence(chain *nftables.Chain, f familySets, isInbound bool, own *nftables.Set) {
	address, theirPort, ownPort := f.source, uint32(sourcePort), uint32(destinationPort)
	if !isInbound {
		address, theirPort, ownPort = f.destination, ownPort, theirPort
	}
	const first = unix.NFT_REG32_00
	notIn := func(set *nftables.Set, protocolRegister, port uint32) []expr.Any {
		return []expr.Any{
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: protocolRegister},
			&expr.Payload{DestRegister: protocolRegister + 1, Base: expr.PayloadBaseTransportHeader, Offset: port, Len: 2},
			&expr.Lookup{SourceRegister: first, SetName: set.Name, SetID: set.ID, Invert: true},
		}
	}
	loadAddress := &expr.Payload{DestRegister: first, Base: expr.PayloadBaseNetworkHeader, Offset: address, Len: f.size}
	for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_SCTP} {
		rule := append([]expr.Any{
			&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: first},
			&expr.Cmp{Register: first, Data: []byte{f.protocol}},
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: first},
			&expr.Cmp{Register: first, Data: []byte{protocol}},
			loadAddress,
			&expr.Lookup{SourceRegister: first, SetName: f.fenced.Name, SetID: f.fenced.ID},
			loadAddress,
		}, notIn(f.spared, first+f.size/4, theirPort)...)
		if own != nil {
			rule = append(rule, notIn(own, first, ownPort)...)
		}
		b.conn.AddRule(&nftables.Rule{Table: b.table, Chain: chain, Exprs: append(rule, &expr.Verdict{Kind: expr.VerdictDrop})})
	}
}
