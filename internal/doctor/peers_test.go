package doctor

import (
	"net/netip"
	"slices"
	"strings"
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

func TestAPeerWithBothAddressesTranslatedIsUnknown(t *testing.T) {
	look := func(more uint64) []Crossing {
		socket := func(local, remote string, traffic hostapi.Traffic) hostapi.Socket {
			s := hostapi.Socket{Group: "api", Network: "pod", Local: netip.MustParseAddrPort(local), Traffic: &traffic}
			s.Remote, _ = netip.ParseAddrPort(remote)
			return s
		}
		return Outside([]hostapi.Socket{
			socket("0.0.0.0:8080", "", hostapi.Traffic{}),
			// The pod reaches itself through a Service. The two ends are read at different moments.
			socket("10.0.2.2:40000", "10.96.0.7:80", hostapi.Traffic{Sent: 100 + more, Acked: 101 + more, Received: 700 + more}),
			socket("10.0.2.2:8080", "10.0.2.1:1234", hostapi.Traffic{Sent: 720 + more, Acked: 710 + more, Received: 130 + more}),
			socket("10.0.2.2:40001", "10.96.0.8:5432", hostapi.Traffic{Sent: 9000, Acked: 9001, Received: 700}),
			socket("10.0.2.2:8080", "10.0.9.9:40000", hostapi.Traffic{Sent: 20, Acked: 20, Received: 100}),
		})
	}
	var got []string
	for _, finding := range Peers(Lasting(look(0), look(50))) {
		text, _, _ := strings.Cut(finding.Text, " the fleet")
		got = append(got, text)
	}
	want := []string{
		"it is unknown whether a client at 10.0.2.1 is in", "a client at 10.0.9.9 is outside",
		"it is unknown whether the server at 10.96.0.7:80 is in", "the server at 10.96.0.8:5432 is outside",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
