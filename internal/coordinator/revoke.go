package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

const revokedNote = "its ticket was revoked"

// revocationName is what a ticket's revocations are counted under. No user's name
// has a colon. Hosts' counts name the identity: a new one must admit its first
// hosts, whatever counts they bring.
func (c *coordinator) revocationName(owner api.User) string {
	if owner.Role == api.RoleHost {
		return "host:" + c.ownFleet() + ":" + owner.Name
	}
	return owner.Name
}

// refuseRevoked fails if the orders revoke a ticket.
func (c *coordinator) refuseRevoked(claim ticket.Claim, orders *versionedOrders) error {
	if claim.Serial < orders.Revocations[c.revocationName(claim.User)] {
		return rpc.Errorf(rpc.Unauthenticated, "your ticket was revoked; ask an administrator for a new one")
	}
	return nil
}

// checkRevoked is also called after a long wait, which a revocation may have overtaken.
func (c *coordinator) checkRevoked(ctx context.Context) error {
	return c.refuseRevoked(callerOf(ctx).Claim, c.orders.get())
}

// recallRevocations adds those in the key's file to a database that may be old or empty.
func (c *coordinator) recallRevocations() error {
	_, err := c.orders.change(func(orders *hostapi.Orders) {
		*orders = orders.Merge(hostapi.Orders{Revocations: c.issuer.Revocations()})
	})
	if err == nil {
		c.storeRevocations()
	}
	return err
}

// storeRevocations copies them to the key's file. A fleet can do without, since
// the database and the agents have them too.
func (c *coordinator) storeRevocations() {
	if err := c.issuer.StoreRevocations(c.orders.get().Revocations); err != nil {
		slog.Error("cannot store the revocations with the key", "error", err)
	}
}

// clockKey seals the clock's datagrams. Whoever has had it could stop the fleet,
// so each revocation of hosts' tickets changes it.
func (c *coordinator) clockKey(orders *versionedOrders) pacer.Key {
	var purpose strings.Builder
	purpose.WriteString("clock datagrams")
	for _, name := range slices.Sorted(maps.Keys(orders.Revocations)) {
		if strings.HasPrefix(name, c.revocationName(api.User{Role: api.RoleHost})) {
			fmt.Fprintf(&purpose, " %s=%d", name, orders.Revocations[name])
		}
	}
	return pacer.Key(c.issuer.Key(purpose.String()))
}

// shutOutRevoked ends the sessions of hosts whose tickets the orders revoke, and takes up the
// orders' key. Those hosts stay on the roster, since their services may still run.
func (c *coordinator) shutOutRevoked(orders *versionedOrders) {
	for _, link := range c.hosts.connected() {
		if c.refuseRevoked(link.ticket, orders) != nil {
			link.end()
		}
	}
	c.clock.SetKey(c.clockKey(orders))
}

// revoke ends a user's tickets, breakpoints and holds, or the hosts' tickets that have a label.
func (c *coordinator) revoke(ctx context.Context, owner api.User) (api.Revocation, error) {
	result := api.Revocation{Hosts: []string{}}
	if err := checkHolder(owner); err != nil {
		return result, err
	}
	for _, link := range c.hosts.connected() {
		if link.ticket.User == owner {
			result.Hosts = append(result.Hosts, link.name)
		}
	}
	slices.Sort(result.Hosts)
	err := c.changeRoster(func(orders *hostapi.Orders) {
		orders.Revocations = maps.Clone(orders.Revocations)
		orders.Revocations[c.revocationName(owner)]++
	})
	if err != nil {
		return result, err
	}
	version, detail := c.orders.get().version, owner.Name
	if owner.Role == api.RoleHost {
		detail = strings.TrimSpace("host tickets " + owner.Name)
	} else if err := c.evict(ctx, revokedNote, func(who holder) bool { return who.user == owner.Name }); err != nil {
		return result, err
	}
	c.awaitDelivery(ctx, version)
	return result, c.audit(callerOf(ctx).Name, "revoke", detail)
}
