package vitals

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

const (
	// mostPorts is how many are kept for each process.
	mostPorts = 4
	// Most processes listen soon after they start. So one is read again when its age has doubled, and later if it has a port.
	settledGap, longestGap = 5 * time.Second, time.Minute
)

// Ports remembers where processes listen. It is not safe for concurrent use.
type Ports struct {
	Address netip.Addr // only listeners that take connections to this count
	known   map[uint64]listening
}

type listening struct {
	ports       []uint16
	found, next time.Time
}

// Update takes the living processes' pids by incarnation. It returns the ports of those
// that have any, and whether it found a change of processes or read any again.
func (p *Ports) Update(pids map[uint64]int, now time.Time) (ports map[uint64][]uint16, looked bool) {
	listeners := sync.OnceValue(func() map[string]uint16 { return listenersAt(p.Address) })
	known, ports := make(map[uint64]listening, len(pids)), map[uint64][]uint16{}
	for incarnation, pid := range pids {
		l, ok := p.known[incarnation]
		if !ok {
			l.found = now
		}
		if !now.Before(l.next) {
			gap := now.Sub(l.found)
			if l.ports, looked = portsOf(pid, listeners()), true; len(l.ports) > 0 {
				gap = max(4*gap, settledGap)
			}
			l.next = now.Add(min(gap, longestGap))
		}
		if known[incarnation] = l; len(l.ports) > 0 {
			ports[incarnation] = l.ports
		}
	}
	looked, p.known = looked || len(known) != len(p.known), known
	return ports, looked
}

// portsOf borrows no socket, since a borrowed listener would keep its port after its owner closed it.
func portsOf(pid int, listeners map[string]uint16) (ports []uint16) {
	dir := proc.Path(pid, "fd/")
	entries, _ := os.ReadDir(dir) // one that cannot be read has no known port
	for _, entry := range entries {
		if target, _ := os.Readlink(dir + entry.Name()); listeners[target] != 0 {
			ports = append(ports, listeners[target])
		}
	}
	slices.Sort(ports)
	ports = slices.Compact(ports)
	return ports[:min(len(ports), mostPorts)]
}

// listenersAt returns the ports of this network namespace's listeners, by their names in /proc/PID/fd.
func listenersAt(address netip.Addr) map[string]uint16 {
	listeners := map[string]uint16{}
	eachListener(func(name string, local netip.AddrPort, attributes []byte) {
		takesFamily := local.Addr().Is4() == address.Is4() || address.Is4() && !isV6Only(attributes)
		if local.Addr() == address || local.Addr().IsUnspecified() && takesFamily {
			listeners[name] = local.Port()
		}
	})
	return listeners
}

// Listeners returns all of this network namespace's TCP listeners, by their names in /proc/PID/fd.
func Listeners() map[string]netip.AddrPort {
	listeners := map[string]netip.AddrPort{}
	eachListener(func(name string, local netip.AddrPort, _ []byte) { listeners[name] = local })
	return listeners
}

func eachListener(visit func(name string, local netip.AddrPort, attributes []byte)) {
	const port, source, inode, size = 4, 8, 68, 72 // in a struct inet_diag_msg
	for family, length := range map[byte]int{unix.AF_INET: 4, unix.AF_INET6: 16} {
		for _, m := range askForListeners(family) {
			if len(m.Data) < size {
				continue
			}
			local, _ := netip.AddrFromSlice(m.Data[source:][:length])
			name := fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(m.Data[inode:]))
			visit(name, netip.AddrPortFrom(local.Unmap(), binary.BigEndian.Uint16(m.Data[port:])), m.Data[size:])
		}
	}
}

// isV6Only reads the attributes of a struct inet_diag_msg.
func isV6Only(attributes []byte) bool {
	const skV6Only = 11 // INET_DIAG_SKV6ONLY
	for len(attributes) > unix.SizeofRtAttr {
		length, kind := int(binary.NativeEndian.Uint16(attributes)), binary.NativeEndian.Uint16(attributes[2:])
		if kind == skV6Only {
			return attributes[unix.SizeofRtAttr] != 0
		}
		attributes = attributes[min(len(attributes), max(unix.SizeofRtAttr, (length+3)&^3)):]
	}
	return true // so nothing rests on it
}

// askForListeners uses sock_diag, since reading /proc/net/tcp walks the machine's whole table of connections.
// After a failure some ports are not known, and their host is not taken for gone.
func askForListeners(family byte) (all []syscall.NetlinkMessage) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(fd) }()
	type request struct { // a struct inet_diag_req_v2, after its header
		unix.NlMsghdr
		Family, Protocol, _, _ byte
		States                 uint32
		_                      [48]byte
	}
	header := unix.NlMsghdr{Len: uint32(binary.Size(request{})), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	asked, _ := binary.Append(nil, binary.NativeEndian, request{NlMsghdr: header, Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << unix.BPF_TCP_LISTEN}) // its size is fixed
	if _, err := unix.Write(fd, asked); err != nil {
		return nil
	}
	for {
		reply := make([]byte, 32<<10)
		n, err := unix.Read(fd, reply)
		if err != nil {
			return all
		}
		messages, err := syscall.ParseNetlinkMessage(reply[:n])
		for _, m := range messages {
			if m.Header.Type != unix.SOCK_DIAG_BY_FAMILY { // the end, or an error
				return all
			}
			all = append(all, m)
		}
		if err != nil {
			return all
		}
	}
}
