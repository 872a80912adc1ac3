package tcptimer

import (
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// askingGap is how often the guard asks about the peer of a connection that stays full. In a pause, a step or a kill can close that peer.
const askingGap = time.Second

// Peers tell a guard about the other ends of its members' full connections, which may be on other hosts.
type Peers interface {
	// Open returns those of some connections whose other ends a member has open.
	Open([]proc.Ends) []proc.Ends
	// Cramped is told of a paused member's connections that are full, and cannot be grown. It must not wait.
	// If such a connection's peer has closed, only the end of the pause saves its data.
	Cramped(member proc.ID, full []proc.Ends)
}

// recent has the real time at which something was last said of each connection.
type recent map[proc.Ends]int64

// lacking returns those of some connections of which nothing has been said within askingGap.
func (r recent) lacking(connections []proc.Ends, now int64) []proc.Ends {
	maps.DeleteFunc(r, func(_ proc.Ends, at int64) bool { return now-at > int64(askingGap) })
	return slices.DeleteFunc(connections, r.has)
}

func (r recent) has(connection proc.Ends) bool { return r[connection] != 0 }

func (r recent) add(connections []proc.Ends, now int64) {
	for _, connection := range connections {
		r[connection] = now
	}
}

// findOpenPeers brings g.open up to date for some full connections.
func (g *Guard) findOpenPeers(full []proc.Ends) {
	now := g.Clock.Real()
	if unknown := g.open.lacking(full, now); len(unknown) > 0 {
		g.open.add(g.Peers.Open(unknown), now)
	}
}

// warnOfCramped reports the connections that are full although the guard has done what it can.
func (g *Guard) warnOfCramped(cramped map[proc.ID][]proc.Ends) {
	if g.stood == 0 { // a service whose clock is only slow still reads
		return
	}
	now := g.Clock.Real()
	for id, full := range cramped {
		if fresh := g.warned.lacking(full, now); len(fresh) > 0 {
			g.warned.add(fresh, now)
			g.Peers.Cramped(id, fresh)
		}
	}
}

// OpenPeers returns those of some connections whose other ends one of some processes has open.
func OpenPeers(processes []proc.ID, connections []proc.Ends) (open []proc.Ends) {
	for _, id := range processes {
		_ = proc.EachSocket(id, func(s socket) { // a peer that cannot be seen may have closed
			if theirs := (proc.Ends{Local: s.Remote(), Remote: s.Local()}); slices.Contains(connections, theirs) {
				open = append(open, theirs)
			}
		})
	}
	return open
}

// HasClosedPeer reports whether the other end of one of some connections has been closed with data unsent.
// The kernel gives up on such a socket in real time. It looks in the networks of some processes.
// A connection with no local address stands for any from its remote one.
func HasClosedPeer(processes []proc.ID, connections []proc.Ends) (found bool, err error) {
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
				found = found || hasData && slices.ContainsFunc(connections, func(c proc.Ends) bool {
					return c.Remote == s.local && (c.Local == s.remote || !c.Local.IsValid())
				})
			}))
		}
	}
	return found, err
}
