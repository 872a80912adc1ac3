package tcptimer

import (
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// mayNotice reports whether a member could close a socket while it is borrowed, and count on that to take it out of an epoll set.
func (g *Guard) mayNotice(member proc.ID) bool {
	_, held := g.Clock.Now()
	return !held && g.IsGo != nil && !g.IsGo(member)
}

// borrowable says which of each member's sockets a survey borrows. If the member may notice, those are
// only the ones on which some limit may press, as far as the kernel's list of sockets can tell.
func (g *Guard) borrowable(members []proc.ID) func(proc.ID) func(inode uint64) bool {
	wary := slices.DeleteFunc(slices.Clone(members), func(id proc.ID) bool { return !g.mayNotice(id) })
	busy := map[uint64]bool{}
	err := eachInNetworks(wary, ^uint32(1<<unix.BPF_TCP_TIME_WAIT), func(s listed) {
		busy[s.inode] = s.used > 0 || s.info.Unacked > 0 || s.info.Notsent_bytes > 0 || s.info.State == unix.BPF_TCP_SYN_SENT
	})
	return func(id proc.ID) func(uint64) bool {
		if err != nil || !slices.Contains(wary, id) { // a stray event is better than a lost connection
			return anySocket
		}
		return func(inode uint64) bool { return busy[inode] }
	}
}
