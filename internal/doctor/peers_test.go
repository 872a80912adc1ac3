package doctor

import (
	"net/netip"
	"testing"

	"lull.example/lull/internal/hostapi"
)

func TestAPeerBehindAServiceIsInside(t *testing.T) {
	socket := func(group, local, remote string) hostapi.Socket {
		s := hostapi.Socket{Group: group, Network: group, Local: netip.MustParseAddrPort(local)}
		s.Remote, _ = netip.ParseAddrPort(remote) // a listener has none
		return s
	}
	crossings := Outside([]hostapi.Socket{
		socket("api", "0.0.0.0:8080", ""),
		socket("front", "10.0.1.2:40000", "10.96.0.7:80"), socket("api", "10.0.2.2:8080", "10.0.1.2:40000"), // through a Service
		socket("api", "127.0.0.1:15001", ""),
		socket("api", "10.0.2.2:40001", "10.96.0.9:80"), socket("api", "127.0.0.1:15001", "10.0.2.2:40001"), // to its sidecar
		socket("front", "10.0.1.2:40002", "10.96.0.8:5432"), // to a Service whose pods are outside
		socket("api", "10.0.2.2:8080", "10.0.9.9:40000"),    // from outside
	})
	if len(crossings) != 2 || crossings[0].Remote.Port() != 5432 || !crossings[1].Inbound {
		t.Errorf("these leave the fleet: %+v", crossings)
	}
}
