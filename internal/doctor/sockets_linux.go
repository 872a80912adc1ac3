package doctor

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

// Sockets lists the listening and connected TCP sockets of processes, given as a map from
// pid to group. Those that exit meanwhile are passed over. With an error, it has the others' sockets.
//
// An event loop in C may count on a close to take a socket out of its epoll set, which borrowing defeats. So the sockets
// of the processes in notGo are looked up in the kernel's table. That is too slow for all, and Go's poller does not count on it.
func Sockets(groups map[int]string, notGo ...int) (_ []hostapi.Socket, failure error) {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	tables := map[string]map[uint64]hostapi.Socket{} // by network
	sockets := map[uint64]hostapi.Socket{}           // by inode, since forks share them
	for pid, group := range groups {
		id, err := proc.Identify(pid)
		if err != nil {
			continue
		}
		namespace, _ := os.Readlink(proc.Path(pid, "ns/net")) // whatever fails this fails the listing too
		network := strings.TrimSpace(string(boot)) + namespace
		if !slices.Contains(notGo, pid) {
			failure = cmp.Or(failure, proc.EachSocket(id, func(s proc.Socket) {
				local, remote := s.Local(), s.Remote()
				if s.State == unix.BPF_TCP_LISTEN || s.State == unix.BPF_TCP_ESTABLISHED && remote.IsValid() {
					sockets[s.Inode] = hostapi.Socket{Group: group, Network: network, Local: local, Remote: remote, Traffic: &hostapi.Traffic{
						Sent: s.Bytes_sent, Acked: s.Bytes_acked, Received: s.Bytes_received,
					}}
				}
			}))
			continue
		}
		if len(tables[network]) == 0 { // or the last process ended just then
			tables[network] = readTCPTable(pid)
		}
		note := func(inode uint64) (borrow bool) {
			if s, found := tables[network][inode]; found {
				s.Group, s.Network = group, network
				sockets[inode] = s
			}
			return false
		}
		failure = cmp.Or(failure, proc.EachWantedSocket(id, note, nil))
	}
	return slices.Collect(maps.Values(sockets)), failure
}

// readTCPTable returns the ends of the listening and connected sockets in a process's network, by inode.
func readTCPTable(pid int) map[uint64]hostapi.Socket {
	const local, remote, state, inode = 1, 2, 3, 9
	const established, listening = "01", "0A"
	table := map[uint64]hostapi.Socket{}
	for _, name := range []string{"net/tcp", "net/tcp6"} {
		text, _ := os.ReadFile(proc.Path(pid, name)) // there may be no IPv6
		for line := range strings.Lines(string(text)) {
			fields := strings.Fields(line)
			if len(fields) <= inode || fields[state] != established && fields[state] != listening {
				continue
			}
			s := hostapi.Socket{Local: parseEnd(fields[local])}
			if fields[state] == established {
				s.Remote = parseEnd(fields[remote])
			}
			number, _ := strconv.ParseUint(fields[inode], 10, 64)
			table[number] = s
		}
	}
	return table
}

// parseEnd reads an address that is given as words in the machine's order, and a port, all in hexadecimal.
func parseEnd(text string) netip.AddrPort {
	words, port, _ := strings.Cut(text, ":")
	raw, _ := hex.DecodeString(words)
	for i := 0; i+4 <= len(raw); i += 4 {
		binary.NativeEndian.PutUint32(raw[i:], binary.BigEndian.Uint32(raw[i:]))
	}
	address, _ := netip.AddrFromSlice(raw)
	number, _ := strconv.ParseUint(port, 16, 16)
	return netip.AddrPortFrom(address.Unmap(), uint16(number))
}
