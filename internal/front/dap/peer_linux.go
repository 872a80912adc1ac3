package dap

import (
	"net"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// isOwn reports whether the other end of a connection is an open socket of this user, on this machine.
func isOwn(conn net.Conn) bool {
	uid, found := peerUser(conn)
	return found && uid == os.Geteuid()
}

// peerUser takes a list that cannot be read as empty.
//
//nolint:staticcheck // netlink is faster, but needs a kernel module, and this runs once for each editor
func peerUser(conn net.Conn) (uid int, found bool) {
	here, hereOK := conn.LocalAddr().(*net.TCPAddr)
	there, thereOK := conn.RemoteAddr().(*net.TCPAddr)
	proc, err := procfs.NewDefaultFS()
	if !hereOK || !thereOK || err != nil {
		return 0, false
	}
	// The kernel's list can skip a socket while others come and go.
	for range 3 {
		v4, _ := proc.NetTCP()
		v6, _ := proc.NetTCP6()
		for _, s := range slices.Concat(v4, v6) {
			// A socket that was closed has no inode, and is listed as root's.
			if s.Inode != 0 && s.LocalAddr.Equal(there.IP) && int(s.LocalPort) == there.Port && s.RemAddr.Equal(here.IP) && int(s.RemPort) == here.Port {
				return int(s.UID), true
			}
		}
	}
	return 0, false
}
