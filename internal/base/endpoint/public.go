package endpoint

import (
	"context"
	"net"
	"os"
	"time"
)

// PublicHost guesses how others reach this machine: by its name or, since
// containers often have names that nobody can look up, by an address.
func PublicHost(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if name, err := os.Hostname(); err == nil {
		if _, err := net.DefaultResolver.LookupHost(ctx, name); err == nil {
			return name
		}
	}
	return interfaceAddress()
}

// OwnAddress returns an IP address of this machine that others can use: the one in its advertised HOST:PORT, unless that is loopback here.
func OwnAddress(advertised string) string {
	if found, err := Resolve(advertised); err == nil && found.Addr().IsGlobalUnicast() {
		if probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: found.Addr().AsSlice()}); err == nil { // or else it is a proxy's
			_ = probe.Close()
			return found.Addr().String()
		}
	}
	return interfaceAddress()
}

func interfaceAddress() string {
	addresses, _ := net.InterfaceAddrs() // with none, loopback is all there is
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.To4() != nil && network.IP.IsGlobalUnicast() {
			return network.IP.String()
		}
	}
	return "127.0.0.1"
}

// IsLocal reports whether an address, as it is written, leads every machine to itself.
func IsLocal(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	return host == "" || host == "localhost" || ip.IsLoopback() || ip.IsUnspecified()
}
