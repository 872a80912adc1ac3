package coordinator

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/ticket"
)

func newTestCoordinator(t *testing.T) *coordinator {
	f := &fleet{ctx: t.Context(), orders: must.Get(intents.Open(newTestDB(t), "fleet", [2]uint64{})), hosts: hosts.NewTable(), floor: floorWith()}
	f.tickets = &tickets{issuer: must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))), orders: f.orders}
	return newCoordinator(f)
}
