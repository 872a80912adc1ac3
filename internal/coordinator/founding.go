package coordinator

import (
	"context"
	"log/slog"
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/replica"
)

var errLacksCompany = rpc.Errorf(rpc.Unavailable, "the fleet was founded as three coordinators, and this one answers nothing until a second is with it; "+
	"start the others with --join and a ticket from `lull invite --coordinator`, or if they are lost for good, start this one with --alone")

// awaitCompany serves in the place of a coordinator that must not confirm alone. It only gives out the ticket with which the others join.
// That ticket follows from the key, so it holds even if this disk turns out to be old.
func (m *member) awaitCompany(ctx context.Context, term *replica.Term) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	inviter, err := m.openInviter(term)
	if err != nil {
		return err
	}
	slog.Warn(errLacksCompany.Error())
	ownHome := inviter.Tickets.OnlyOwnHome(errLacksCompany)
	mux := http.NewServeMux()
	api.WhoAmI.Handle(mux, maxRequestBytes, ownHome, inviter.Tickets.WhoAmI)
	api.Invite.Handle(mux, maxRequestBytes, ownHome, func(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
		if request.Role != api.RoleCoordinator {
			return api.Invitation{}, errLacksCompany
		}
		return inviter.Invite(ctx, request)
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { rpc.Refuse(w, r, errLacksCompany) })
	go func() {
		defer end()
		term.AwaitCompany(ctx)
	}()
	m.front.serve(ctx, term, mux)
	return nil
}
