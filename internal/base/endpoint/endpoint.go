// Package endpoint opens a daemon's port: TCP for calls and UDP for the clock,
// under one number, so that one address names both.
package endpoint

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
)

// attempts bounds the search for a port that is free for both protocols.
const attempts = 20

// An Endpoint is an open port.
type Endpoint struct {
	Calls     *net.TCPListener
	Datagrams *net.UDPConn
}

// Listen opens address. Port 0 picks a free one.
func Listen(address string) (Endpoint, error) {
	wanted, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return Endpoint{}, fmt.Errorf("cannot listen on %q, which should be HOST:PORT: %w", address, err)
	}
	for attempt := 1; ; attempt++ {
		endpoint, err := listen(wanted)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return endpoint, err
		}
		if wanted.Port != 0 || attempt == attempts {
			return Endpoint{}, fmt.Errorf("cannot listen on %s: %w; stop what uses that port, or choose another with --listen", address, syscall.EADDRINUSE)
		}
	}
}

func listen(address *net.TCPAddr) (Endpoint, error) {
	calls, err := net.ListenTCP("tcp", address)
	if err != nil {
		return Endpoint{}, err
	}
	datagrams, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.IP, Zone: address.Zone, Port: calls.Addr().(*net.TCPAddr).Port})
	if err != nil {
		return Endpoint{}, errors.Join(err, calls.Close())
	}
	return Endpoint{calls, datagrams}, nil
}

// Address returns the address that is listened on.
func (e Endpoint) Address() netip.AddrPort { return unmap(e.Calls.Addr().(*net.TCPAddr).AddrPort()) }

// CopyDatagrams returns another handle on the UDP socket, which can be closed while the port stays open.
func (e Endpoint) CopyDatagrams() (*net.UDPConn, error) {
	file, err := e.Datagrams.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	conn, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

// Close closes both sockets.
func (e Endpoint) Close() {
	_ = e.Calls.Close() // whoever serves on either may have closed it already
	_ = e.Datagrams.Close()
}

// Resolve looks up a peer's address.
func Resolve(address string) (netip.AddrPort, error) {
	found, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return unmap(found.AddrPort()), nil
}

func unmap(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
