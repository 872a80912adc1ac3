package fleettest

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"lull.example/lull/internal/base/endpoint"
)

var (
	portsTried atomic.Int64
	claims     sync.Map // keeps their sockets open
)

// FreeAddress picks a port below the range that the kernel hands out, so that no
// other socket takes it while its server is down. Each process starts at another place,
// and claims its ports until it ends by names among the abstract sockets.
func FreeAddress() (address netip.AddrPort, err error) {
	const firstPort, ports, portsPerProcess = 10_000, 10_000, 211
	syscall.ForkLock.RLock() // a child that was forked now would keep the port until its exec
	defer syscall.ForkLock.RUnlock()
	for range ports {
		var port endpoint.Endpoint
		number := firstPort + (int64(os.Getpid())*portsPerProcess+portsTried.Add(1))%ports
		var claim net.Listener
		if claim, err = net.Listen("unix", fmt.Sprint("@lull-test-port-", number)); err != nil {
			continue
		}
		claims.Store(number, claim)
		if port, err = endpoint.Listen(fmt.Sprintf("127.0.0.1:%d", number)); err == nil {
			defer port.Close()
			return port.Address(), nil
		}
	}
	return address, err
}
