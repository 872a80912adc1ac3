package coordinator

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/ticket"
)

// forgetfulAgent keeps a copy of the orders, and loses every third reply after it has applied the call.
type forgetfulAgent struct {
	mu             sync.Mutex
	orders         hostapi.Orders
	calls, patches int
	meanwhile      func() // changes the orders while a call is under way
}

func (a *forgetfulAgent) apply(_ context.Context, request hostapi.ApplyRequest) (*hostapi.Inventory, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.orders.Intents, a.orders.Roster = a.orders.Intents.Patched(request.Intents), a.orders.Roster.Patched(request.Roster)
	if request.Intents != nil && !request.Intents.Whole {
		a.patches++
	}
	if a.calls++; a.calls < 12 {
		a.meanwhile()
	}
	if a.calls%3 == 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "the reply was lost")
	}
	return &hostapi.Inventory{}, nil
}

func admitAll(r *http.Request) (context.Context, error) { return r.Context(), nil }

// serveAgent answers a stand-in agent's calls until the test ends, and returns a client of it.
func serveAgent(t *testing.T, routes http.Handler) *rpc.Client { return serveDaemon(t, routes).Dial() }

func serveDaemon(t *testing.T, routes http.Handler) readerapi.Contact {
	identity := must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))).Identity
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = rpc.Serve(t.Context(), listener, identity, routes) }()
	return readerapi.Contact{Address: listener.Addr().String(), Fingerprint: identity.Fingerprint}
}

func TestOrdersArriveWholeThoughRepliesAreLost(t *testing.T) {
	c := newTestCoordinator(t).roster
	agent := &forgetfulAgent{meanwhile: func() {
		c.orders.Change(func(o *hostapi.Orders) {
			o.Intents = o.Intents.Without(o.Intents.LastID).With(o.Intents.LastID+1, hostapi.Intent{Line: rand.Int()})
			o.Roster = o.Roster.With(1+rand.IntN(2), hostapi.Member{Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(rand.IntN(2)))})
		})
	}}
	mux := http.NewServeMux()
	hostapi.Apply.Handle(mux, hostapi.MaxRequestBytes, admitAll, agent.apply)
	link := &hosts.Link{Ctx: t.Context(), Client: serveAgent(t, mux)}
	c.hosts.Add(link, hostapi.Inventory{})
	go c.deliver(link, c.orders.Get())

	c.hosts.AwaitApplied(t.Context(), 12)
	agent.mu.Lock()
	defer agent.mu.Unlock()
	if want := c.orders.Get(); !agent.orders.Intents.Equal(want.Intents) || !agent.orders.Roster.Equal(want.Roster) || agent.patches == 0 {
		t.Errorf("after %d patches the agent has %v, want %v", agent.patches, agent.orders, want.Orders)
	}
}

func newTestCoordinator(t *testing.T) *coordinator {
	f := &fleet{ctx: t.Context(), orders: must.Get(intents.Open(newTestDB(t), "fleet")), hosts: hosts.NewTable(), floor: floorWith()}
	f.tickets = &tickets{issuer: must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))), orders: f.orders}
	return newCoordinator(f)
}
