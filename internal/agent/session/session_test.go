package session

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// A fakeHost ends its session's Run at the first welcome.
type fakeHost struct{ busy bool }

func (h fakeHost) HasMembers() bool                                   { return h.busy }
func (fakeHost) HandOver(context.Context)                             {}
func (fakeHost) Inventory() hostapi.Inventory                         { return hostapi.Inventory{} }
func (fakeHost) Welcomed(hostapi.Welcome, Enrolment, Enrolment) error { return ErrRestart }
func (fakeHost) Begin() func()                                        { return func() {} }
func (fakeHost) Serve(context.Context, *rpc.Client) error             { return nil }

// coordinator refuses some joins, and welcomes the next. It returns a host's ticket.
func coordinator(t *testing.T, refusals int) string {
	issuer := must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem")))
	listener, mux := must.Get(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	hostapi.Join.Handle(mux, hostapi.MaxRequestBytes, anyone, func(context.Context, hostapi.JoinRequest) (hostapi.Welcome, error) {
		if refusals--; refusals >= 0 {
			return hostapi.Welcome{}, rpc.Errorf(rpc.Denied, "not now")
		}
		return hostapi.Welcome{ID: 7, Name: "web", Key: [32]byte{1}}, nil
	})
	go func() { _ = rpc.Serve(t.Context(), listener, issuer.Identity, mux) }()
	return issuer.Issue(listener.Addr().String(), ticket.Claim{User: api.User{Name: "hosts"}}).String()
}

func newConfig(t *testing.T, host Host) Config {
	h := home.Home(t.TempDir())
	db := must.Get(store.Open(h.AgentDB(), store.Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	return Config{
		Ctx: t.Context(), Home: h, DB: db, Uplink: new(uplink.Link), Host: host,
		Outbox: must.Get(outbox.Open(db, new(losses.Table))), Orders: must.Get(orders.Open(db, members.RunDir(filepath.Join(t.TempDir(), "run")))),
	}
}

func open(t *testing.T, config Config, join string) *Session {
	config.Join = join
	s := must.Get(Open(config))
	t.Cleanup(s.Port.Close)
	return s
}

func TestOnlyAnAgentWithNoServicesGivesUpWhenItIsRefused(t *testing.T) {
	if err := open(t, newConfig(t, fakeHost{}), coordinator(t, 1)).Run(); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("an idle one ends with %v", err)
	}
	if err := open(t, newConfig(t, fakeHost{busy: true}), coordinator(t, 2)).Run(); !errors.Is(err, ErrRestart) {
		t.Errorf("a busy one ends with %v", err)
	}
}

func TestAPlaceOutlivesItsAgentButIsOnlyForItsCoordinator(t *testing.T) {
	config := newConfig(t, fakeHost{})
	if err := open(t, config, coordinator(t, 0)).Run(); !errors.Is(err, ErrRestart) {
		t.Fatal(err)
	}
	next := open(t, config, "")
	if id, key := next.Place(); id != 7 || key[0] != 1 || !next.IsCurrent() {
		t.Errorf("the next agent has the place %d", id)
	}
	next.enrolment.site.Machine = "another boot"
	if id, _ := next.Place(); id != 7 || next.IsCurrent() {
		t.Error("after a reboot, it takes its id for granted or has lost it")
	}
	if id, _ := open(t, config, coordinator(t, 0)).Place(); id != 0 {
		t.Errorf("with another coordinator's ticket, it has the place %d", id)
	}
}

func (fakeHost) Memory() uint64 { return 0 }
