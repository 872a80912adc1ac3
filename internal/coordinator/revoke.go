package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

const revokedNote = "its ticket was revoked"

// revocationName is what a ticket's revocations are counted under. No name has a colon or a star.
// Hosts' counts name the identity: a new one must admit its first hosts, whatever counts they bring.
func (c *coordinator) revocationName(role api.Role, name string) string {
	if role == api.RoleHost {
		return "host:" + c.ownFleet() + ":" + name
	}
	return name
}

// inAnyCase stands for a name however it is capitalised.
func inAnyCase(name string) string { return "*" + strings.ToLower(name) }

// serial counts how often someone's tickets were revoked. Formats 1 and 2 counted for each spelling.
func (c *coordinator) serial(owner api.User, orders *versionedOrders) int {
	return orders.Revocations[c.revocationName(owner.Role, owner.Name)] + orders.Revocations[c.revocationName(owner.Role, inAnyCase(owner.Name))]
}

// refuseRevoked fails if the orders revoke a ticket.
func (c *coordinator) refuseRevoked(claim ticket.Claim, orders *versionedOrders) error {
	if claim.Serial < c.serial(claim.User, orders) {
		return rpc.Errorf(rpc.Unauthenticated, "your ticket was revoked; ask an administrator for a new one")
	}
	return nil
}

// checkRevoked is also called after a long wait, which a revocation may have overtaken.
func (c *coordinator) checkRevoked(ctx context.Context) error {
	return c.refuseRevoked(callerOf(ctx).Claim, c.orders.get())
}

// recallRevocations adds those in the key's file to a database that may be old or empty.
func (c *coordinator) recallRevocations() {
	c.orders.change(func(orders *hostapi.Orders) {
		*orders = orders.Merge(hostapi.Orders{Revocations: c.issuer.Revocations()})
	})
	c.storeRevocations()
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
		if strings.HasPrefix(name, c.revocationName(api.RoleHost, "")) {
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
		if owner.Role == api.RoleHost && strings.EqualFold(link.ticket.Name, owner.Name) {
			result.Hosts = append(result.Hosts, link.name)
		}
	}
	slices.Sort(result.Hosts)
	c.changeRoster(func(orders *hostapi.Orders) {
		orders.Revocations = maps.Clone(orders.Revocations)
		orders.Revocations[c.revocationName(owner.Role, inAnyCase(owner.Name))]++
	})
	version, detail := c.orders.get().version, owner.Name
	var doubt error
	if owner.Role == api.RoleHost {
		detail = strings.TrimSpace("host tickets " + owner.Name)
	} else {
		c.evict(ctx, revokedNote, func(who floor.Holder) bool { return strings.EqualFold(who.User, owner.Name) })
		result.Warning, doubt = c.doubtName(owner.Name)
	}
	c.awaitDelivery(ctx, version)
	return result, cmp.Or(c.audit(callerOf(ctx).Name, "revoke", detail), doubt)
}

// doubtName keeps a mistyped name from passing for the user who was meant. A
// name that is not known may still have tickets, from before a disk was lost.
func (c *coordinator) doubtName(name string) (warning string, err error) {
	known, err := store.Read(c.db, func(tx *store.Tx) (names []string) {
		for folded := range invitedUsers.From(tx, "") {
			names = append(names, folded)
		}
		return names
	})
	if err != nil || slices.Contains(known, strings.ToLower(name)) {
		return "", err
	}
	if nearest, edits := suggest.Nearest(strings.ToLower(name), known); nearest != "" && looksMistyped(name, nearest, edits) {
		return "", rpc.Errorf(rpc.NotFound, "no invitation of %q is on record; did you mean %q? Only tickets named %[1]q have been ended", name, nearest)
	}
	return fmt.Sprintf("no invitation of %q is on record; `lull audit` shows who was invited", name), nil
}
