package port

import (
	"context"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
)

// IsOwn reports whether the other end of a connection is an open socket of this user, on this machine.
func IsOwn(conn net.Conn) bool {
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

// awaitSilence reports whether the other machine stops answering before ctx ends. Keep-alive alone would
// miss that once something has been sent, and TCP_USER_TIMEOUT would also drop an editor that is slow to read.
func awaitSilence(ctx context.Context, conn net.Conn) (silent bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	for err == nil && !silent && ctx.Err() == nil {
		notify.Sleep(ctx, 250*time.Millisecond)
		err = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			silent = err == nil && (info.Retransmits > 0 || info.Probes > 1) && time.Duration(info.Last_ack_recv)*time.Millisecond > longestSilence
		})
	}
	return silent
}
