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
