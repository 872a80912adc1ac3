package fence

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/vitals"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

// mostSpared bounds a host's part of the others' rules. The lowest ports are kept, and the rest are fenced.
const mostSpared = 64

// addresses returns those of the calling thread's network namespace at which another machine could reach it.
func addresses() (own []netip.Addr, _ error) {
	all, err := net.InterfaceAddrs()
	isDown := map[string]bool{} // kube-proxy may put every Service's address on such an interface
	interfaces, _ := net.Interfaces()
	for _, i := range slices.DeleteFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		theirs, _ := i.Addrs() // or else they are listed, and left out as other hosts' too
		for _, a := range theirs {
			isDown[a.String()] = true
		}
	}
	for _, a := range all {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil && prefix.Addr().IsGlobalUnicast() && !isDown[a.String()] {
			own = append(own, prefix.Addr())
		}
	}
	slices.SortFunc(own, netip.Addr.Compare)
	return slices.Compact(own), err
}

// listeners returns the ports at which other machines can reach this network namespace, by their names in /proc/PID/fd.
func listeners() map[string]hostapi.Port {
	all := map[string]hostapi.Port{}
	for name, local := range vitals.Listeners() {
		if !local.Addr().IsLoopback() {
			all[name] = hostapi.Port{Number: local.Port()}
		}
	}
	for _, file := range []string{"udp", "udp6"} {
		table, _ := os.ReadFile("/proc/self/net/" + file) // a port that is not listed is fenced
		for line := range strings.Lines(string(table)) {
			const local, state, inode, unconnected = 1, 3, 9, "07"
			if fields := strings.Fields(line); len(fields) > inode && fields[state] == unconnected {
				_, hex, _ := strings.Cut(fields[local], ":")
				port, _ := strconv.ParseUint(hex, 16, 16) // the kernel wrote it
				all["socket:["+fields[inode]+"]"] = hostapi.Port{Number: uint16(port), IsUDP: true}
			}
		}
	}
	return all
}

// A portCensus finds the ports on which programs outside the fleet listen.
type portCensus struct {
	seen     map[string]hostapi.Port
	served   map[hostapi.Port]bool
	services []int
	others   []hostapi.Port // the agent's own port comes first
}

// update reads a service's descriptors only if it is new, or if some listener has come or gone.
func (c *portCensus) update(services func() []int, agent uint16) error {
	before, pids := listeners(), services() // in this order, so that each listener's process is known
	known, served := c.services, c.served
	if c.services = pids; c.seen == nil || !maps.Equal(before, c.seen) {
		known, served = nil, map[hostapi.Port]bool{}
	}
	c.seen = nil // until this has succeeded
	for _, pid := range pids {
		if _, isKnown := slices.BinarySearch(known, pid); isKnown {
			continue
		}
		dir := proc.Path(pid, "fd/")
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
			return err
		}
		for _, entry := range entries {
			target, _ := os.Readlink(dir + entry.Name()) // or else it has been closed
			served[before[target]] = true
		}
	}
	var others []hostapi.Port
	for name, port := range listeners() { // one that has closed meanwhile may have been a service's
		if before[name] == port && !served[port] && port.Number != agent {
			others = append(others, port)
		}
	}
	slices.SortFunc(others, func(a, b hostapi.Port) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), strings.Compare(strconv.FormatBool(a.IsUDP), strconv.FormatBool(b.IsUDP)))
	})
	c.seen, c.served, c.others = before, served, append([]hostapi.Port{{Number: agent}, {Number: agent, IsUDP: true}}, slices.Compact(others)...)
	return nil
}
