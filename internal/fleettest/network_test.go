package fleettest

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/must"
)

// quiet is how long nothing must arrive for a packet to count as held back.
const quiet = 100 * time.Millisecond

// threeNodes returns a network of a, b and c, and an address of c that a is to call.
func threeNodes(t *testing.T) (*Network, map[string]endpoint.Endpoint, netip.AddrPort) {
	network := NewNetwork()
	t.Cleanup(network.Close)
	nodes := map[string]endpoint.Endpoint{}
	for _, name := range []string{"a", "b", "c"} {
		node, err := endpoint.Listen("127.0.0.1:0")
		nodes[name] = must.Get(node, err)
		t.Cleanup(node.Close)
		network.Add(name, node.Address())
	}
	address, err := network.Open("a", "c")
	return network, nodes, netip.MustParseAddrPort(must.Get(address, err))
}

// arrives reports whether a byte can be read in time.
func arrives(t *testing.T, conn net.Conn, within time.Duration) bool {
	t.Helper()
	if err := conn.SetReadDeadline(time.Now().Add(within)); err != nil {
		t.Fatal(err)
	}
	_, err := conn.Read(make([]byte, 1))
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	return err == nil
}

func TestDatagramsMeetTheirSendersFate(t *testing.T) {
	network, nodes, toC := threeNodes(t)
	passes := func(from string, within time.Duration) bool {
		n, err := nodes[from].Datagrams.WriteToUDPAddrPort([]byte{1}, toC)
		must.Get(n, err)
		return arrives(t, nodes["c"].Datagrams, within)
	}
	network.Cut("b")
	if passes("b", quiet) || !passes("a", time.Minute) {
		t.Error("cutting b did not stop b alone")
	}
	network.Heal()
	network.Set("a", Conditions{Loss: 1})
	if passes("a", quiet) || !passes("b", time.Minute) {
		t.Error("a's loss did not hit a alone")
	}
	network.Set("b", Conditions{Delay: quiet})
	network.Set("c", Conditions{Delay: quiet})
	if sent := time.Now(); !passes("b", time.Minute) || time.Since(sent) < 2*quiet {
		t.Errorf("a datagram took %v, want both ends' delays", time.Since(sent))
	}
}

func TestOneWayCutHoldsAStreamUntilHealed(t *testing.T) {
	network, nodes, toC := threeNodes(t)
	caller, err := net.Dial("tcp", toC.String())
	defer must.Get(caller, err).Close()
	callee, err := nodes["c"].Calls.Accept()
	defer must.Get(callee, err).Close()

	network.Cut("a", "c")
	for _, conn := range []net.Conn{caller, callee} {
		n, err := conn.Write([]byte{1})
		must.Get(n, err)
	}
	if !arrives(t, caller, time.Minute) || arrives(t, callee, quiet) {
		t.Fatal("the cut did not stop exactly the way from a to c")
	}
	caller.Close()
	network.Heal()
	if !arrives(t, callee, time.Minute) {
		t.Fatal("the held byte was lost")
	}
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, want the end of the stream", err)
	}
}
