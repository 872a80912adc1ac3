package tcptimer

import (
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// warningGap is how often a connection that stays full is reported. Its sender may close in a step.
const warningGap = 2 * time.Second

// warnOfCramped reports the peers of connections that are full although the guard has done what it can.
func (g *Guard) warnOfCramped(peers map[proc.ID][]netip.AddrPort) {
	now := g.Clock.Real()
	maps.DeleteFunc(g.warned, func(_ netip.AddrPort, at int64) bool { return g.stood == 0 || now-at > int64(warningGap) })
	if g.stood == 0 { // a service whose clock is only slow still reads
		return
	}
	for id, all := range peers {
		fresh := slices.DeleteFunc(all, func(peer netip.AddrPort) bool { return g.warned[peer] != 0 })
		for _, peer := range fresh {
			g.warned[peer] = now
		}
		if len(fresh) > 0 {
			g.Cramped(id, fresh)
		}
	}
}

// HasClosedSender reports whether one of some addresses is that of a socket which has been closed with data unsent.
// The kernel gives up on such a socket in real time. It looks in the networks of some processes.
func HasClosedSender(processes []proc.ID, addresses []netip.AddrPort) (found bool, err error) {
	const closing = 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_CLOSING | 1<<unix.BPF_TCP_LAST_ACK
	networks := map[string]proc.ID{}
	for _, id := range processes {
		if network, err := os.Readlink(proc.Path(id.Pid, "ns/net")); err == nil {
			networks[network] = id
		}
	}
	for _, id := range networks {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			err = errors.Join(err, eachNameless(id, family, closing, 0, func(s nameless) {
				hasData := s.unsent > 1 // the FIN counts as a byte
				found = found || hasData && slices.Contains(addresses, s.local)
			}))
		}
	}
	return found, err
}
