package admin

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/ticket"
)

type keylessClock struct{ roster.Clock }

func (keylessClock) SetKey(pacer.Key) {}

func TestALeaderThatIsLostAfterARevocationHasAuditedIt(t *testing.T) {
	disk, commits := storetest.Open(t), 0
	db := disk.Through(func(change func(*store.Tx)) error {
		if commits++; commits > 1 {
			return replica.ErrDeposed
		}
		return disk.Update(change)
	})
	tickets := &access.Tickets{Issuer: must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem")))}
	tickets.Orders = must.Get(intents.Open(db, tickets.OwnFleet(), tickets.TagKey()))
	tickets.Orders.InGroup = true
	c := &Service{DB: db, Orders: tickets.Orders, Hosts: hosts.NewTable(), Tickets: tickets, Audit: &access.Audit{DB: db}}
	c.Roster = roster.New(roster.Config{
		Orders: c.Orders, Hosts: c.Hosts, Tickets: tickets, Clock: keylessClock{}, Recoveries: new(roster.Recoveries), Revoked: func(_, _ *intents.Orders) {},
	})
	ctx := access.WithCaller(t.Context(), access.Caller{Claim: ticket.Claim{User: api.User{Name: "ada"}}})
	must.Get(c.Revoke(ctx, api.User{Role: api.RoleHost, Name: "leaked"}))

	if len(must.Get(store.Read(disk, intents.Stored)).Revocations) == 0 {
		t.Error("the next leader has no revocation")
	}
	next := access.Audit{DB: disk}
	if got := must.Get(next.GetAudit(ctx, api.AuditRequest{})).Entries; len(got) != 1 || got[0].User != "ada" || got[0].Action != "revoke" {
		t.Errorf("the next leader's audit log has %+v", got)
	}
}
