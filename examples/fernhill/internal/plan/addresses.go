package plan

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
)

const (
	loopback = "127.0.0.1"
	// On other machines, ports are counted up from firstPort.
	firstPort, lastPort = 12000, 16300
	// On loopback, free ports are sought below the range that the kernel hands
	// out, where no outgoing connection can take one before its owner starts.
	firstFreePort, freePorts = 20000, 12000
)

// ParseHosts reads a number of loopback hosts, or a list with commas in which
// each item is NAME=ADDRESS, or just a machine's name.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	if count, err := strconv.Atoi(text); err == nil {
		if count < 1 || count > maxSize {
			return nil, fmt.Errorf("the number of hosts must be from 1 to %d, not %d", maxSize, count)
		}
		for n := range count {
			hosts = append(hosts, Host{fmt.Sprintf("h%d", n+1), loopback})
		}
		return hosts, nil
	}
	seen := map[string]bool{}
	for item := range strings.SplitSeq(text, ",") {
		name, address, named := strings.Cut(strings.TrimSpace(item), "=")
		if !named {
			address = name
		}
		if name == "" || address == "" || seen[name] {
			return nil, fmt.Errorf("bad or repeated host %q: write NAME=ADDRESS, NAME, or a number of hosts", item)
		}
		seen[name] = true
		hosts = append(hosts, Host{name, address})
	}
	return hosts, nil
}

// addresses hands out ports. Its first error is kept in err.
type addresses struct {
	used     map[string]int // by machine
	tried    int
	reserved []net.Listener
	err      error
}

// any returns an address for a process that is found through etcd.
func (a *addresses) any(host Host) string {
	if isLoopback(host.Address) {
		return net.JoinHostPort(host.Address, "0")
	}
	return a.fixed(host)
}

// fixed returns an address that others can be told in advance.
func (a *addresses) fixed(host Host) string {
	if isLoopback(host.Address) {
		return a.free(host.Address)
	}
	if a.used == nil {
		a.used = map[string]int{}
	}
	port := firstPort + a.used[host.Address]
	a.used[host.Address]++
	if port > lastPort && a.err == nil {
		a.err = fmt.Errorf("%s needs more than %d ports: add hosts", host.Address, lastPort-firstPort)
	}
	return net.JoinHostPort(host.Address, strconv.Itoa(port))
}

// free starts from a place that depends on the process id, so that planners
// which run at the same time choose different ports.
func (a *addresses) free(ip string) string {
	const portsPerPlan = 37
	for ; a.tried < freePorts; a.tried++ {
		port := firstFreePort + (os.Getpid()*portsPerPlan+a.tried)%freePorts
		if listener, err := net.Listen("tcp", net.JoinHostPort(ip, strconv.Itoa(port))); err == nil {
			a.reserved = append(a.reserved, listener)
			return listener.Addr().String()
		}
	}
	a.err = errors.New("found no free port on " + ip)
	return ""
}

func (a *addresses) release() {
	for _, listener := range a.reserved {
		listener.Close()
	}
}

func isLoopback(address string) bool { return net.ParseIP(address).IsLoopback() }
