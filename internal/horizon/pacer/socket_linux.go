package pacer

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No call here can block, so each is made raw. In a daemon that sleeps between datagrams, an ordinary
// system call or a timer of Go's wakes the runtime's monitor, whose polling costs more than the round itself.

// receiveBatch is how many datagrams one call takes.
const receiveBatch = 32

// A socket sends and receives datagrams.
type socket struct {
	conn *net.UDPConn
	raw  syscall.RawConn
	ipv6 bool
}

func newSocket(conn *net.UDPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	return &socket{conn, raw, conn.LocalAddr().(*net.UDPAddr).IP.To4() == nil}, err
}

func (s *socket) send(datagram []byte, to netip.AddrPort) error {
	if to.Addr().Zone() != "" || !s.ipv6 && !to.Addr().Is4() { // package net looks a zone up, or words the error
		_, err := s.conn.WriteToUDPAddrPort(datagram, to)
		return err
	}
	var errno syscall.Errno
	err := s.raw.Control(func(fd uintptr) {
		port := binary.NativeEndian.Uint16([]byte{byte(to.Port() >> 8), byte(to.Port())})
		six := unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: to.Addr().As16()}
		four := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: [4]byte(six.Addr[12:])}
		address, size := unsafe.Pointer(&four), unsafe.Sizeof(four)
		if s.ipv6 {
			address, size = unsafe.Pointer(&six), unsafe.Sizeof(six)
		}
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)), unix.MSG_DONTWAIT, uintptr(address), size)
	})
	if errno != 0 {
		return errno
	}
	return err
}

// receive hands over the datagrams that have come, again and again, until the socket is closed.
func (s *socket) receive(handle func(datagrams [][]byte)) {
	var (
		buffers [receiveBatch][maxDatagram]byte
		vectors [receiveBatch]unix.Iovec
		headers [receiveBatch]struct { // struct mmsghdr
			unix.Msghdr
			length uint32
		}
		datagrams [receiveBatch][]byte
	)
	for i := range headers {
		vectors[i] = unix.Iovec{Base: &buffers[i][0], Len: maxDatagram}
		headers[i].Iov, headers[i].Iovlen = &vectors[i], 1
	}
	_ = s.raw.Read(func(fd uintptr) (done bool) { // it ends only with the socket
		for {
			n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&headers)), receiveBatch, unix.MSG_DONTWAIT, 0, 0)
			if errno != 0 {
				return false
			}
			for i := range n {
				datagrams[i] = buffers[i][:headers[i].length]
			}
			if handle(datagrams[:n]); n < receiveBatch { // the poller reports any that come later
				return false
			}
		}
	})
}

// An alarm is a timer of the kernel's, which Go's poller watches.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

func (a *alarm) set(after time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // only a closed alarm refuses
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(after)))} // zero would disarm it
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

// each calls ring at once, and then whenever the alarm may have gone off, until it is closed.
func (a *alarm) each(ring func()) {
	_ = a.raw.Read(func(uintptr) (done bool) {
		ring()
		return false
	})
}

func (a *alarm) close() { _ = a.file.Close() }
