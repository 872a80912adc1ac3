package peers

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestCommandsWaitOnlyOnceForASilentPeer(t *testing.T) {
	silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = silent.Close() }()
	asker, _ := pair(t, func(asker, peer *fakeHost) {
		peer.orders.Intents = peer.orders.Intents.With(3, hostapi.Intent{Owner: "ada"})
		asker.orders.Roster = asker.orders.Roster.With(3, hostapi.Member{Address: netip.MustParseAddrPort(silent.Addr().String())})
	})
	for _, waits := range []bool{true, false} {
		began := time.Now()
		poll := asker.PollHurriedly(t.Context())
		if took := time.Since(began); len(poll.Intents) != 1 || took >= Timeout != waits {
			t.Errorf("got %+v after %v; waiting for the silent peer should be %v", poll, took, waits)
		}
	}
}

func TestASilentPeerIsWatchedUntilItAnswers(t *testing.T) {
	silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = silent.Close() }()
	address := netip.MustParseAddrPort(silent.Addr().String())
	asker, peer := pair(t, func(asker, _ *fakeHost) {
		asker.orders.Roster = asker.orders.Roster.With(2, hostapi.Member{Address: address})
	})
	isMute := func() bool { _, mute := asker.mute.Load(address); return mute }
	asker.PollHurriedly(t.Context())
	must.Succeed(t, silent.(*net.TCPListener).SetDeadline(time.Now().Add(must.Patience)))
	for range 3 { // the command's call, and two with no command
		call, err := silent.Accept()
		must.Succeed(t, err)
		defer func() { _ = call.Close() }()
	}
	if !isMute() {
		t.Fatal("the next command would wait again")
	}
	must.Succeed(t, silent.(*net.TCPListener).SetDeadline(time.Time{}))
	peer.serve(t, silent)
	must.Happen(t, "commands wait for it again", func() bool { return !isMute() })
	if peer.AskedWithin(asker.address, time.Hour) {
		t.Error("the peer thinks that a service has started")
	}
}
