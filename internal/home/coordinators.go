package home

import (
	"encoding/json"
	"os"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/ticket"
)

// knownCoordinators are those of the home's fleet when it last heard from one. Some may be newer than its tickets.
type knownCoordinators struct {
	Fleet     []byte   `json:"fleet"` // the fingerprint of its key
	Addresses []string `json:"addresses"`
}

// KnownCoordinators holds the addresses of the fleet's coordinators, if it has had several.
func (h Home) KnownCoordinators() string { return h.Path("coordinators") }

// Coordinators returns the addresses that the home remembers of a fleet. It remembers none of a lone coordinator.
func (h Home) Coordinators(fleet rpc.Fingerprint) []string {
	var known knownCoordinators
	data, err := os.ReadFile(h.KnownCoordinators())
	if err != nil || json.Unmarshal(data, &known) != nil || !slices.Equal(known.Fleet, fleet[:]) {
		return nil
	}
	return known.Addresses
}

// RememberCoordinators stores a fleet's addresses. If it cannot, the tickets' own have to do.
func (h Home) RememberCoordinators(fleet rpc.Fingerprint, addresses []string) {
	if !slices.Equal(h.Coordinators(fleet), addresses) {
		data, _ := json.Marshal(knownCoordinators{fleet[:], addresses}) // it always encodes
		_ = statefile.Write(h.KnownCoordinators(), data)
	}
}

// ClientFor returns a client for the leader of a ticket's fleet. The home remembers the coordinators that it hears of.
func (h Home) ClientFor(t ticket.Ticket) *rpc.Client {
	remember := func(addresses []string) { h.RememberCoordinators(t.Coordinator, addresses) }
	return rpc.NewGroupClient(t.Addresses(), h.Coordinators(t.Coordinator), t.Coordinator, t.Secret, remember)
}

// AdministratorsClient is Client for a reader. In a coordinator's home it makes that home's own ticket, which no revocation ends, whoever has logged in there.
func (h Home) AdministratorsClient() (*rpc.Client, error) {
	login, err := h.Ticket()
	if err != nil {
		return nil, err
	}
	if exists(h.Identity()) {
		issuer, err := ticket.OpenIssuer(h.Identity())
		if err != nil {
			return nil, err
		}
		if issuer.Identity.Fingerprint == login.Coordinator {
			login.Secret = issuer.Issue(login.Address, ticket.Claim{User: api.User{Name: "admin", Role: api.RoleAdmin}}).Secret
		}
	}
	return h.ClientFor(login), nil
}
