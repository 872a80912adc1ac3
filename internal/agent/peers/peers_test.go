package peers

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

type fakeHost struct {
	*Circle
	id      int
	key     [32]byte
	address netip.AddrPort
	orders  hostapi.Orders
	time    hostapi.Time
}

func (h *fakeHost) Place() (int, [32]byte)       { return h.id, h.key }
func (h *fakeHost) Orders() *hostapi.Orders      { return &h.orders }
func (h *fakeHost) Confirm(context.Context) bool { return false }
func (h *fakeHost) Clock() (hostapi.Time, bool)  { return h.time, h.time.Fleet != 0 }
func (h *fakeHost) Real() int64                  { return 100 }

// pair returns two hosts of one fleet, as edit leaves them.
func pair(t *testing.T, edit func(asker, peer *fakeHost)) (asker, peer *fakeHost) {
	asker, peer = &fakeHost{id: 1}, &fakeHost{id: 2}
	var roster hostapi.Registry[hostapi.Member]
	listeners := map[*fakeHost]net.Listener{}
	for _, h := range []*fakeHost{asker, peer} {
		listeners[h] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		h.Circle, h.key, h.address = New(h), [32]byte{1}, netip.MustParseAddrPort(listeners[h].Addr().String())
		roster = roster.With(h.id, hostapi.Member{Address: h.address})
	}
	asker.orders.Roster, peer.orders.Roster = roster, roster
	edit(asker, peer)
	for h, listener := range listeners {
		h.serve(t, listener)
	}
	return asker, peer
}

func (h *fakeHost) serve(t *testing.T, listener net.Listener) {
	identity := must.Get(rpc.NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	identity.Shared = h.Identity
	mux := http.NewServeMux()
	h.Handle(mux)
	go func() { _ = rpc.Serve(t.Context(), listener, identity, mux) }()
}

func TestAPeerGivesItsBreakpointsAndItsClock(t *testing.T) {
	asker, peer := pair(t, func(_, peer *fakeHost) {
		peer.orders.Intents = peer.orders.Intents.With(3, hostapi.Intent{Owner: "ada"})
		peer.time = hostapi.Time{Fleet: 5100, Steady: true}
	})
	if poll := asker.Poll(t.Context(), true); poll.Dropped || !poll.Timed || poll.Lead != 5000 || len(poll.Intents) != 1 || poll.Intents[0].ByID[3].Owner != "ada" {
		t.Errorf("got %+v", poll)
	}
	if !peer.AskedWithin(asker.address, time.Hour) || peer.AskedWithin(peer.address, time.Hour) {
		t.Error("it does not know who has asked")
	}
}

func TestWhatIsNoAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(_, peer *fakeHost)
		ok   func(Poll) bool
	}{
		"another key":   {func(_, p *fakeHost) { p.key[0]++ }, func(p Poll) bool { return p.Answers == 0 && p.Others == 1 }},
		"another fleet": {func(_, p *fakeHost) { p.orders.Fleet = "other" }, func(p Poll) bool { return p.Answers == 0 }},
		"a paused peer": {func(_, p *fakeHost) { p.time.Fleet = 1 }, func(p Poll) bool { return p.HasClock && !p.Timed && p.Intents == nil }},
		"dropped":       {func(_, p *fakeHost) { p.orders.Roster = p.orders.Roster.Without(1) }, func(p Poll) bool { return p.Dropped }},
	} {
		asker, _ := pair(t, c.edit)
		if poll := asker.Poll(t.Context(), true); !c.ok(poll) {
			t.Errorf("%s: got %+v", name, poll)
		}
	}
}

func TestOnlyTheFleetsAgentsMayAsk(t *testing.T) {
	_, peer := pair(t, func(_, _ *fakeHost) {})
	stranger := rpc.NewSharedClient(peer.address.String(), must.Get(peer.Identity()).Fingerprint, "a guess")
	defer stranger.Close()
	if _, err := hostapi.Ask.Call(t.Context(), stranger, hostapi.Question{}); rpc.CodeOf(err) != rpc.Unauthenticated {
		t.Errorf("got %v", err)
	}
}
