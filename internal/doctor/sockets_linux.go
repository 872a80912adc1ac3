package doctor

import (
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/proc"
)

// Sockets lists the listening and connected TCP sockets of processes, given as
// a map from pid to group. Those that exit meanwhile are passed over.
func Sockets(groups map[int]string) []hostapi.Socket {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	owners := map[uint64]string{} // by inode
	networks := map[string]int{}  // a process in each namespace
	for pid, group := range groups {
		p, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		targets, _ := p.FileDescriptorTargets()
		for _, target := range targets {
			if inode, ok := strings.CutPrefix(target, "socket:["); ok {
				number, _ := strconv.ParseUint(strings.TrimSuffix(inode, "]"), 10, 64)
				owners[number] = group
			}
		}
		if namespace, err := os.Readlink(proc.Path(pid, "ns/net")); err == nil {
			networks[strings.TrimSpace(string(boot))+namespace] = pid
		}
	}
	var sockets []hostapi.Socket
	for network, pid := range networks {
		fs, err := procfs.NewFS(proc.Path(pid, ""))
		if err != nil {
			continue
		}
		v4, _ := fs.NetTCP()  //nolint:staticcheck // netlink would see only our own namespace
		v6, _ := fs.NetTCP6() //nolint:staticcheck // netlink would see only our own namespace
		for _, line := range append(v4, v6...) {
			group, owned := owners[line.Inode]
			if !owned || line.St != unix.BPF_TCP_LISTEN && line.St != unix.BPF_TCP_ESTABLISHED {
				continue
			}
			s := hostapi.Socket{Group: group, Network: network, Local: endpoint(line.LocalAddr, line.LocalPort)}
			if line.St == unix.BPF_TCP_ESTABLISHED {
				s.Remote = endpoint(line.RemAddr, line.RemPort)
			}
			sockets = append(sockets, s)
		}
	}
	return sockets
}

func endpoint(ip net.IP, port uint64) netip.AddrPort {
	addr, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(addr.Unmap(), uint16(port))
}
