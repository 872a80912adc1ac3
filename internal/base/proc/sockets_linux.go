package proc

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Socket is a borrowed descriptor of another process's TCP socket.
type Socket struct {
	*unix.TCPInfo
	FD     int
	Cookie uint64 // names the socket until the next boot
	Inode  uint64 // names it without borrowing it
}

// Local returns the socket's own address.
func (s Socket) Local() netip.AddrPort { return endpoint(unix.Getsockname(s.FD)) }

// Remote returns its peer's.
func (s Socket) Remote() netip.AddrPort { return endpoint(unix.Getpeername(s.FD)) }

// endpoint returns an address that is not valid if the socket has no such end.
func endpoint(address unix.Sockaddr, _ error) netip.AddrPort {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), uint16(a.Port))
	}
	return netip.AddrPort{}
}

// EachSocket lends visit each TCP socket of a process. One that has exited has none.
// Unlike /proc/net/tcp, it costs nothing for the machine's other sockets.
//
// A socket that its owner closes while it is borrowed stays open, and in its epoll sets, until the visit ends.
func EachSocket(id ID, visit func(Socket)) error {
	return EachWantedSocket(id, func(uint64) bool { return true }, visit)
}

// EachWantedSocket is EachSocket for some inodes only.
func EachWantedSocket(id ID, wanted func(inode uint64) bool, visit func(Socket)) error {
	err := borrowAll(id, wanted, visit)
	if err == nil || !id.Alive() {
		return nil
	}
	return fmt.Errorf("borrow the sockets of process %d: %w", id.Pid, err)
}

func borrowAll(id ID, wanted func(inode uint64) bool, visit func(Socket)) error {
	pidfd, err := unix.PidfdOpen(id.Pid, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(pidfd) }()
	if !id.Alive() { // the pid was another process's
		return nil
	}
	if _, err := unix.PidfdGetfd(pidfd, -1, 0); !errors.Is(err, unix.EBADF) && !errors.Is(err, unix.ESRCH) { // a refusal shows even if none is wanted
		return err
	}
	dir := Path(id.Pid, "fd/")
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		// Closing a borrowed file would flush it, so borrow only sockets.
		target, _ := os.Readlink(dir + entry.Name())
		number, isSocket := strings.CutPrefix(target, "socket:[")
		inode, _ := strconv.ParseUint(strings.TrimSuffix(number, "]"), 10, 64)
		if !isSocket || !wanted(inode) {
			continue
		}
		theirs, _ := strconv.Atoi(entry.Name())
		fd, err := unix.PidfdGetfd(pidfd, theirs, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return err
		}
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			if cookie, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE); err == nil {
				visit(Socket{info, fd, cookie, inode})
			}
		}
		_ = unix.Close(fd)
	}
	return nil
}
