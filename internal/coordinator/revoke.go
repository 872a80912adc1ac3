package coordinator

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
	"lull.example/lull/internal/token"
)

const revokedNote = "its ticket was revoked"

// tickets decides who may call.
type tickets struct {
	issuer     *ticket.Issuer
	orders     *intents.Book
	recoveries *roster.Recoveries
}

// revocationName is what a ticket's revocations are counted under. No name has a colon or a star.
// Hosts' counts name the identity: a new one must admit its first hosts, whatever counts they bring.
func (c *tickets) revocationName(role api.Role, name string) string {
	if role == api.RoleHost {
		return "host:" + c.OwnFleet() + ":" + name
	}
	return name
}

// inAnyCase stands for a name however it is capitalised.
func inAnyCase(name string) string { return "*" + strings.ToLower(name) }

// serial counts how often someone's tickets were revoked. Formats 1 and 2 counted for each spelling.
func (c *tickets) serial(owner api.User, orders *intents.Orders) int {
	return orders.Revocations[c.revocationName(owner.Role, owner.Name)] + orders.Revocations[c.revocationName(owner.Role, inAnyCase(owner.Name))]
}

// RefuseRevoked fails if the orders revoke a ticket.
func (c *tickets) RefuseRevoked(claim ticket.Claim, orders *intents.Orders) error {
	if claim.Serial < c.serial(claim.User, orders) {
		return rpc.Errorf(rpc.Unauthenticated, "your ticket was revoked; ask an administrator for a new one")
	}
	return nil
}

// checkRevoked is also called after a long wait, which a revocation may have overtaken.
func (c *tickets) checkRevoked(ctx context.Context) error {
	return c.RefuseRevoked(callerOf(ctx).Claim, c.orders.Get())
}

// recallRevocations adds those in the key's file to a database that may be old or empty.
func (c *tickets) recallRevocations() {
	c.orders.Change(func(orders *hostapi.Orders) {
		*orders = orders.Merge(hostapi.Orders{Revocations: c.issuer.Revocations()})
	})
	c.StoreRevocations()
}

// StoreRevocations copies them to the key's file. A fleet can do without, since
// the database and the agents have them too.
func (c *tickets) StoreRevocations() {
	if err := c.issuer.StoreRevocations(c.orders.Get().Revocations); err != nil {
		slog.Error("cannot store the revocations with the key", "error", err)
	}
}

func (c *tickets) tagKey() token.TagKey { return token.TagKeyFrom(c.issuer.Key("tags")) }

// ClockKey seals the clock's datagrams. Whoever has had it could stop the fleet,
// so each revocation of hosts' tickets changes it.
func (c *tickets) ClockKey(orders *intents.Orders) pacer.Key {
	var purpose strings.Builder
	purpose.WriteString("clock datagrams")
	for _, name := range slices.Sorted(maps.Keys(orders.Revocations)) {
		if strings.HasPrefix(name, c.revocationName(api.RoleHost, "")) {
			fmt.Fprintf(&purpose, " %s=%d", name, orders.Revocations[name])
		}
	}
	return pacer.Key(c.issuer.Key(purpose.String()))
}

// OwnFleet is the name of a fleet that began with this identity.
func (c *tickets) OwnFleet() string { return hex.EncodeToString(c.issuer.Identity.Fingerprint[:8]) }
