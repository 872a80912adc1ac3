package vitals

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Listening returns those of a host's ports at which its kernel would accept a connection from here.
// The handshake is never finished, so their services see nothing.
func Listening(ctx context.Context, host netip.Addr, ports []uint16) (open []uint16) {
	var mu sync.Mutex
	var peeks sync.WaitGroup
	for _, port := range ports {
		peeks.Go(func() {
			if peek(ctx, netip.AddrPortFrom(host, port)) {
				mu.Lock()
				defer mu.Unlock()
				open = append(open, port)
			}
		})
	}
	peeks.Wait()
	return open
}

// dropAcceptance is a socket filter that passes a reset, and drops any other TCP segment.
var dropAcceptance = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13}, // the flags
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x04, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0xffff},
	{Code: unix.BPF_RET | unix.BPF_K},
}

// peek sends a SYN. The kernel counts the SYN-ACK as it drops it, which is how that is seen.
func peek(ctx context.Context, address netip.AddrPort) (accepted bool) {
	ctx, cancel := context.WithTimeout(ctx, knockPatience)
	var watching sync.WaitGroup
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (failure error) {
		err := socket.Control(func(fd uintptr) {
			program := unix.SockFprog{Len: uint16(len(dropAcceptance)), Filter: &dropAcceptance[0]}
			failure = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		})
		if err != nil {
			return err
		}
		watching.Go(func() {
			defer cancel()
			for gap := time.Millisecond; ctx.Err() == nil && !accepted; gap = min(2*gap, 50*time.Millisecond) {
				time.Sleep(gap)
				_ = socket.Control(func(fd uintptr) { accepted = dropped(fd) > 0 }) // it fails once the dial has ended
			}
		})
		return failure
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address.String())
	if err == nil { // the filter has had no effect
		_ = conn.Close()
	}
	cancel()
	watching.Wait()
	return accepted || err == nil
}

func dropped(fd uintptr) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // then none is counted
	return info[unix.SK_MEMINFO_DROPS]
}
