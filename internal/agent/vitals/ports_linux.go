package vitals

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/base/proc"
)

const (
	// mostPorts is how many are kept for each process.
	mostPorts = 4
	// A process is read again after half its age, since most listen soon after they start.
	longestGap = time.Minute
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
			l.ports, l.next, looked = portsOf(pid, listeners()), now.Add(min(now.Sub(l.found)/2, longestGap)), true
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
	const localField, stateField, inodeField, listenState = 1, 3, 9, "0A"
	listeners := map[string]uint16{}
	for _, table := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		file, err := os.Open(table)
		if err != nil {
			continue
		}
		lines := bufio.NewScanner(file)
		for lines.Scan(); lines.Scan(); {
			fields := strings.Fields(lines.Text())
			if len(fields) <= inodeField || fields[stateField] != listenState {
				break // listeners come first, and the rest may be very long
			}
			if local := parseAddress(fields[localField]); local.Addr() == address || local.Addr().IsUnspecified() && (address.Is4() || local.Addr().Is6()) {
				listeners["socket:["+fields[inodeField]+"]"] = local.Port()
			}
		}
		_ = file.Close()
	}
	return listeners
}

// parseAddress reads the kernel's form, in which each word of the address is in the machine's byte order.
func parseAddress(text string) netip.AddrPort {
	host, port, _ := strings.Cut(text, ":")
	raw, _ := hex.DecodeString(host)
	for word := raw; len(word) >= 4; word = word[4:] {
		binary.NativeEndian.PutUint32(word, binary.BigEndian.Uint32(word))
	}
	address, _ := netip.AddrFromSlice(raw)
	number, _ := strconv.ParseUint(port, 16, 16)
	return netip.AddrPortFrom(address.Unmap(), uint16(number))
}
