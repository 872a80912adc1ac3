package tcptimer

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// A listed socket is one that the kernel has described, with no need for its descriptor.
type listed struct {
	isNameless    bool // it has no descriptor: it has been closed, or has yet to be accepted
	info          unix.TCPInfo
	local, remote netip.AddrPort
	cookie, inode uint64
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

// The attributes of a reply.
const (
	diagInfo   = 2 // INET_DIAG_INFO
	diagMemory = 7 // INET_DIAG_SKMEMINFO, which begins with the receive buffer's use and size
)

// eachListed visits the sockets in a process's network that are in one of some states and, unless that is 0, have a port.
func eachListed(id proc.ID, family uint8, states uint32, port uint16, visit func(listed)) error {
	request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, Extensions: 1<<(diagMemory-1) | 1<<(diagInfo-1), States: states}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	binary.BigEndian.PutUint16(request.Ports[0][:], port)
	return inNetworkOf(id, func() error {
		return dumpSockets(request, func(reply diagReply, attributes []byte) {
			memory := attribute[[2]uint32](attributes, diagMemory)
			visit(listed{
				isNameless: reply.Inode == 0, info: attribute[unix.TCPInfo](attributes, diagInfo), cookie: reply.Cookie, inode: uint64(reply.Inode),
				local: reply.end(0, family), remote: reply.end(1, family), used: memory[0], size: memory[1], unsent: reply.Unsent,
			})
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

// attribute decodes one of a reply's. Whatever an older kernel leaves out is zero.
func attribute[T any](attributes []byte, kind uint16) (value T) {
	for {
		var first unix.NlAttr
		if _, err := binary.Decode(attributes, binary.NativeEndian, &first); err != nil || first.Len < unix.SizeofNlAttr || int(first.Len) > len(attributes) {
			return value
		} else if first.Type == kind {
			copy(unsafe.Slice((*byte)(unsafe.Pointer(&value)), unsafe.Sizeof(value)), attributes[unix.SizeofNlAttr:first.Len]) // binary.Decode would leave out the padding
			return value
		}
		attributes = attributes[min(int(first.Len+3)&^3, len(attributes)):]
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
	go func() { done <- proc.EnterNetwork(id.Pid, do) }()
	if err := <-done; err != nil && id.Alive() {
		return fmt.Errorf("reach the connections that process %d has yet to accept, which takes root: %w", id.Pid, err)
	}
	return nil
}
