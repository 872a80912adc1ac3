package tcptimer

import (
	"maps"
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
	Cramped(member proc.ID, full []Full)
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
func (g *Guard) warnOfCramped(cramped map[proc.ID][]Full) {
	if g.stood == 0 { // a service whose clock is only slow still reads
		return
	}
	now := g.Clock.Real()
	for id, full := range cramped {
		var ends []proc.Ends
		for _, connection := range full {
			ends = append(ends, connection.Ends)
		}
		if len(g.warned.lacking(slices.Clone(ends), now)) > 0 {
			g.warned.add(ends, now)
			g.Peers.Cramped(id, full) // all together, so that one open sender cannot vouch for two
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

// isShut reports whether a receiver keeps its peer from sending what it may have left. Before Linux 6.2, the window reads as zero.
func isShut(receiver *unix.TCPInfo) bool {
	hasAll := slices.Contains([]uint8{unix.BPF_TCP_CLOSE_WAIT, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK, unix.BPF_TCP_CLOSE}, receiver.State)
	return !hasAll && receiver.Rcv_wnd < receiver.Advmss
}
