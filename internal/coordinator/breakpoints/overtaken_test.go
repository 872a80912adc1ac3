package breakpoints

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

func newTestService(t *testing.T) *Service {
	orders := must.Get(intents.Open(storetest.Open(t), "fleet", [2]uint64{}))
	tickets := &access.Tickets{Issuer: must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))), Orders: orders}
	return &Service{Ctx: t.Context(), Orders: orders, Hosts: hosts.NewTable(), Tickets: tickets, Recoveries: new(roster.Recoveries)}
}

func TestRevocationOvertakesABreakpoint(t *testing.T) {
	c := newTestService(t)
	orders := c.Orders
	orders.Change(func(o *hostapi.Orders) { o.Revocations = map[string]int{"*ada": 1} })
	admitted := access.WithCaller(t.Context(), access.Caller{Claim: ticket.Claim{User: api.User{Name: "ada"}}})
	if _, _, err := c.addIntent(admitted, hostapi.Intent{Owner: "ada"}); rpc.CodeOf(err) != rpc.Unauthenticated || c.Orders.Stands(1) {
		t.Errorf("got %v, and the breakpoints %v", err, orders.Get().Intents)
	}
}
