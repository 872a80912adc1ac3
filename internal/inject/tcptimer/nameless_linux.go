package tcptimer

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// A nameless socket has no descriptor: it has been closed, or has yet to be accepted.
type nameless struct {
	local, remote netip.AddrPort
	cookie        uint64
	used, size    uint32 // of its receive buffer
	unsent        uint32 // bytes that its peer has yet to acknowledge
}

// These are the structs of linux/inet_diag.h. Ports are big-endian.
type (
	diagID struct {
		Ports     [2][2]byte // its own, and its peer's
		Addresses [2][16]byte
		_         uint32
		Cookie    uint64
	}
	diagRequest struct {
		unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		diagID
	}
	diagReply struct {
		_ [4]uint8
		diagID
		_      [2]uint32
		Unsent uint32
		_      uint32
		Inode  uint32
	}
)

// diagMemory is INET_DIAG_SKMEMINFO, an attribute that begins with a buffer's use and size.
const diagMemory = 7

// eachNameless visits those in a process's network that are in one of some states and, unless that is 0, have a port.
func eachNameless(id proc.ID, family uint8, states uint32, port uint16, visit func(nameless)) error {
	request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (diagMemory - 1), States: states}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	binary.BigEndian.PutUint16(request.Ports[0][:], port)
	return inNetworkOf(id, func() error {
		return dumpSockets(request, func(reply diagReply, attributes []byte) {
			if reply.Inode == 0 {
				used, size := memoryIn(attributes)
				visit(nameless{reply.end(0, family), reply.end(1, family), reply.Cookie, used, size, reply.Unsent})
			}
		})
	})
}

// end returns the socket's own address for 0, and its peer's for 1.
func (id diagID) end(which int, family uint8) netip.AddrPort {
	address := netip.AddrFrom16(id.Addresses[which]).Unmap()
	if family == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(id.Addresses[which][:]))
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(id.Ports[which][:]))
}

func memoryIn(attributes []byte) (used, size uint32) {
	for {
		var first struct {
			Length, Kind uint16
			Used, Size   uint32
		}
		if _, err := binary.Decode(attributes, binary.NativeEndian, &first); err != nil || first.Length == 0 {
			return 0, 0
		} else if first.Kind == diagMemory {
			return first.Used, first.Size
		}
		attributes = attributes[min(int(first.Length+3)&^3, len(attributes)):]
	}
}

func dumpSockets(request diagRequest, visit func(reply diagReply, attributes []byte)) error {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer func() { _ = kernel.Close() }()
	if err := binary.Write(kernel, binary.NativeEndian, request); err != nil {
		return err
	}
	for buffer := make([]byte, 32<<10); ; {
		n, err := kernel.Read(buffer)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return err
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE || message.Header.Type == unix.NLMSG_ERROR {
				if code := int32(binary.NativeEndian.Uint32(message.Data)); code < 0 {
					return unix.Errno(-code)
				}
				return nil
			}
			var reply diagReply
			size, err := binary.Decode(message.Data, binary.NativeEndian, &reply)
			if err != nil {
				return err
			}
			visit(reply, message.Data[size:])
		}
	}
}

// inNetworkOf runs do on a thread that is in a process's network namespace.
func inNetworkOf(id proc.ID, do func() error) error {
	done := make(chan error)
	go func() { done <- enterNetwork(id.Pid, do) }()
	if err := <-done; err != nil && id.Alive() {
		return fmt.Errorf("reach the connections that process %d has yet to accept, which takes root: %w", id.Pid, err)
	}
	return nil
}

func enterNetwork(pid int, do func() error) error {
	const ownNetwork = "/proc/thread-self/ns/net"
	theirs, err := os.Readlink(proc.Path(pid, "ns/net"))
	if own, _ := os.Readlink(ownNetwork); err != nil {
		return err
	} else if theirs == own {
		return do()
	}
	enter := func(network *os.File) error { return unix.Setns(int(network.Fd()), unix.CLONE_NEWNET) }
	home, err := os.Open(ownNetwork)
	if err != nil {
		return err
	}
	defer func() { _ = home.Close() }()
	away, err := os.Open(proc.Path(pid, "ns/net"))
	if err != nil {
		return err
	}
	defer func() { _ = away.Close() }()
	runtime.LockOSThread()
	if err = enter(away); err == nil {
		if err = do(); enter(home) != nil {
			return err // the thread ends with the goroutine
		}
	}
	runtime.UnlockOSThread()
	return err
}
