package doctor

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

// Sockets lists the listening and connected TCP sockets of processes, given as a map from
// pid to group. Those that exit meanwhile are passed over. With an error, it has the others' sockets.
func Sockets(groups map[int]string) (_ []hostapi.Socket, failure error) {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	sockets := map[uint64]hostapi.Socket{} // by cookie, since forks share them
	for pid, group := range groups {
		id, err := proc.Identify(pid)
		if err != nil {
			continue
		}
		namespace, _ := os.Readlink(proc.Path(pid, "ns/net")) // whatever fails this fails the listing too
		network := strings.TrimSpace(string(boot)) + namespace
		failure = cmp.Or(failure, proc.EachSocket(id, func(s proc.Socket) {
			local, remote := s.Local(), s.Remote()
			if s.State == unix.BPF_TCP_LISTEN || s.State == unix.BPF_TCP_ESTABLISHED && remote.IsValid() {
				sockets[s.Cookie] = hostapi.Socket{Group: group, Network: network, Local: local, Remote: remote}
			}
		}))
	}
	return slices.Collect(maps.Values(sockets)), failure
}
