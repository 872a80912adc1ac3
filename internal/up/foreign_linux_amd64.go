package up

import (
	"context"
	"fmt"
	"os"
	"slices"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

// takeFromOtherFleet is for a home that is a host's in another fleet than own. It refuses while that
// fleet answers or has services there, and otherwise keeps the host's ticket.
func takeFromOtherFleet(ctx context.Context, h home.Home, own rpc.Fingerprint) error {
	text, _ := os.ReadFile(h.HostTicket()) // there is none at first
	other, err := ticket.Parse(string(text))
	if err != nil || other.Coordinator == own {
		return nil
	}
	client := h.ClientFor(other)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err = api.WhoAmI.Call(ctx, client, api.None{})
	if err == nil || rpc.CodeOf(err) == rpc.Denied || hasServices(h) {
		return fmt.Errorf("%s belongs to a host of the fleet at %s, which is running; set %s to another folder for a fleet of your own", h, client.Address(), home.Variable)
	}
	return h.KeepHostTicket()
}

func hasServices(h home.Home) bool {
	dir, _, _ := members.RunDirOf(h) // a home that cannot be found has no records
	records, _ := dir.Records()
	return slices.ContainsFunc(records, func(r members.Record) bool { return r.ID.Alive() })
}
