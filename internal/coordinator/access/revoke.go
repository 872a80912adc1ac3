package access

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
	"lull.example/lull/internal/token"
)

const RevokedNote = "its ticket was revoked"

// Tickets decides who may call.
type Tickets struct {
	Issuer     *ticket.Issuer
	Orders     *intents.Book
	Recoveries *roster.Recoveries
	Hosts      *hosts.Table
	Readers    readerTickets
	// Scopes has a filter for each route that a ticket with groups may call.
	Scopes rpc.Filters
}

// revocationName is what a ticket's revocations are counted under. No name has a colon or a star.
// Hosts' counts name the identity: a new one must admit its first hosts, whatever counts they bring.
func (c *Tickets) revocationName(role api.Role, name string) string {
	if role == api.RoleHost {
		return "host:" + c.OwnFleet() + ":" + name
	}
	return name
}

// inAnyCase stands for a name however it is capitalised.
func inAnyCase(name string) string { return "*" + strings.ToLower(name) }

// Serial is that of someone's next ticket, and the lowest that works.
func (c *Tickets) Serial(owner api.User, orders *intents.Orders) int {
	serial := c.serialByName(owner, orders)
	if owner.Role == api.RoleHost || owner.Name == Administrator {
		return serial
	}
	return max(serial, orders.Revocations[allUsers])
}

// serialByName counts only the revocations that name someone. Formats 1 and 2 counted for each spelling.
func (c *Tickets) serialByName(owner api.User, orders *intents.Orders) int {
	return orders.Revocations[c.revocationName(owner.Role, owner.Name)] + orders.Revocations[c.revocationName(owner.Role, inAnyCase(owner.Name))]
}

// allUsers has the lowest serial that any user's ticket may have.
const allUsers = ":users"

// VoidUsers ends every user's tickets.
func VoidUsers(orders *hostapi.Orders) {
	highest := int(time.Now().UnixMilli())
	for _, count := range orders.Revocations {
		highest = max(highest, count)
	}
	// A serial is the sum of a time and a number of revocations.
	const mostRevocations = 1_000_000
	*orders = orders.WithRevocations(map[string]int{allUsers: highest + mostRevocations})
}

// IsByRevoked reports whether the orders revoke the ticket that set a breakpoint. VoidUsers does not count, since breakpoints outlive it.
func (c *Tickets) IsByRevoked(intent hostapi.Intent, orders *intents.Orders) bool {
	return intent.Ticket != 0 && intent.Ticket <= c.serialByName(api.User{Name: intent.Owner}, orders)
}

// Revoke ends someone's tickets. The serial follows real time, so that a coordinator with an old disk
// also ends those that were issued after revocations which it has lost.
func (c *Tickets) Revoke(owner api.User, orders *hostapi.Orders) {
	name := c.revocationName(owner.Role, inAnyCase(owner.Name))
	orders.Revocations = maps.Clone(orders.Revocations)
	orders.Revocations[name] = max(orders.Revocations[name]+1, int(time.Now().UnixMilli()), orders.Revocations[allUsers]+1)
}

// refuseUnvouched fails while the disk may be an old one, and some host that could show it has yet to call.
func (c *Tickets) refuseUnvouched(claim ticket.Claim) error {
	if claim.Name == Administrator {
		return nil
	}
	orders := c.Orders.Get()
	if unheard := c.Recoveries.AwaitedByUsers(orders, c.Hosts); len(unheard) > 0 {
		return rpc.Errorf(rpc.Unavailable, "the coordinator has restarted, and cannot tell which tickets still hold until each of its hosts has called; "+
			"try again, or run `lull forget` in the coordinator's home for those that are gone (it waits for %s)", hosts.NameSome(unheard))
	}
	return nil
}

// RefuseRevoked fails if the orders revoke a ticket.
func (c *Tickets) RefuseRevoked(claim ticket.Claim, orders *intents.Orders) error {
	if claim.Serial < c.Serial(claim.User, orders) {
		return rpc.Errorf(rpc.Unauthenticated, "your ticket was revoked; ask an administrator for a new one")
	}
	return nil
}

// CheckRevoked is also called after a long wait, which a revocation may have overtaken.
func (c *Tickets) CheckRevoked(ctx context.Context) error {
	return c.RefuseRevoked(CallerOf(ctx).Claim, c.Orders.Get())
}

// RecallRevocations adds those in the key's file to a database that may be old or empty.
func (c *Tickets) RecallRevocations() {
	c.Orders.Change(func(orders *hostapi.Orders) { *orders = orders.WithRevocations(c.Issuer.Revocations()) })
	c.StoreRevocations()
}

// StoreRevocations copies them to the key's file. A fleet can do without, since
// the database and the agents have them too.
func (c *Tickets) StoreRevocations() {
	err := c.Issuer.StoreRevocations(c.Orders.Get().Revocations)
	if err != nil {
		slog.Error("cannot store the revocations with the key", "error", err)
	}
}

func (c *Tickets) TagKey() token.TagKey { return token.TagKeyFrom(c.Issuer.Key("tags")) }

// ClockKey seals the clock's datagrams. Whoever has had it could stop the fleet,
// so each revocation of hosts' tickets changes it.
func (c *Tickets) ClockKey(orders *intents.Orders) pacer.Key {
	var purpose strings.Builder
	purpose.WriteString("clock datagrams")
	for _, name := range slices.Sorted(maps.Keys(orders.Revocations)) {
		if strings.HasPrefix(name, c.revocationName(api.RoleHost, "")) {
			fmt.Fprintf(&purpose, " %s=%d", name, orders.Revocations[name])
		}
	}
	return pacer.Key(c.Issuer.Key(purpose.String()))
}

// OwnFleet is the name of a fleet that began with this identity.
func (c *Tickets) OwnFleet() string { return KeyName(c.Issuer) }

// KeyName tells one identity from another.
func KeyName(issuer *ticket.Issuer) string {
	return hex.EncodeToString(issuer.Identity.Fingerprint[:8])
}
