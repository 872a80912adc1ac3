package ticket

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Invite asks a coordinator for a ticket. It fails if that lacks the groups that were asked for, as one from an earlier release does.
func Invite(ctx context.Context, c *rpc.Client, request api.InviteRequest) (api.Invitation, error) {
	invitation, err := api.Invite.Call(ctx, c, request)
	if issued, _ := Parse(invitation.Ticket); err == nil && issued.Groups() != request.Groups {
		return api.Invitation{}, errors.New("the coordinator runs an earlier release, which cannot limit a ticket to groups; upgrade it first")
	}
	return invitation, err
}
