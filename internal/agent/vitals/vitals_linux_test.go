package vitals

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

func listen(t *testing.T, address string) (net.Listener, netip.AddrPort) {
	listener := must.Get(net.Listen("tcp", address))
	t.Cleanup(func() { _ = listener.Close() })
	return listener, netip.MustParseAddrPort(listener.Addr().String())
}

func TestOnlyPortsAtTheAgentsAddressCount(t *testing.T) {
	_, here := listen(t, "127.0.0.1:0")
	_, everywhere := listen(t, ":0")
	listen(t, "127.0.0.2:0")
	want := []uint16{here.Port(), everywhere.Port()}
	slices.Sort(want)
	if got, _ := (&Ports{Address: here.Addr()}).Update(map[uint64]int{7: os.Getpid()}, time.Now()); !slices.Equal(got[7], want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAHostDiesByDegrees(t *testing.T) {
	agent, agentAddress := listen(t, "127.0.0.3:0")
	service, serviceAddress := listen(t, "127.0.0.3:0")
	path := filepath.Join(t.TempDir(), "clock")
	page := must.Get(os.Create(path))
	request := hostapi.WitnessRequest{Machine: "theirs", Page: path, Inode: Inode(path), Agent: agentAddress, Ports: []uint16{serviceAddress.Port()}}
	expect := func(machine string, want hostapi.Testimony) {
		t.Helper()
		if got, err := Testify(t.Context(), request, machine, []proc.ID{must.Get(proc.Identify(os.Getpid()))}); got != want || err != nil {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
	client := must.Get(net.Dial("tcp", serviceAddress.String()))
	served := must.Get(service.Accept())
	defer served.Close()

	expect("theirs", hostapi.PageInUse)
	expect("another", hostapi.AgentAnswers)
	must.Succeed(t, agent.Close())
	expect("another", hostapi.ServiceAnswers)
	must.Succeed(t, service.Close())
	expect("another", hostapi.ServiceAnswers) // it still serves one client
	must.Succeed(t, client.Close())
	expect("another", hostapi.AllRefuse)
	must.Succeed(t, page.Close())
	expect("theirs", hostapi.PageUnused)
	must.Succeed(t, os.Remove(path))
	expect("theirs", hostapi.AllRefuse) // a missing page shows nothing
}

func TestAPortForIPv6AloneSaysNothingOfIPv4(t *testing.T) {
	listener, err := net.Listen("tcp6", "[::]:0")
	if err != nil {
		t.Skip("there is no IPv6: ", err)
	}
	defer listener.Close()
	for address, want := range map[string]int{"127.0.0.1": 0, "::1": 1} {
		if got, _ := (&Ports{Address: netip.MustParseAddr(address)}).Update(map[uint64]int{7: os.Getpid()}, time.Now()); len(got[7]) != want {
			t.Errorf("at %s it has the ports %v", address, got[7])
		}
	}
}
