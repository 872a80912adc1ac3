package roster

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
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
	"lull.example/lull/internal/token"
)

type noRevocations struct{ Tickets }

func (noRevocations) RefuseRevoked(ticket.Claim, *intents.Orders) error { return nil }

func newRoster(t *testing.T) *Roster {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	return New(Config{Orders: must.Get(intents.Open(db, "fleet", token.TagKey{})), Hosts: hosts.NewTable(), Recoveries: new(Recoveries), Tickets: noRevocations{}, Mark: func() (none replica.Mark) { return none }})
}

func admitAll(r *http.Request) (context.Context, error) { return r.Context(), nil }

// serveAgent answers a stand-in agent's calls until the test ends, and returns a client of it.
func serveAgent(t *testing.T, routes http.Handler) *rpc.Client {
	identity := must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))).Identity
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = rpc.Serve(t.Context(), listener, identity, routes) }()
	return rpc.NewClient(listener.Addr().String(), identity.Fingerprint, "")
}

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

func TestOrdersArriveWholeThoughRepliesAreLost(t *testing.T) {
	r := newRoster(t)
	agent := &forgetfulAgent{meanwhile: func() {
		r.config.Orders.Change(func(o *hostapi.Orders) {
			o.Intents = o.Intents.Without(o.Intents.LastID).With(o.Intents.LastID+1, hostapi.Intent{Line: rand.Int()})
			o.Roster = o.Roster.With(1+rand.IntN(2), hostapi.Member{Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(rand.IntN(2)))})
		})
	}}
	mux := http.NewServeMux()
	hostapi.Apply.Handle(mux, hostapi.MaxRequestBytes, admitAll, agent.apply)
	link := &hosts.Link{Ctx: t.Context(), Client: serveAgent(t, mux)}
	r.config.Hosts.Add(link, hostapi.Inventory{})
	go r.deliver(link, r.config.Orders.Get())

	r.config.Hosts.AwaitApplied(t.Context(), 12)
	agent.mu.Lock()
	defer agent.mu.Unlock()
	if want := r.config.Orders.Get(); !agent.orders.Intents.Equal(want.Intents) || !agent.orders.Roster.Equal(want.Roster) || agent.patches == 0 {
		t.Errorf("after %d patches the agent has %v, want %v", agent.patches, agent.orders, want.Orders)
	}
}

func TestAHostIsNamedUntilItHasABreakpointAsItIsNow(t *testing.T) {
	table := hosts.NewTable()
	roster := hostapi.Registry[hostapi.Member]{}.With(1, hostapi.Member{Name: "heard"}).With(2, hostapi.Member{Name: "unheard"})
	set, changed := hostapi.Intent{Owner: "ada"}, hostapi.Intent{Owner: "ada", Revision: 1}
	var intents hostapi.Registry[hostapi.Intent]
	link := hosts.NewLink(t.Context(), hostapi.JoinRequest{Orders: hostapi.Orders{Intents: intents.With(1, set)}}, netip.AddrPort{})
	link.ID = 1
	table.Add(link, hostapi.Inventory{})
	expect := func(id int, intent hostapi.Intent, want int) {
		t.Helper()
		if got := table.Lacking(roster, id, intent); len(got) != want {
			t.Errorf("%v lack it", got)
		}
	}
	expect(1, set, 1)
	expect(2, set, 2)
	expect(1, changed, 2)
	table.Applied(link, 1, intents.With(1, changed), nil)
	expect(1, changed, 1)
}

func TestAHostGetsNoBreakpointOfAnotherFleetInItsSession(t *testing.T) {
	r := newRoster(t)
	agent := &forgetfulAgent{meanwhile: func() {}}
	mux := http.NewServeMux()
	hostapi.Apply.Handle(mux, hostapi.MaxRequestBytes, admitAll, agent.apply)
	link := hosts.NewLink(t.Context(), hostapi.JoinRequest{}, netip.AddrPort{})
	link.Client = serveAgent(t, mux)
	r.config.Hosts.Add(link, hostapi.Inventory{})
	welcomed := r.config.Orders.Get()
	version := r.config.Orders.Change(func(o *hostapi.Orders) { o.Fleet, o.Intents = "another", o.Intents.With(1, hostapi.Intent{}) })
	go r.deliver(link, welcomed)

	r.config.Hosts.AwaitApplied(t.Context(), version)
	agent.mu.Lock()
	defer agent.mu.Unlock()
	if !agent.orders.Intents.IsBlank() || link.Ctx.Err() == nil {
		t.Errorf("the agent has %v", agent.orders.Intents)
	}
}
