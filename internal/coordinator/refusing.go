package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/admin"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/coordinator/roster"
)

// serveTerm runs the coordinator, or refuses in its place if it must not confirm alone or the state is outdated. The member begins another term when it returns.
func (m *member) serveTerm(shutdown context.Context, term *replica.Term) error {
	ctx, end := context.WithCancel(shutdown)
	defer end()
	defer context.AfterFunc(term.Ctx, end)()
	defer m.floor.Store(nil)
	defer m.hosts.Store(nil)
	defer m.keepDoubt.Store(nil)
	lacksCompany, err := term.LacksCompany()
	if err != nil {
		return err
	}
	if lacksCompany {
		return m.awaitCompany(ctx, term)
	}
	why, err := store.Read(term.DB, restore.Outdated)
	if err != nil {
		return err
	}
	if unstored := m.outdated.Swap(nil); unstored != nil {
		why = cmp.Or(why, *unstored)
	}
	if why != "" {
		return m.refuse(ctx, term, why)
	}
	return m.lead(ctx, term, func(why string) {
		m.outdated.Store(&why)
		end()
	})
}

// refuse runs nothing that would act on the state, such as the clock or the pruning of files.
func (m *member) refuse(ctx context.Context, term *replica.Term, why string) (err error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	_ = restore.NoteOutdated(term.DB, why)             // on a full disk, the hosts say so again after a restart
	term.DB.Post(restore.NoteAuditEnd, func(error) {}) // the disk reports its own trouble
	m.mayBeOld = true
	inviter, err := m.openInviter(term)
	if err != nil {
		return err
	}
	inviter.Audit.Salvage()
	refusal := &restore.Refusal{Why: why, DB: term.DB, Tickets: inviter.Tickets, Invite: inviter.Invite, Done: end, IsAlone: m.IsAlone(), HasTicket: m.config.Join != ""}
	hasLeftGroup := len(m.config.Home.Coordinators(m.issuer.Identity.Fingerprint)) > 1 // yet it was started with neither log nor ticket
	refusal.OthersAreLost = m.config.Alone || m.config.Recover || hasLeftGroup
	routes := refusal.Routes()
	recovering, done := context.WithCancel(ctx)
	go func() {
		defer done()
		if m.config.Recover {
			refusal.AwaitHost(recovering)
		} else if !refusal.NeedsNoChoice(recovering) {
			return
		}
		_, err := refusal.Recover(recovering)
		if err != nil {
			slog.Error("cannot recover", "error", err)
		}
	}()
	m.front.serve(ctx, term, routes)
	return nil
}

// openInviter prepares a term that makes some tickets and does nothing else. Its state itself says why, so it has no doubt to pass on.
func (m *member) openInviter(term *replica.Term) (_ *admin.Service, err error) {
	m.keepDoubt.Store(new(func() error { return nil }))
	tickets := &access.Tickets{Issuer: m.issuer, Recoveries: new(roster.Recoveries)}
	tickets.Orders, err = intents.Open(term.DB, tickets.OwnFleet(), tickets.TagKey())
	if err != nil {
		return nil, err
	}
	tickets.RecallRevocations()
	return &admin.Service{Address: m.address, Term: term, DB: term.DB, Tickets: tickets, Audit: &access.Audit{DB: term.DB}}, nil
}

// onceSure adds to a guard that a coordinator changes nothing while it may be one of several without knowing it.
func (c *coordinator) onceSure(guard rpc.Guard) rpc.Guard {
	return c.unless(c.recoveries.RefuseChange, guard)
}

func (c *coordinator) unless(refuse func(*intents.Orders, *hosts.Table) error, guard rpc.Guard) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		ctx, err := guard(r)
		if err != nil {
			return ctx, err
		}
		return ctx, refuse(c.orders.Get(), c.hosts)
	}
}
