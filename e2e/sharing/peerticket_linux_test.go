package sharing

import (
	"errors"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

func TestACoordinatorsTicketCanBeRevoked(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 0)
	peer := rig.Must(ticket.Parse(strings.TrimSpace(c.Admin.Do("invite", "--coordinator"))))
	admin := rig.Must(home.Home(c.Coordinator.Home).Client())
	defer admin.Close()
	_, refusal := api.Revoke.Call(t.Context(), admin, api.User{Role: api.RoleCoordinator})
	joiner := rpc.NewClient(peer.Address, peer.Coordinator, peer.Secret)
	defer joiner.Close()
	var showed error
	if _, err := rpc.NewMethod[api.None, []byte]("members/key").Call(t.Context(), joiner, api.None{}); err == nil {
		showed = errors.Join(errors.New("the ticket still yields the fleet's key"), refusal)
	}
	knownbug.Expect(t, "coordinator-ticket-cannot-be-revoked", showed)
}
